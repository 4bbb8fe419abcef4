package sim

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/cluster"
	"github.com/tallyhoe/verdict/internal/outcome"
	"github.com/tallyhoe/verdict/internal/request"
)

// trialLength leaves time to notice a stalled disk, to elect, and to answer.
const trialLength = 7 * timeout

// trialFaults are those that hold still.
var trialFaults = slices.DeleteFunc(slices.Clone(stormFaults), func(f fault) bool {
	return !slices.Contains([]string{
		"kill", "power-cut", "pause", "split", "deaf", "mute", "frayed", "false-alarm", "stalled-disk", "unfit", "transfer",
	}, f.name)
})

// trial strikes a whole cluster with a fault or two at one instant, while
// requests are in flight, and times the answers.
func (s *sim) trial() {
	s.pass(max(s.net.still-s.now, 0))
	s.await("all to be still", func() bool { return s.moves == 0 && s.whole() && !s.haunted() })
	s.publish(1)
	s.pass(timeout)
	s.note("spell.trial")
	first := len(s.calls)
	s.crowd(8)
	s.pass(s.between(0, 4*s.latency+2*s.pace))
	switch s.rand.IntN(6) {
	case 0:
		s.inflict(fault{"restart", (*sim).amnesia}, s.victim())()
	case 1:
		s.move(pick(s.rand, s.groups...), 1)
		s.pass(s.between(0, 6*s.latency+3*s.pace))
		s.inflict(pick(s.rand, trialFaults...), s.victim())
	case 2, 3:
		s.inflict(pick(s.rand, trialFaults...), s.victim())
		fallthrough
	default:
		s.inflict(pick(s.rand, trialFaults...), s.victim())
	}
	struck := s.now
	s.pass(trialLength)
	s.timeAnswers(s.calls[first:], struck)
}

// timeAnswers judges calls by faults that have held still since struck.
func (s *sim) timeAnswers(calls []*call, struck time.Duration) {
	for _, g := range s.groups {
		if leader := g.leader(); s.electable(g) && (leader == nil || !s.commands(leader, g)) {
			s.fail("election", "a majority of group %d is in touch, and has had no leader for %v%s", g.id, s.now-struck, s.describe())
		}
	}
	for _, c := range calls {
		if broken := c.returned != 0 && !c.answered(); broken || c.submitted == 0 || !c.node.running() {
			continue
		}
		g, end := s.groups[c.Group], s.now
		if c.answered() {
			end = c.finished
		}
		switch {
		case c.Kind == request.Read:
			if end > c.submitted+2*timeout {
				s.fail("prompt-read", "%v, neither served nor refused in %v", c, end-c.submitted)
			}
		case !s.inMajority(c.node, g):
			if s.isolated(c.node, g) && end > max(c.submitted, struck)+4*timeout {
				s.fail("prompt-unknown", "%v, from a node that is cut off, took %v", c, end-c.submitted)
			}
		case c.Outcome.Status == outcome.Unknown:
			s.fail("cut-off-only", "%v, from a node in the majority%s", c, s.describe())
		default:
			s.timeProposal(c, g, struck, end)
		}
	}
}

// timeProposal allows two election timeouts from the new leader. Where the old
// one stays, they count from the fault.
func (s *sim) timeProposal(c *call, g *chronicle, struck, end time.Duration) {
	from, elected := max(c.submitted, struck), false
	for _, at := range g.elections {
		if at > struck && (!elected || at < from+2*timeout) {
			from, elected = max(from, at), true
		}
	}
	if end > from+2*timeout {
		s.fail("two-timeouts", "%v took until %v; the fault was at %v, and elections at %v%s", c, end, struck, g.elections, s.describe())
	}
	if elected && c.submitted < from && from < end {
		s.mark("trial.pending-across-election")
	}
}

// linked reports whether two running nodes hear each other.
func (s *sim) linked(a, b *node) bool {
	return a.running() && b.running() && s.net.open(a, b) && s.net.open(b, a)
}

// commands reports whether n can write, and is linked to a majority of g that can.
func (s *sim) commands(n *node, g *chronicle) bool {
	links := 0
	for m := range g.members.Voters() {
		if peer := s.node(m.Node); s.linked(n, peer) && !peer.diskStalled {
			links++
		}
	}
	return !n.diskStalled && links >= g.members.Majority()
}

func (s *sim) electable(g *chronicle) bool {
	return slices.ContainsFunc(nodesOf(g.members), func(id cluster.NodeID) bool { return s.commands(s.node(id), g) })
}

// inMajority reports whether n has a way to a working leader, directly or through a replica.
func (s *sim) inMajority(n *node, g *chronicle) bool {
	leader := g.leader()
	return leader != nil && s.commands(leader, g) && slices.ContainsFunc(nodesOf(g.members), func(id cluster.NodeID) bool {
		return s.linked(n, s.node(id)) && s.linked(s.node(id), leader)
	})
}

// isolated reports whether n has no way to a majority, even counting nodes that cannot write.
func (s *sim) isolated(n *node, g *chronicle) bool {
	return !slices.ContainsFunc(g.members.List, func(m cluster.Member) bool {
		return s.linked(n, s.node(m.Node)) && (s.linkedVoters(s.node(m.Node), g) >= g.members.Majority() || g.leader() != nil && s.linked(s.node(m.Node), g.leader()))
	})
}

func (s *sim) linkedVoters(n *node, g *chronicle) int {
	return g.members.Count(func(m cluster.Member) bool { return s.linked(n, s.node(m.Node)) })
}
