package host

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/health"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/readindex"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

const timeout = 200 * time.Millisecond

// A void takes what a host sends, and answers none of it.
type void struct {
	peers    map[cluster.NodeID]bool
	messages int
}

func (v *void) Transmit(to cluster.NodeID, _ message.Message) {
	v.peers[to] = true
	v.messages++
}

func (*void) Changed(cluster.GroupID, cluster.Group) {}

// fleet returns a map of 64 groups of five, with one replica on each node.
func fleet() *cluster.Map {
	m := new(cluster.Map)
	for range 64 {
		var nodes []cluster.NodeID
		for range 5 {
			id := cluster.NodeID(len(m.Nodes) + 1)
			nodes, m.Nodes = append(nodes, id), append(m.Nodes, cluster.Node{ID: id})
		}
		m.Groups = append(m.Groups, cluster.Group{Members: cluster.Founders(nodes)})
	}
	return m
}

func (*void) Finished(*request.Request) {}

// A stranger is a node's part in the groups of which it holds no replica.
type stranger struct {
	*Host
	*void
}

func newStranger(m *cluster.Map, self cluster.NodeID, starting bool) stranger {
	w := &world.World{
		NodeChecks: readindex.NewNodeChecks(new(sync.Mutex), 1), Responders: readindex.NewResponders(new(sync.Mutex), 1, 1, nil),
		Settings: world.Settings{Self: self, ElectionTimeout: timeout},
		Health:   health.New(self), Disk: new(recordingDisk), Rand: rand.New(rand.NewPCG(1, 2)),
	}
	out := &void{peers: map[cluster.NodeID]bool{}}
	h := New(w, out, slices.DeleteFunc(m.GroupIDs(), func(g cluster.GroupID) bool {
		_, member := m.Group(g).Members.On(self)
		return member || g == cluster.PlacementGroup
	}))
	h.SetMap(m)
	if !starting {
		w.Health.Watch(m.Groups)
		for _, g := range h.groups {
			g.rejoining.done = true
		}
	}
	return stranger{h, out}
}

func (s stranger) run(d time.Duration) {
	for end := s.w.Now.Running + d; s.w.Now.Running < end; s.w.Now.Running += 2 * time.Millisecond {
		s.w.Health.Advance(s.w.Now.Running)
		s.w.Health.Judge()
		s.Flush()
		s.w.Health.Flush(func(cluster.NodeID, message.Body) {})
	}
}

// Nodes that have no clients, and whom nobody answers, must not all turn to each other.
func TestAFleetThatHearsNothingStaysQuiet(t *testing.T) {
	m := fleet()
	for name, starting := range map[string]bool{"at a start": true, "when its neighbours are silent": false} {
		peers, messages := 0, 0
		for _, n := range m.Nodes {
			s := newStranger(m, n.ID, starting)
			s.run(time.Second)
			peers, messages = peers+len(s.peers), messages+s.messages
		}
		if peers, messages := peers/len(m.Nodes), messages/len(m.Nodes); peers > 16 || messages > 500 {
			t.Errorf("%s, the average node sends %d messages in a second, to %d nodes", name, messages, peers)
		}
	}
}

// With five zones taken in turn, the first hubs are all in one.
func TestAStartDoesNotDependOnAnyOneZone(t *testing.T) {
	const zones = 5
	s, asked := newStranger(fleet(), 7, true), map[cluster.NodeID]bool{}
	s.run(2 * time.Second)
	for node := range s.peers {
		asked[node%zones] = true
	}
	if len(asked) < 2 {
		t.Errorf("the node has turned only to the zones %v", asked)
	}
}

// The first request pays for the search, which then goes on for the next.
func TestARequestWakesADormantGroup(t *testing.T) {
	s := newStranger(fleet(), 7, false)
	for _, wait := range []time.Duration{3 * timeout, 2*timeout + timeout/10} {
		s.run(time.Second)
		req := &request.Request{Kind: request.Fate, Group: 30, Term: 2, ID: outcome.NewID(1, 2, 3), Owner: s}
		s.Submit(req)
		if s.run(wait); req.Outcome.Status != outcome.Unknown {
			t.Errorf("a node that is cut off has not said so after %v", wait)
		}
	}
}
