package server

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
)

// The node becomes a member after the transport has handed the call over.
func TestAVerbIsNotServedForAnotherClusterHoweverLateTheNodeJoins(t *testing.T) {
	r := newRig(t, 0)
	s := &server{identity: identity{admitted: make(chan struct{})}}
	served := memberVerb(s, func(context.Context, none) (none, error) { return none{}, nil })
	wired := make(chan struct{})
	var err error
	s.peers, err = transport.Listen(transport.Config{Listen: "127.0.0.1:0", Serve: func(ctx context.Context, _ string, arg []byte) ([]byte, error) {
		<-wired
		s.peers.Join("ours", 1, 0, nil)
		close(s.admitted)
		return served(ctx, arg)
	}})
	r.must(err)
	defer s.peers.Close()
	close(wired)

	r.peer.Join("theirs", 1, 0, nil)
	if _, err := r.peer.Call(r.ctx, s.peers.Addr(), "join", nil); err == nil || !strings.Contains(err.Error(), "different clusters") {
		t.Errorf("the call ended with %v", err)
	}
}

// Three nodes of five are down. The map lists two of them at the addresses of the two that are up.
func TestANodeAtAnothersAddressDoesNotAnswerForIt(t *testing.T) {
	r := newRig(t, 5)
	req := r.initRequest()
	req.Replicas = 1
	r.must(r.admin(0, "init", req))
	m := ask[*cluster.Map](r, 0, "map", nil)
	for i := 2; i < 5; i++ {
		r.stops[i]()
	}
	for i := range 2 {
		m.Nodes[2+i].Peer, m.Nodes[2+i].Incarnation = m.Nodes[i].Peer, 1
	}
	m.Version += 1000
	ask[none](r, 0, "adopt", m)

	text, err := client.Admin(r.ctx, r.cfgs[0].Addr, client.Options{}, "pending", nil)
	r.must(err)
	var pending Pending
	r.must(Decode(text, &pending))
	for _, name := range []string{"n2", "n3", "n4"} {
		if !slices.Contains(pending.Silent, name) {
			t.Errorf("%s has answered pending; only %v have not", name, pending.Silent)
		}
	}
}

// A node has moved with its folder, and an empty one of the same name has started at its old address.
func TestAnEmptyNamesakeIsNoTwin(t *testing.T) {
	r := newRig(t, 3)
	r.must(r.init(0))
	moved := ask[*cluster.Map](r, 0, "map", nil).Nodes[2]
	r.until(func() bool { code, _ := r.readyz(2); return code == http.StatusOK })
	r.stops[2]()
	r.cfgs[2].Data = t.TempDir()
	r.start(2)

	moved.Peer = "127.0.0.1:1"
	arg, err := Encode(application{Node: moved})
	r.must(err)
	text, _ := r.peer.Call(r.ctx, r.cfgs[0].Peer, "join", arg) // it may fail for want of a placement leader
	if strings.Contains(string(text), "refusal") {
		t.Errorf("got %s", text)
	}
}

// emptyBesideAStranger founds two clusters whose nodes have the same names. In both n2 stops, and ours is emptied, and has no --cluster.
func emptyBesideAStranger(t *testing.T) (ours, theirs *rig) {
	ours, theirs = newRig(t, 3), newRig(t, 3)
	for _, r := range []*rig{ours, theirs} {
		r.must(r.init(0))
		r.awaitReady(0, 1, 2)
		r.stops[2]()
	}
	ours.cfgs[2].Data, ours.cfgs[2].Cluster = t.TempDir(), ""
	return ours, theirs
}

// joinThrough starts the empty n2, and returns the cluster that it joins, or nothing if it says that it cannot choose.
func (r *rig) joinThrough(hints ...string) (joined string) {
	r.cfgs[2].Join = hints
	r.start(2)
	defer r.stops[2]()
	r.until(func() bool {
		_, why := r.readyz(2)
		joined = ask[description](r, 2, "describe", nil).Cluster
		return joined != "" || strings.Contains(why, "different clusters") || strings.Contains(why, "only a cluster that it names")
	})
	return joined
}

func TestAnEmptyNodeWithoutANameJoinsNoCluster(t *testing.T) {
	ours, theirs := emptyBesideAStranger(t)
	hints := []string{theirs.cfgs[0].Peer, ours.cfgs[0].Peer, ours.cfgs[1].Peer}
	for _, hints := range [][]string{hints[:2], hints, hints[1:]} {
		if joined := ours.joinThrough(hints...); joined != "" {
			t.Fatalf("through %v, it has joined %s", hints, joined)
		}
	}
	ours.start(2)
	app := ours.applicationOf(2, 0)
	for _, app.Cluster = range []string{"", ask[description](theirs, 0, "describe", nil).Cluster} {
		if ours.tell(0, "join", app) == nil {
			t.Errorf("a member has heard an application to %q", app.Cluster)
		}
	}
}

func TestTwoClustersOfOneChosenNameStayApart(t *testing.T) {
	t.Parallel()
	ours, theirs := newRig(t, 3), newRig(t, 3)
	for _, r := range []*rig{ours, theirs} {
		req := r.initRequest()
		req.Cluster = "sale"
		r.must(r.admin(0, "init", req))
	}
	d := ask[description](ours, 0, "describe", nil)
	member := newRig(t, 0).peer
	member.Join(d.Cluster, 1, 0, nil)
	if _, err := member.Call(ours.ctx, theirs.cfgs[0].Peer, "map", nil); !errors.Is(err, transport.ErrOtherCluster) {
		t.Errorf("a member's call to the namesake ended with %v", err)
	}

	ours.awaitReady(0, 1, 2)
	ours.stops[2]()
	ours.cfgs[2].Data, ours.cfgs[2].Cluster = t.TempDir(), "sale"
	if joined := ours.joinThrough(theirs.cfgs[0].Peer, ours.cfgs[0].Peer); joined != "" {
		t.Fatalf("with one address in each cluster, it has joined %s", joined)
	}
	if joined := ours.joinThrough(ours.cfgs[0].Peer); joined != d.Cluster {
		t.Errorf("with its own cluster's address, it has joined %q", joined)
	}
}

func TestAnEmptyNodeJoinsOnlyTheClusterThatItIsGiven(t *testing.T) {
	ours, theirs := emptyBesideAStranger(t)
	name := ask[description](ours, 0, "describe", nil).Cluster
	ours.cfgs[2].Cluster = name
	if joined := ours.joinThrough(theirs.cfgs[0].Peer, theirs.cfgs[1].Peer); joined != "" {
		t.Fatalf("with only strangers to ask, it has joined %s", joined)
	}

	ours.cfgs[2].Join = append(ours.cfgs[2].Join, ours.cfgs[0].Peer)
	ours.start(2)
	ours.awaitMember(2)
	if ask[description](ours, 2, "describe", nil).Cluster != name {
		t.Error("it has joined the stranger's cluster")
	}
}

// The node has no --cluster.
func TestAnEmptyNodeDoesNotJoinAStrangerWhileItsOwnClusterIsDown(t *testing.T) {
	ours, theirs := emptyBesideAStranger(t)
	ours.stops[0]()
	ours.stops[1]()
	if ours.joinThrough(theirs.cfgs[0].Peer, ours.cfgs[0].Peer) != "" {
		t.Error("it has joined the stranger's cluster")
	}
}

func TestAnEmptyNodeJoinsThroughTheOneAddressThatAnswers(t *testing.T) {
	nowhere := []string{"127.0.0.1:1", "127.0.0.1:2"}
	for name, c := range map[string]struct{ moved, outdated bool }{
		"at its address, with hints that are out of date": {outdated: true},
		"elsewhere, with a hint that is down":             {moved: true},
		"elsewhere, with hints that are outdated":         {moved: true, outdated: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, spare := newRig(t, 3), newRig(t, 1)
			r.must(r.init(0))
			r.awaitReady(0, 1, 2)
			r.stops[2]()
			spare.stops[0]()
			n2 := &r.cfgs[2]
			n2.Data, n2.Join = t.TempDir(), []string{r.cfgs[0].Peer, n2.Peer}
			if c.moved {
				n2.Peer = spare.cfgs[0].Peer
			}
			if c.outdated {
				n2.Join = append(n2.Join, nowhere...)
			}
			r.start(2)
			r.awaitMember(2)
		})
	}
}

// The node has no --cluster, and nothing that it is given differs from an order to join the stranger.
func TestAnEmptyNodeDoesNotJoinAStrangerThatHasItsOnlyAddress(t *testing.T) {
	ours, theirs := emptyBesideAStranger(t)
	if ours.joinThrough(theirs.cfgs[0].Peer) != "" {
		t.Error("it has joined the stranger's cluster")
	}
}

// The node has no --cluster, and the others of its cluster have started on empty folders too.
func TestAnEmptyNodeDoesNotJoinAStrangerBesideOtherEmptyNodes(t *testing.T) {
	ours, theirs := emptyBesideAStranger(t)
	for i := range 2 {
		ours.stops[i]()
		ours.cfgs[i].Data, ours.cfgs[i].Join = t.TempDir(), nil
		ours.start(i)
		ours.until(func() bool {
			_, why := ours.readyz(i)
			return strings.Contains(why, "no cluster")
		})
	}
	if ours.joinThrough(theirs.cfgs[0].Peer, ours.cfgs[0].Peer, ours.cfgs[1].Peer) != "" {
		t.Error("it has joined the stranger's cluster")
	}
}
