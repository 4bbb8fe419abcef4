package sim

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// swap promotes the learner on in, in place of the voter on out.
func (s *sim) swap(g cluster.GroupID, in, out *node) *job {
	return &job{group: g, id: s.newID(0), write: command.NewSwap(in.id, out.id), args: []string{"swap", in.String(), out.String()}}
}

// interruptedSwap is a spell that strikes while a group is joint, which otherwise lasts for one
// round trip. The nodes are parted anew several times, and restart with any kind of disk.
func (s *sim) interruptedSwap() {
	g := pick(s.rand, s.groups...)
	in := s.addLearner(g)
	if in == nil {
		return
	}
	s.note("spell.interrupted-swap")
	out := s.node(pick(s.rand, g.members.VoterNodes()...))
	s.interrupt(g, in, out, func() *job { return s.swap(g.id, in, out) })
}

// interrupt asks for a change that makes g joint, and then strikes, most often at its two nodes.
func (s *sim) interrupt(g *referenceLog, first, second *node, change func() *job) {
	for _, n := range s.nodes {
		n.copyDisk()
	}
	s.crowd(3)
	s.askForChange(g, change(), 0, func() {})
	if !s.passUntil(timeout, func() bool { return g.members.Joint() }) {
		return
	}
	s.mark("swap.interrupted")
	s.pass(s.between(0, s.latency+s.pace))
	for range 3 {
		sides, at := shuffled(s.rand, s.nodes), 1+s.rand.IntN(len(s.nodes)-1)
		mend := s.inject(fault{"halves", func(*sim, *node) func() { return s.part(sides[:at], sides[at:]) }}, sides[0])
		f := pick(s.rand, swapFaults...)
		s.after(pick(s.rand, 0, s.upTo(4*timeout)), s.inject(f, pick(s.rand, first, second, s.victim())))
		s.crowd(5)
		s.pass(s.between(timeout, s.settings.Grace+2*timeout))
		if g.members.Joint() {
			s.mark("swap.stayed-joint")
		}
		mend()
	}
}

var swapFaults = faultsNamed("kill", "power-cut", "blackout", "pause", "amnesia", "map")

// addLearner returns a node that it has given a trusted learner of g, or nil.
func (s *sim) addLearner(g *referenceLog) *node {
	spare := slices.DeleteFunc(shuffled(s.rand, s.nodes), func(n *node) bool { return slices.Contains(g.members.VoterNodes(), n.id) })
	if len(spare) == 0 {
		return nil
	}
	s.askForChange(g, s.change(g.id, command.AddLearner, spare[0]), 0, func() {})
	s.await("a learner to catch up", func() bool { return s.moves == 0 && s.whole() })
	return spare[0]
}
