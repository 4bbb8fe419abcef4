package proxy

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/engine"
	"github.com/tallyhoe/verdict/internal/server/api"
)

// A moodyNode is one group's only replica. It may refuse sequences, or lose their transcripts.
type moodyNode struct {
	addr             string
	refuses, forgets bool
	lead             time.Duration // of its clock over the proxy's
	round            time.Duration // that a sequence takes
	elections        uint64

	mu        sync.Mutex
	state     *kv.State
	sequences int
	gathers   int // after a sequence, so many of its parts must be asked about before any is answered
	gathered  map[outcome.ID][]*request.Request
	answers   []outcome.Status            // to the writes in turn, which are then not executed; the last is repeated
	takes     func(*request.Request) bool // a request that it will answer itself
}

func (n *moodyNode) Map() (*cluster.Map, <-chan struct{}) {
	group := cluster.Group{Members: cluster.Founders([]cluster.NodeID{1}), Term: 1 + n.elections, Leader: 1}
	return &cluster.Map{Cluster: "test", Level: cluster.NewestLevel, Settings: cluster.DefaultSettings(), Nodes: []cluster.Node{{ID: 1, Addr: n.addr}}, Groups: []cluster.Group{group}}, nil
}

func (n *moodyNode) Submit(reqs []*request.Request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, r := range reqs {
		if n.takes != nil && n.takes(r) {
			continue
		}
		switch r.Kind {
		case request.Write:
			n.write(r)
		case request.Fate: // for a date, or on a machine so busy that the node seems silent
			r.ID = cmp.Or(r.ID, outcome.NewID(n.now(), 0, 0))
			r.Outcome, _ = n.state.Lookup(r.ID, 0)
			r.Outcome.Status = cmp.Or(r.Outcome.Status, outcome.Open)
		case request.Read:
			r.Items = n.state.Read(r.Items, r.Query, n.state.Stopwatch())
		}
		n.finish(r)
	}
}

func (n *moodyNode) finish(r *request.Request) {
	if n.gathers == 0 || r.Outcome.Position.Offset == 0 {
		r.Owner.Finished(r)
	} else if n.gathered[r.ID] = append(n.gathered[r.ID], r); len(n.gathered) == n.gathers {
		n.release()
	}
}

func (n *moodyNode) release() {
	for _, reqs := range n.gathered {
		for _, r := range reqs {
			r.Owner.Finished(r)
		}
	}
	n.gathers, n.gathered = 0, nil
}

func (n *moodyNode) now() int64 { return time.Now().Add(n.lead).UnixMilli() }

func (n *moodyNode) write(r *request.Request) {
	if len(n.answers) > 0 {
		r.Outcome, n.answers = outcome.Outcome{Status: n.answers[0]}, n.answers[min(1, len(n.answers)-1):]
		return
	}
	w := r.Write
	if w.Kind() == command.Sequence {
		n.sequences++
		time.Sleep(n.round)
		if n.refuses {
			w = command.NewVoid(outcome.Cancelled)
		}
	}
	n.state.Begin(1, n.state.Entry().Index+1, kv.Stamp{Time: n.now()})
	r.Outcome, _ = machine.Of(n.state).Write(r.ID, w, 0)
	if r.Write.Kind() == command.Void && !n.forgets { // so the first answer never has it, as if it were to FATE
		r.Response = n.state.Transcript(r.Outcome)
	}
}

func TestAPipelineTakesEffectOnceWhateverBecomesOfItsSequence(t *testing.T) {
	for name, c := range map[string]struct {
		node *moodyNode
		want string
	}{
		"its transcript is fetched": {&moodyNode{}, "[1 2 2 3 3 4 4]"},
		"the proxy's clock is fast": {&moodyNode{lead: -time.Hour}, "[1 2 2 3 3 4 4]"},
		"it is refused":             {&moodyNode{refuses: true}, "[1 2 2 3 3 4 4]"},
		"its transcript is lost":    {&moodyNode{forgets: true}, "[1 2 refused 3 refused 4 refused]"},
	} {
		t.Run(name, func(t *testing.T) {
			var reqs []*request.Request
			finished := make(owner, 7)
			for _, kind := range "wwrwrwr" {
				r := &request.Request{Kind: request.Read, Query: command.NewQuery(nil, command.Values).With([]byte("n"))}
				if kind == 'w' {
					r = &request.Request{Kind: request.Write, Write: command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("n"), N: 1})}
				}
				r.Owner, reqs = finished, append(reqs, r)
			}
			startBackend(t, c.node).Submit([]*request.Request{request.Sequence(reqs)})
			var got []any
			for range reqs {
				switch r := <-finished; {
				case r.Kind == request.Write:
					got = append(got, r.Outcome.Result.N)
				case r.Refused:
					got = append(got, "refused")
				default:
					got = append(got, string(slices.Collect(r.Items.All())[0].Value))
				}
			}
			c.node.mu.Lock()
			defer c.node.mu.Unlock()
			if fmt.Sprint(got) != c.want || c.node.sequences == 0 {
				t.Errorf("got %v after %d sequences, want %s", got, c.node.sequences, c.want)
			}
		})
	}
}

// The node answers no question with a response, as if it had been cut off just after the sequence.
func TestAScriptInAPipelineGetsItsReplyWithItsOutcome(t *testing.T) {
	var reqs []*request.Request
	finished := make(owner, 4)
	for _, source := range []string{"return {1, 'seat'}", "return 7", "return string.rep('x', 900)", "return redis.error_reply('SOLDOUT no')"} {
		eval := syntax.Commands[slices.IndexFunc(syntax.Commands, func(c *syntax.Command) bool { return c.Name == "eval" })]
		w, err := eval.Write(nil, [][]byte{[]byte("eval"), []byte(source), []byte("1"), []byte("n")})
		if err != nil {
			t.Fatal(err)
		}
		reqs = append(reqs, &request.Request{Kind: request.Write, Write: w, ResponseRoom: 1 << 10, Owner: finished})
	}
	startBackend(t, new(moodyNode)).Submit(reqs)
	for _, want := range []string{"seat", "", "", "SOLDOUT no"} {
		r := <-finished
		large := r.Outcome.Result.BodySize() == 900
		if r.Outcome.Status != outcome.Committed || r.LacksResponse() != large || !bytes.Contains(r.Response, []byte(want)) {
			t.Errorf("got %+v with the response %q, want %q", r.Outcome, r.Response, want)
		}
	}
}

// IDAHEAD says that a write was not executed, and a copy that is still open may be once its ID is valid.
// By the date that the proxy has, this ID is not ahead, so it does not ask first.
func TestIDAheadIsPassedOnOnlyIfNoOtherCopyIsOpen(t *testing.T) {
	for _, c := range []struct {
		answers []outcome.Status
		want    outcome.Status
	}{
		{[]outcome.Status{outcome.Ahead}, outcome.Ahead},
		{[]outcome.Status{outcome.Unknown, outcome.Ahead}, outcome.Unknown},
	} {
		finished := make(owner, 1)
		startBackend(t, &moodyNode{answers: c.answers}).Submit([]*request.Request{{
			Kind: request.Write, ID: outcome.NewID(time.Now().UnixMilli(), 1, 1), Owner: finished,
			Write: command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("n"), N: 1}),
		}})
		if r := <-finished; r.Outcome.Status != c.want || c.want == outcome.Unknown && r.Rejected != nil {
			t.Errorf("after %v the proxy says %v and %v, want %v", c.answers, r.Outcome.Status, r.Rejected, c.want)
		}
	}
}

type owner chan *request.Request

func (o owner) Finished(r *request.Request) { o <- r }

func startBackend(t *testing.T, n *moodyNode) *backend {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return newBackend(upstream{Client: dialNode(t, n, l, nil)}, time.Minute, new(counts))
}

// dialNode has n serve at l, and returns a client of it.
func dialNode(t *testing.T, n *moodyNode, l net.Listener, dial func(context.Context, string) (net.Conn, error)) *engine.Client {
	n.addr, n.state = l.Addr().String(), kv.New(0, kv.Heap, 1)
	n.gathered = map[outcome.ID][]*request.Request{}
	server := api.New(api.Config{})
	server.Attach(1, n)
	go server.Serve(l)
	t.Cleanup(func() {
		n.mu.Lock()
		n.release()
		n.mu.Unlock()
		server.Shutdown(context.Background())
	})
	e, err := engine.Dial(t.Context(), []string{n.addr}, engine.Options{Timeout: time.Minute, Patient: true, Encoded: true, Dial: dial})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(e.Close)
	return e
}

// The node answers no question about a part until it has them all, as if there were time for only one round.
func TestTheWritesOfALostTranscriptAreRecalledInOneRound(t *testing.T) {
	finished := make(owner, 20)
	var reqs []*request.Request
	for range cap(finished) {
		w := command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("n"), N: 1})
		reqs = append(reqs, &request.Request{Kind: request.Write, Write: w, Owner: finished})
	}
	b := startBackend(t, &moodyNode{forgets: true, gathers: len(reqs)})
	b.relay.Timeout = 15 * time.Second
	b.Submit(reqs)
	for i := range reqs {
		if r := <-finished; r.Outcome.Status != outcome.Committed || r.Outcome.Result.N != int64(i+1) {
			t.Errorf("write %d got %v", i, r.Outcome)
		}
	}
}

func TestARecalledWriteIsNotGivenTheOutcomeOfAnotherUnderItsID(t *testing.T) {
	node, finished := &moodyNode{forgets: true}, make(owner, 3)
	b := startBackend(t, node)
	add := func(id outcome.ID, n int64) *request.Request {
		w := command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("n"), N: n})
		return &request.Request{Kind: request.Write, ID: id, Write: w, Owner: finished}
	}
	used, fresh := outcome.NewID(node.now(), 1, 1), outcome.NewID(node.now(), 2, 2)
	b.Submit([]*request.Request{add(used, 1)})
	<-finished
	b.Submit([]*request.Request{add(used, 10), add(fresh, 100), add(used, 1)})
	for i, want := range []struct {
		status outcome.Status
		sum    int64
	}{{outcome.Reused, 0}, {outcome.Committed, 101}, {outcome.Committed, 1}} {
		if r := <-finished; r.Outcome.Status != want.status || r.Outcome.Result.N != want.sum || r.Rejected != nil {
			t.Errorf("write %d got %v, %v", i, r.Outcome, r.Rejected)
		}
	}
}
