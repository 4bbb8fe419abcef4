package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// livenessTimeout is how long a cluster without faults may take over anything.
const livenessTimeout = 50 * timeout

// play is the script of a seed.
func (s *sim) play() {
	s.playSpells(s.storm, s.storm, s.storm, s.storm, s.trial, s.trial, s.trial, s.longWait, s.targetedDiskLoss, s.interruptedSwap, s.twoLostDisks, s.outage)
}

// playSpells runs a sale through four of spells.
func (s *sim) playSpells(spells ...func()) {
	for _, n := range s.nodes {
		s.after(s.upTo(timeout), n.start)
	}
	s.openSale()
	s.pass(timeout)
	for range 4 {
		pick(s.rand, spells...)()
		s.calm()
	}
	s.closeSale()
	s.conclude()
	if s.chance(0.15) {
		s.disaster()
	}
}

// outage is a spell in which every node is off for minutes, so that the time
// in every log is far behind when the buyers return.
func (s *sim) outage() {
	s.closeSale()
	s.await("every request to be answered", s.quiet)
	s.note("spell.outage")
	s.inject(fault{"blackout", (*sim).blackout}, nil)
	s.pass(s.between(time.Minute, 10*time.Minute))
	s.openSale()
}

// calm ends every fault, and waits for the cluster to become whole.
func (s *sim) calm() {
	s.note("spell.calm")
	s.endFaults()
	s.await("the cluster to become whole", s.whole)
}

func (s *sim) endFaults() {
	for len(s.faults) > 0 {
		faults := s.faults
		s.faults = nil
		all(faults...)()
		s.pass(0) // an ambush may have sprung
	}
}

// poll lets time go by until done, or for limit.
func (s *sim) poll(limit time.Duration, done func() bool) {
	for end := s.now + limit; s.now < end && !done(); {
		s.pass(timeout / 20)
	}
}

// await waits for done. Maps get round meanwhile.
func (s *sim) await(what string, done func() bool) {
	for begun, published := s.now, s.now; !done(); s.pass(timeout / 10) {
		if s.now-published >= 2*timeout {
			published = s.now
			s.publish(1)
		}
		if s.now-begun > livenessTimeout {
			s.fail("liveness", "waited %v for %s%s", livenessTimeout, what, s.describe())
		}
	}
}

// whole reports whether every member has rejoined, follows one leader and has caught up, and no swap is under way.
func (s *sim) whole() bool {
	for _, g := range s.groups {
		leader := g.leader()
		if leader == nil || g.members.Joint() {
			return false
		}
		for _, m := range g.members.List {
			r := s.node(m.Node).replica(g.id)
			if r.Replica != m.Replica || !r.Trusted || r.Leader != leader.id || r.Members.Epoch != g.members.Epoch ||
				g.committed[r.Applied].term != g.term {
				return false
			}
		}
	}
	return !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.process == nil || n.stillForgetful() })
}

// quiet reports whether every client has had all its answers.
func (s *sim) quiet() bool {
	return s.plans == 0 &&
		!slices.ContainsFunc(s.calls, func(c *call) bool { return c.returned == 0 }) &&
		!slices.ContainsFunc(s.clientCalls, func(e *clientCall) bool { return e.returned == 0 })
}

// conclude is the liveness phase: every request ends, removed replicas go, and
// every node serves. Then all that was said is judged.
func (s *sim) conclude() {
	s.await("every request to be answered", s.quiet)
	s.await("removed replicas to go", func() bool { return s.whole() && !s.hasLeftoverReplicas() })
	s.publish(1)
	s.pass(timeout)
	if s.timeLagged {
		s.pass(4 * timeout) // group time has leapt, and nodes without a replica hear of it late
	}
	first := len(s.calls)
	for _, g := range s.groups {
		for _, n := range s.nodes {
			j := s.incr(g.id)
			j.id = outcome.ID{}
			s.send(n, newCall(j, history.Plain, 0), func(*call) { s.send(n, newCall(readAll(g.id), history.Plain, 0), nil) })
		}
	}
	s.await("the last requests", s.quiet)
	for _, c := range s.calls[first:] {
		if s.groups[c.Group].state.Sealed() {
			if !c.Refused && c.Outcome != outcome.Refusal(outcome.Sealed) {
				s.fail("seal", "in a sealed group, %v", c)
			}
		} else if c.Refused || c.attempts() && c.Outcome.Status != outcome.Committed {
			s.fail("liveness", "with no fault left, %v", c)
		}
	}
	s.finishReaders()
	s.nameParts()
	s.auditLog()
	s.auditLeases()
	if s.marks["operator.recover"] == 0 { // which may lose writes
		s.judge()
	}
}

// hasLeftoverReplicas reports whether a node still holds a replica that has been removed.
func (s *sim) hasLeftoverReplicas() bool {
	for _, g := range s.groups {
		for _, n := range s.nodes {
			if id := n.replica(g.id).Replica; id != 0 && g.members.Dropped(id) {
				return true
			}
		}
	}
	return false
}

// describe says where everything stands, for a failure.
func (s *sim) describe() string {
	var b strings.Builder
	for _, g := range s.groups {
		fmt.Fprintf(&b, "\ngroup %d: term %d, committed to %d, %+v", g.id, g.term, g.last, g.members)
		for _, n := range s.nodes {
			r := n.replica(g.id)
			fmt.Fprintf(&b, "\n  %v running %v: replica %d trusted %v term %d leader n%d log %d/%d commit %d applied %d epoch %d",
				n, n.running(), r.Replica, r.Trusted, r.Term, r.Leader, r.LastTerm, r.Last, r.Commit, r.Applied, r.Members.Epoch)
		}
	}
	if i := slices.IndexFunc(s.calls, func(c *call) bool { return c.returned == 0 }); i >= 0 {
		fmt.Fprintf(&b, "\nthe oldest open call, from %v: %v", s.calls[i].sent.Round(time.Microsecond), s.calls[i])
	}
	return b.String()
}
