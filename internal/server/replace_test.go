package server

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

func TestAMapThatLacksAReplacementDoesNotUndoIt(t *testing.T) {
	r := newRig(t, 3)
	r.must(r.init(0))
	r.stops[1]()
	r.stops[2]()
	m := ask[*cluster.Map](r, 0, "map", nil)
	peerOfLast := func() string { return ask[[]cluster.Node](r, 0, "replacement", m.Nodes[2])[0].Peer }

	replacement := m.Nodes[2]
	replacement.Peer, replacement.Incarnation = "127.0.0.1:1", 5
	ask[[]cluster.Node](r, 0, "replacement", replacement)
	m.Version++
	ask[none](r, 0, "adopt", m)
	if peer := peerOfLast(); peer != replacement.Peer {
		t.Errorf("after a newer map, and the old process's own word, it is at %s", peer)
	}
	if published := ask[*cluster.Map](r, 0, "map", nil); published.Nodes[2] != m.Nodes[2] {
		t.Errorf("the node passes on %+v as the placement group's word", published.Nodes[2])
	}
}

// An empty folder is admitted, and stops before it has told anyone its number. Its
// successor is admitted by another node, after a power cut from which three of five return.
func TestAnAbandonedReplacementDoesNotDisplaceALaterOne(t *testing.T) {
	r := newRig(t, 5)
	r.must(r.init(0))
	app := application{Node: ask[description](r, 4, "describe", nil).Node, Folder: "empty"}
	r.stops[4]()
	var abandoned uint64
	for range 3 {
		abandoned = max(abandoned, ask[admission](r, 0, "join", app).Incarnation)
	}

	for i := range 4 {
		r.stops[i]()
	}
	for i := 1; i < 4; i++ {
		r.start(i)
		r.awaitMember(i)
	}
	if later := ask[admission](r, 3, "join", app).Incarnation; abandoned == 0 || later <= abandoned {
		t.Errorf("number %d came after %d", later, abandoned)
	}
}

func TestANumberThatOnlyAMinorityKnowsStaysBelowTheMajoritys(t *testing.T) {
	r := newRig(t, 5)
	req := r.initRequest()
	req.Groups, req.Replicas = 1, 1 // so that the last node is a spare, which a minority may admit
	r.must(r.admin(0, "init", req))
	app := application{Node: ask[description](r, 4, "describe", nil).Node, Folder: "empty"}
	for i := 1; i < 5; i++ {
		r.stops[i]()
	}
	var abandoned uint64
	for range 3 {
		abandoned = max(abandoned, ask[admission](r, 0, "join", app).Incarnation)
	}

	r.stops[0]()
	for i := 1; i < 4; i++ {
		r.start(i)
		r.awaitMember(i)
	}
	if later := ask[admission](r, 3, "join", app).Incarnation; abandoned == 0 || later <= abandoned {
		t.Errorf("number %d came after %d", later, abandoned)
	}
}

func (r *rig) awaitMember(i int) {
	r.until(func() bool { _, err := r.peer.Call(r.ctx, r.cfgs[i].Peer, "map", nil); return err == nil })
}

// After a power cut, hundreds of nodes may wait on empty folders, and each asks every second.
func TestEmptyNodesThatWaitShareTheirSurveys(t *testing.T) {
	const applications = 100
	r := newRig(t, 3)
	r.must(r.init(0))
	app, err := Encode(application{Node: ask[description](r, 2, "describe", nil).Node, Folder: "empty"})
	r.must(err)
	r.stops[1]()
	r.stops[2]()
	var asked atomic.Int64
	slow, err := transport.Listen(transport.Config{Listen: r.cfgs[1].Peer, Serve: func(ctx context.Context, verb string, _ []byte) ([]byte, error) {
		if verb == "report" {
			asked.Add(1)
			sleep.For(ctx, askTimeout/2)
		}
		return nil, errNoCluster
	}})
	r.must(err)
	defer slow.Close()

	each(make([]none, applications), func(none) ([]byte, error) { return r.peer.Call(r.ctx, r.cfgs[0].Peer, "join", app) })
	if n := asked.Load(); n > applications/2 {
		t.Errorf("%d applications took %d surveys", applications, n)
	}
}
