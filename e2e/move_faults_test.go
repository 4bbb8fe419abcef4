package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/chaos"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

// A shuttle is a cluster in three zones with one spare node, whose data groups move to the spare and back.
type shuttle struct {
	operator
	slowed   []func() // each ends the delay of one disk
	network  *chaos.Network
	from, to *local.Node
}

// startShuttle moves within a zone if there are three replicas, and between two zones if there are five.
func startShuttle(t *testing.T, replicas int) *shuttle {
	network := chaos.NewNetwork()
	t.Cleanup(network.Close)
	o := operate(t, local.Config{
		Nodes: replicas, Zones: []string{"a", "b", "c"}, SlowDisks: true, ElectionTimeout: 500 * time.Millisecond, Grace: time.Second,
		Advertise: func(n *local.Node) (addr, peer string, err error) {
			peer, err = network.Relay(n.Name, n.Peer, network.Peer)
			return n.Addr, peer, err
		},
	})
	s := &shuttle{operator: o, network: network, from: o.Node("n1"), to: o.add()}
	for _, n := range o.status().Nodes {
		network.Name(uint32(n.ID), n.Name)
	}
	return s
}

// moveThrough calls fault as soon as some group has reached step. The disks are slow until then, so that the step lasts.
func (s *shuttle) moveThrough(step func(m cluster.Members, to cluster.NodeID) bool, fault func(*shuttle)) {
	before := s.awaitSettled()
	to := before.Nodes[slices.IndexFunc(before.Nodes, func(n server.NodeStatus) bool { return n.Name == s.to.Name })].ID
	s.slowDisks(60 * time.Millisecond)
	wait := s.inBackground("move", "--all", "--from", s.from.Name, "--to", s.to.Name, "--json", "--addr", s.Node("n2").Addr)
	s.awaitMembers(func(m cluster.Members) bool { return step(m, to) })
	fault(s)
	out, err := wait()
	must(s.t, err)
	checkChanges(s.t, before, s.awaitSettled(), jsonLines[server.Change](s.t, out))
	s.from, s.to = s.to, s.from
}

// slowDisks replaces any earlier delay.
func (s *shuttle) slowDisks(delay time.Duration) {
	for _, release := range s.slowed {
		release()
	}
	s.slowed = nil
	for _, n := range s.Nodes() {
		s.slowed = append(s.slowed, n.SlowDisk(delay))
	}
}

// expectEveryGroupServes writes and reads through n.
func (s *shuttle) expectEveryGroupServes(n *local.Node) {
	s.slowDisks(0)
	c := dial(s.t, n.Addr)
	for g := range cluster.GroupID(s.Config().Groups) {
		key, id := keyIn(s.Cluster, g), newID()
		c.commit(id, "SET", key, id.String())
		same(s.t, c.served("GET", key), any(id.String()))
	}
}

func cutZone(zone string) func(*shuttle) {
	return func(s *shuttle) {
		outside := slices.DeleteFunc(s.Nodes(), func(n *local.Node) bool { return n.Zone == zone })
		for _, in := range slices.DeleteFunc(s.Nodes(), func(n *local.Node) bool { return n.Zone != zone }) {
			for _, out := range outside {
				defer s.network.Cut(chaos.Link{From: in.Name, To: out.Name})()
				defer s.network.Cut(chaos.Link{From: out.Name, To: in.Name})()
			}
		}
		s.expectEveryGroupServes(outside[0])
	}
}

func (s *shuttle) killAll() {
	local.Kill(s.Nodes()...)
	s.slowDisks(0)
	for _, n := range s.Nodes() {
		must(s.t, n.Start())
	}
	must(s.t, s.WaitReady(bounded(s.t)))
}

func (s *shuttle) loseDisk(n *local.Node) {
	must(s.t, n.Wipe())
	must(s.t, n.Start())
	s.expectEveryGroupServes(s.Node("n2"))
	must(s.t, n.WaitReady(bounded(s.t)))
}

var moveSteps = map[string]func(cluster.Members, cluster.NodeID) bool{
	"a learner": func(m cluster.Members, to cluster.NodeID) bool { x, ok := m.On(to); return ok && x.Learner },
	"a swap":    func(m cluster.Members, _ cluster.NodeID) bool { return m.Joint() },
	"its end": func(m cluster.Members, to cluster.NodeID) bool {
		x, ok := m.On(to)
		return ok && !x.Learner && !m.Joint()
	},
}

var moveFaults = map[string]func(*shuttle){
	"zone a is cut off":            cutZone("a"),
	"zone b is cut off":            cutZone("b"),
	"zone c is cut off":            cutZone("c"),
	"all nodes are killed":         (*shuttle).killAll,
	"the old voter's disk is lost": func(s *shuttle) { s.loseDisk(s.from) },
	"the new voter's disk is lost": func(s *shuttle) { s.loseDisk(s.to) },
	"a third voter's disk is lost": func(s *shuttle) { s.loseDisk(s.Node("n3")) },
}

func TestAMoveOutlivesEachFaultAtEachStep(t *testing.T) {
	mark.Large(t)
	if !local.CanSlowDisks() {
		t.Skip("disks cannot be slowed here")
	}
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for name, step := range moveSteps {
			t.Run(fmt.Sprintf("%d replicas, %s", replicas, name), func(t *testing.T) {
				t.Parallel()
				s := startShuttle(t, replicas)
				finishSale := s.recordSale()
				for what, fault := range moveFaults {
					t.Log(what)
					s.moveThrough(step, fault)
				}
				finishSale()
			})
		}
	}
}
