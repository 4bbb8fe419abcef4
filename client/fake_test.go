package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/server/api"
)

// A fakeCluster is real RESP servers and state machines with no consensus between
// them: every node works on the same state, and elections happen on demand. Tests
// on a real cluster are in e2e.
type fakeCluster struct {
	servers []*api.Server
	addrs   []string
	groups  []fakeGroup

	overloaded atomic.Pointer[chan *request.Request] // if set, requests wait here for the test

	mu      sync.Mutex
	layout  *cluster.Map
	changed chan struct{}
}

type fakeGroup struct {
	sync.Mutex
	state       *kv.State
	term, index uint64
}

// startFake starts a cluster whose groups are on the first three nodes, and led by the first.
func startFake(nodes, groups int) *fakeCluster {
	f := &fakeCluster{
		groups:  make([]fakeGroup, groups),
		layout:  &cluster.Map{Cluster: "fake", Version: 1},
		changed: make(chan struct{}),
	}
	for g := range groups {
		f.groups[g].state, f.groups[g].term = kv.New(cluster.GroupID(g), kv.Heap, 1), 2
		members := cluster.Founders([]cluster.NodeID{1, 2, 3})
		f.layout.Groups = append(f.layout.Groups, cluster.Group{Members: members, Term: 2, Leader: 1})
	}
	for i := range nodes {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			panic(err)
		}
		s := api.New(api.Config{ElectionTimeout: 200 * time.Millisecond, Admin: echo})
		go s.Serve(l)
		f.servers, f.addrs = append(f.servers, s), append(f.addrs, l.Addr().String())
		f.layout.Nodes = append(f.layout.Nodes, cluster.Node{ID: cluster.NodeID(i + 1), Name: fmt.Sprint("n", i+1), Addr: f.addrs[i]})
	}
	for i, s := range f.servers {
		s.Attach(cluster.NodeID(i+1), f)
	}
	return f
}

func echo(_ context.Context, verb string, arg []byte) ([]byte, error) {
	if verb != "echo" {
		return nil, fmt.Errorf("no verb %q", verb)
	}
	return arg, nil
}

func (f *fakeCluster) stop() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	for _, s := range f.servers {
		s.Shutdown(ctx)
	}
}

// elect gives group g a new term and leader.
func (f *fakeCluster) elect(g int, leader cluster.NodeID) {
	f.groups[g].Lock()
	f.groups[g].term++
	f.groups[g].Unlock()

	f.editMap(func(m *cluster.Map) {
		m.Groups[g].Term++
		m.Groups[g].Leader = leader
	})
}

func (f *fakeCluster) editMap(edit func(*cluster.Map)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := *f.layout
	next.Groups = slices.Clone(next.Groups)
	edit(&next)
	close(f.changed)
	f.layout, f.changed = &next, make(chan struct{})
}

func (f *fakeCluster) Map() (*cluster.Map, <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.layout, f.changed
}

func (f *fakeCluster) Submit(reqs []*request.Request) {
	now := time.Now().UnixMilli()
	for _, r := range reqs {
		f.groups[r.Group].execute(r, now)
		if queue := f.overloaded.Load(); queue != nil {
			*queue <- r
			continue
		}
		r.Owner.Finished(r)
	}
}

func (g *fakeGroup) execute(r *request.Request, now int64) {
	g.Lock()
	defer g.Unlock()
	g.index++
	g.state.Begin(g.term, g.index, kv.Stamp{Time: now, Floor: now - time.Minute.Milliseconds(), MarksSums: true, Level: cluster.NewestLevel})
	over := r.Term != 0 && r.Term < g.term
	switch {
	case r.Kind == request.Read:
		r.Items = g.state.Read(r.Items[:0], r.Query, now)
	case r.Kind == request.Write && !over:
		r.Outcome, _ = machine.Of(g.state).Write(r.ID, r.Write, 0)
	default:
		var known bool
		if r.Outcome, known = g.state.Lookup(r.ID, 0); !known && over {
			r.Outcome = outcome.Refusal(outcome.TermClosed)
		} else if !known {
			r.Outcome = outcome.Outcome{Status: outcome.Open}
		}
	}
}
