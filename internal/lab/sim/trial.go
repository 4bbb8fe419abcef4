package sim

import (
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// trialLength leaves time to notice a stalled disk, to elect, and to answer.
const trialLength = 7 * timeout

// trialFaults are those that hold still.
var trialFaults = faultsNamed(
	"kill", "power-cut", "pause", "split", "deaf", "mute", "frayed", "false-alarm", "stalled-disk", "unfit", "transfer",
)

// trial strikes a whole cluster with a fault or two at one instant, while
// requests are in flight, and times the answers.
func (s *sim) trial() {
	s.stillness()
	s.note("spell.trial")
	first := len(s.calls)
	reaches := make([]reach, len(s.groups))
	for _, g := range s.groups {
		reaches[g.id] = reach{g, g.members}
	}
	s.crowd(8)
	s.pass(s.between(0, 4*s.latency+2*s.pace))
	s.injectTrialFault()
	injected := s.now
	for _, g := range s.groups {
		s.send(g.leaders[g.term].n, newCall(s.incr(g.id), history.Resendable, 0), nil) // only a write shows a stalled disk
	}
	s.pass(trialLength)
	s.timeAnswers(s.calls[first:], reaches, injected)
}

// stillness waits until nothing is left of earlier spells.
func (s *sim) stillness() {
	s.pass(max(s.still-s.now, 0))
	s.await("all to be still", func() bool { return s.moves == 0 && s.whole() && !s.hasLeftoverReplicas() })
	s.publish(1)
	s.pass(timeout)
}

func (s *sim) injectTrialFault() {
	switch s.rand.IntN(6) {
	case 0:
		s.inject(fault{"restart", (*sim).amnesia}, s.victim())()
	case 1:
		s.move(pick(s.rand, s.groups...), 1)
		s.pass(s.between(0, 6*s.latency+3*s.pace))
		s.inject(pick(s.rand, trialFaults...), s.victim())
	case 2, 3:
		s.inject(pick(s.rand, trialFaults...), s.victim())
		fallthrough
	default:
		s.inject(pick(s.rand, trialFaults...), s.victim())
	}
}

// timeAnswers judges calls by faults that have held still since struck.
func (s *sim) timeAnswers(calls []*call, reaches []reach, injected time.Duration) {
	for _, g := range reaches {
		if g.electable() && (g.leader() == nil || g.before.Epoch == g.members.Epoch && !g.working()) {
			s.fail("election", "a majority of group %d is in touch, and has had no leader for %v%s", g.id, s.now-injected, s.describe())
		}
	}
	for _, c := range calls {
		if broken := c.returned != 0 && !c.answered(); broken || c.submitted == 0 || !c.node.running() {
			continue
		}
		g, end := reaches[c.Group], s.now
		if c.answered() {
			end = c.finished
		}
		switch {
		case c.Kind == request.Read && c.sequence == nil: // otherwise it is timed as the writes around it are
			if end > c.submitted+2*timeout {
				s.fail("prompt-read", "%v, neither served nor refused in %v", c, end-c.submitted)
			}
		case !g.inMajority(c.node):
			came := c.submitted
			if c.sequence != nil { // the wait behind others of its connection counts
				came = c.sequence.came
			}
			if g.cutOff(c.node) && end > max(came, injected)+4*timeout {
				s.fail("prompt-unknown", "%v, from a node that is cut off, took %v", c, end-came)
			}
		case c.Outcome.Status == outcome.Unknown:
			s.fail("cut-off-only", "%v, from a node in the majority%s", c, s.describe())
		default:
			s.timeProposal(c, g.referenceLog, injected, end)
		}
	}
}

// timeProposal allows two election timeouts from the new leader. Where the old
// one stays, they count from the fault.
func (s *sim) timeProposal(c *call, g *referenceLog, injected, end time.Duration) {
	from, elected := max(c.submitted, injected), false
	for _, at := range g.elections {
		if at > injected && (!elected || at < from+2*timeout) {
			from, elected = max(from, at), true
		}
	}
	if end > from+2*timeout {
		s.fail("two-timeouts", "%v took until %v; the fault was at %v, and elections at %v%s", c, end, injected, g.elections, s.describe())
	}
	if elected && c.submitted < from && from < end {
		s.mark("trial.pending-across-election")
	}
}

// longWait is a spell in which answers are slow to come, though nobody is cut
// off: all disks are slow, or a cold start waits for a voter that stays down.
func (s *sim) longWait() {
	s.stillness()
	s.note("spell.long-wait")
	first, absent := len(s.calls), s.victim()
	for _, n := range s.nodes {
		if s.replicas < 5 {
			s.inject(fault{"slow-disk", func(*sim, *node) func() { return setFor(&n.diskDelay, 2*timeout) }}, n)
		} else if restart := s.inject(fault{"power-cut", (*sim).powerCut}, n); n != absent {
			restart()
		}
	}
	s.crowd(8)
	s.pass(s.settings.Grace + 2*timeout)
	for _, c := range s.calls[first:] {
		if c.answered() && c.Outcome.Status == outcome.Unknown {
			s.fail("cut-off-only", "%v, from a node that only had to wait%s", c, s.describe())
		}
	}
}
