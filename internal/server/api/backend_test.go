package api

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

const (
	testGroups = 4
	testTime   = 1_700_000_000_000 // group time, which stands still
	testTerm   = 7
)

// An adversary is a Backend that keeps only the order that it promises: each
// group's writes, and each group's reads. It executes those lanes in a random
// interleaving, and tells of what it has executed in any order at all.
type adversary struct {
	t    testing.TB
	work signal

	mu       sync.Mutex
	rand     *rand.Rand
	states   [testGroups]*kv.State
	lanes    [testGroups * 2][]*request.Request
	untold   []*request.Request
	stalled  [testGroups]bool
	index    uint64
	override func(*request.Request) // answers instead of the state machine
	m        *cluster.Map
	changed  chan struct{}

	stallsFetches bool
	fetches       []*request.Request // that are stalled

	submits, requests, submitted, executed, itemBytes, sequences, skipped int
}

func newAdversary(t testing.TB) *adversary {
	seed := rand.Uint64()
	t.Logf("the backend's seed is %d", seed)
	a := &adversary{t: t, work: make(signal, 1), rand: rand.New(rand.NewPCG(seed, 0)), m: testMap(), changed: make(chan struct{})}
	for g := range a.states {
		a.states[g] = kv.New(cluster.GroupID(g), kv.Heap, 1)
		a.states[g].Begin(testTerm, 1, kv.Stamp{Time: testTime, Floor: testTime - 1000})
	}
	stop := make(chan struct{})
	t.Cleanup(func() { close(stop) })
	go func() {
		for {
			select {
			case <-a.work:
				for a.step() {
				}
			case <-stop:
				return
			}
		}
	}()
	return a
}

// testMap has two nodes. Node 1 leads the even groups.
func testMap() *cluster.Map {
	m := &cluster.Map{Cluster: "test", Version: 1, Nodes: []cluster.Node{
		{ID: 1, Addr: "127.0.0.1:7001", Peer: "127.0.0.1:8001"},
		{ID: 2, Addr: "127.0.0.1:7002", Peer: "127.0.0.1:8002"},
	}}
	for g := range testGroups {
		m.Groups = append(m.Groups, cluster.Group{Members: cluster.Founders([]cluster.NodeID{1, 2}), Term: testTerm, Leader: cluster.NodeID(1 + g%2)})
	}
	return m
}

func (a *adversary) Map() (*cluster.Map, <-chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.m, a.changed
}

func (a *adversary) Submit(reqs []*request.Request) {
	a.with(func() {
		a.submits++
		for _, r := range reqs {
			if r.Kind == request.Withdraw {
				a.withdraw(r)
				continue
			}
			a.requests, a.submitted = a.requests+1, a.submitted+r.Commands()
			if a.stallsFetches && r.Term == request.EndlessTerm {
				a.fetches = append(a.fetches, r)
				continue
			}
			lane := 2 * int(r.Group)
			if r.Kind == request.Write {
				lane++
			}
			a.lanes[lane] = append(a.lanes[lane], r)
		}
	})
}

// withdraw ends the writes and questions of w's source that have yet to be executed.
func (a *adversary) withdraw(w *request.Request) {
	for lane := 2 * w.Group; lane < 2*w.Group+2; lane++ {
		a.lanes[lane] = slices.DeleteFunc(a.lanes[lane], func(r *request.Request) bool {
			if r.Source != w.Source || r.Kind == request.Read {
				return false
			}
			parts := r.Parts
			if parts == nil {
				parts = []*request.Request{r}
			}
			for _, part := range parts {
				part.Outcome, part.Refused = outcome.Outcome{Status: outcome.Unknown, Reason: outcome.CutOff}, true
			}
			a.untold = append(a.untold, parts...)
			return true
		})
	}
}

// with runs f under the adversary's lock.
func (a *adversary) with(f func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f()
	a.work.raise()
}

func (a *adversary) get(counter *int) (n int) {
	a.with(func() { n = *counter })
	return n
}

func (a *adversary) stall(key string, stalled bool) {
	a.with(func() { a.stalled[cluster.GroupOf(cluster.Slot([]byte(key)), testGroups)] = stalled })
}

func (a *adversary) resumeFetches() {
	a.with(func() {
		for _, r := range a.fetches {
			a.lanes[2*r.Group] = append(a.lanes[2*r.Group], r)
		}
		a.stallsFetches, a.fetches = false, nil
	})
}

func (a *adversary) editMap(edit func(*cluster.Map)) {
	a.with(func() {
		m := *a.m
		m.Groups = slices.Clone(m.Groups)
		edit(&m)
		close(a.changed)
		a.m, a.changed = &m, make(chan struct{})
	})
}

// step executes or tells of one request, if there is any.
func (a *adversary) step() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	choices := make([]int, 0, len(a.lanes))
	for lane, reqs := range a.lanes {
		if len(reqs) > 0 && !a.stalled[lane/2] {
			choices = append(choices, lane)
		}
	}
	if len(a.untold) > 0 && (len(choices) == 0 || a.rand.IntN(3) == 0) {
		i, last := a.rand.IntN(len(a.untold)), len(a.untold)-1
		r := a.untold[i]
		a.untold[i], a.untold = a.untold[last], a.untold[:last]
		r.Owner.Finished(r)
		return true
	}
	if len(choices) == 0 {
		return false
	}
	lane := choices[a.rand.IntN(len(choices))]
	r := a.lanes[lane][0]
	a.lanes[lane] = a.lanes[lane][1:]
	if r.Parts != nil {
		a.perform(r)
		return true
	}
	a.execute(r)
	a.executed += r.Commands()
	a.untold = append(a.untold, r)
	return true
}

// perform executes a sequence, and answers its parts from the transcript.
func (a *adversary) perform(sequence *request.Request) {
	a.execute(sequence)
	a.sequences++
	performed := int(sequence.Outcome.Result.N)
	t := a.states[sequence.Group].Transcript(sequence.Outcome)
	a.itemBytes += len(t)
	for i, r := range sequence.Parts {
		switch {
		case r.Kind == request.Fate || r.FailFast:
			a.t.Errorf("a sequence holds %+v", r)
		case i >= performed:
			r.Skipped = true
		case r.Kind == request.Write:
			r.Outcome, t = t.CutOutcome()
		default:
			r.Items, t = t.CutItems()
			r.Items = slices.Clone(r.Items)
		}
	}
	a.executed, a.skipped = a.executed+performed, a.skipped+len(sequence.Parts)-performed
	a.untold = append(a.untold, sequence.Parts...)
}

func (a *adversary) execute(r *request.Request) {
	s := a.states[r.Group]
	switch {
	case r.Kind == request.Write && !r.Write.Valid() || r.Kind == request.Read && !r.Query.Valid():
		a.t.Errorf("invalid request %+v", r)
	case a.override != nil:
		a.override(r)
	case r.Kind == request.Read && r.Query.Kind() == command.List:
		r.Items = s.List(r.Items, r.Query, 0, 0)
	case r.Kind == request.Read:
		r.Items = new(eval.Evaluator).Read(s, r.Items, r.Query, 0)
		a.itemBytes += len(r.Items)
	case r.Kind == request.Write:
		if r.ID.IsZero() {
			r.ID = outcome.NewID(testTime, a.rand.Uint64(), a.rand.Uint64())
		}
		a.index++
		s.Begin(testTerm, a.index, kv.Stamp{Level: cluster.NewestLevel})
		r.Outcome, _ = machine.Of(s).Write(r.ID, r.Write, 0)
	default:
		var known bool
		if r.Outcome, known = s.Lookup(r.ID, 0); !known && r.Term < testTerm {
			r.Outcome = outcome.Refusal(outcome.TermClosed)
		} else if !known {
			r.Outcome.Status = outcome.Open
		}
	}
	if size := r.Outcome.Result.BodySize(); size > 0 && size <= int64(r.ResponseRoom) {
		r.Response = s.Response(r.Outcome)
		a.itemBytes += len(r.Response)
	}
}
