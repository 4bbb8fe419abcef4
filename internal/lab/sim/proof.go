package sim

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// This file shows a run to package invariant, which checks the proof's invariants on it.

// checkSent takes a message as p sends it.
func (p *process) checkSent(m *message.Message) {
	c := p.n.s.groups[m.Group]
	if m.From != p.n.id {
		return // it only relays it
	}
	// A candidate may have applied a change of members earlier in this turn.
	if raft, ok := m.Body.(*message.Raft); ok && raft.Msg.GetType() == raftpb.MsgVote {
		for _, r := range p.host.Replicas(nil) {
			if r.Group == m.Group {
				c.invariants.Observe(p, &r)
			}
		}
	}
	c.invariants.Sent(p, m.Body)
	if answers, ok := m.Body.(*message.Answers); ok {
		for _, a := range answers.List {
			if a.Outcome.Reason == outcome.TermClosed {
				c.closed = max(c.closed, answers.Term)
			}
		}
	}
}

// checkClosed checks an invariant of proof/fate, once c has observed the turn.
func (c *referenceLog) checkClosed() {
	if c.closed == 0 {
		return
	}
	c.s.Checked("closed_term_is_over")
	if term := c.committed[c.last].term; term <= c.closed {
		c.s.fail("closed_term_is_over", "term %d of group %d is called closed, and its log ends in term %d", c.closed, c.id, term)
	}
	c.closed = 0
}

// Fail implements [invariant.Simulator].
func (s *sim) Fail(name, format string, args ...any) { s.fail(name, format, args...) }

// Checked implements [invariant.Simulator].
func (s *sim) Checked(name string) { s.mark(name) }

// ManyDisksLost implements [invariant.Simulator].
func (s *sim) ManyDisksLost() bool {
	lost := 0
	for _, n := range s.nodes {
		if n.forgetful {
			lost++
		}
	}
	return lost > 1
}

// Incarnation implements [invariant.Process].
func (p *process) Incarnation() uint64 { return p.world.Incarnation }

// DiskLost implements [invariant.Process].
func (p *process) DiskLost() bool { return p.n.forgetful }

// Chain implements [invariant.Process].
func (p *process) Chain() uint64 { return p.drive.chain }

// Term implements [invariant.Process].
func (p *process) Term(g cluster.GroupID) uint64 { return p.drive.written[g].state.Term }

// ChangesAfter implements [invariant.Process].
func (p *process) ChangesAfter(g cluster.GroupID, index uint64) (count int) {
	for _, e := range p.drive.written[g].entries {
		if e.GetIndex() > index && e.GetType() != raftpb.EntryNormal {
			count++
		}
	}
	return count
}
