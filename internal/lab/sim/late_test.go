package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories of plain writes that wait.

// warm has n commit a plain write, so that it forwards the next at once.
func (s *stage) warm(n *node) { s.expect(s.plain(n, s.set(0, key(0, 0), "ann")), outcome.Committed) }

func (s *stage) expectNeverApplied(c *call) {
	s.within(20*timeout, c.String()+" is answered", c.answered)
	s.must(!c.committed(), c.String()+" is not committed")
	s.heal()
	s.pass(5 * timeout)
	s.expectValue(s.group.leader(), 0, "ann")
}

func TestAPlainWriteThatWaitedInAFrozenNodeIsRefused(t *testing.T) {
	tell(t, 3, func(s *stage) {
		for _, n := range []*node{s.a, s.outsider, s.leader} {
			s.warm(n)
			resume := s.lasting(n.pause())
			late, named := s.plain(n, s.set(0, key(0, 0), "late")), s.req(n, s.incr(0))
			s.pass(lease.Bound + lease.Beat)
			fresh := s.plain(n, s.incr(0))
			s.moment()
			resume()
			s.expect(late, outcome.NotApplied)
			s.expect(named, outcome.Committed)
			s.expect(fresh, outcome.Committed)
			s.expectNeverApplied(late)
		}
	})
}

// The origin is dead, so only the leader can stop the write.
func TestALeaderCancelsAForwardThatComesLate(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.warm(s.outsider)
		deliver := intercept[*message.Forward](s, s.outsider, s.leader)
		s.plain(s.outsider, s.set(0, key(0, 0), "late"))
		s.moment()
		s.outsider.crash(true)
		s.pass(lease.Bound + lease.Beat)
		deliver()
		s.moment()
		s.reached("forward.late")
		s.expectValue(s.leader, 0, "ann")
	})
}

// A relay lengthens leases, so the origin accepts a reading that a lease on the direct way has no room for.
func TestASlowReadingOfTheLeadersClockCancelsNoWriteOnceTheWayIsShort(t *testing.T) {
	tell(t, 3, func(s *stage) {
		mend := s.unlink(s.outsider, s.leader)
		s.commit(s.outsider)
		var reading message.Encoder
		s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool {
			_, renewed := m.Body.(*message.Renewed)
			held := renewed && to == s.outsider.id
			if held && len(reading.Frame()) == 0 {
				reading.Add(m)
				s.net.carry(s.outsider, lease.Bound*7/5, reading.Frame())
			}
			return held
		}
		s.plain(s.outsider, s.incr(0))
		s.pass(2 * lease.Bound)
		mend()
		for range 3 { // in which it returns to the direct way
			s.commit(s.outsider)
			s.pass(timeout)
		}
		c := s.plain(s.outsider, s.incr(0))
		s.moment()
		s.net.dropIf = nil
		s.expect(c, outcome.Committed)
	})
}

func TestAPlainWriteThatCommittedBeforeAPauseGetsItsReply(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.warm(s.outsider)
		intercept[*message.Answers](s, s.leader, s.outsider)
		c := s.plain(s.outsider, s.incr(0))
		s.moment()
		resume := s.lasting(s.outsider.pause())
		s.leader.crash(false)
		s.pass(2 * lease.Bound)
		resume()
		s.expect(c, outcome.Committed)
	})
}

// The origin still hears another node, so it knows of no gap of its own.
func TestAPlainWriteIsNotProposedAgainAfterACut(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.warm(s.a)
		mend := s.isolate(s.a, s.b)
		c := s.plain(s.a, s.set(0, key(0, 0), "late"))
		s.pass(lease.Bound + lease.Beat)
		mend()
		s.expect(c, outcome.NotApplied)
		s.expectNeverApplied(c)
	})
}

func TestAPlainWriteOutlastsAFailover(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.warm(s.a)
		s.lasting(s.leader.pause())
		for _, c := range []*call{s.plain(s.a, s.incr(0)), s.plain(s.b, s.incr(0)), s.plain(s.outsider, s.incr(0))} {
			s.expect(c, outcome.Committed)
		}
	})
}

// The origin is stopped between its look at the client and its write to the leader, and the client closes meanwhile.
func TestACloseRecallsAWriteThatItsNodeHasJustJudged(t *testing.T) {
	tell(mark.OpenBug(t, "late10-5", "the write is recalled"), 3, func(s *stage) {
		s.warm(s.outsider)
		deliver := intercept[*message.Forward](s, s.outsider, s.leader)
		j := s.set(0, key(0, 0), "late")
		j.id = outcome.ID{}
		c := newCall(j, history.Plain, 0)
		c.sender.stays = 2 * lease.Beat
		s.send(s.outsider, c, nil)
		s.moment()
		resume := s.outsider.pause()
		s.pass(lease.Bound / 2)
		resume()
		deliver()
		s.within(20*timeout, c.String()+" is answered", c.answered)
		s.must(!c.committed(), "the write is recalled")
	})
}

// The write waits for two seconds behind others, in a lane that moves: at its origin, or in the lane if that has credit.
func TestAQueueEndsAPlainWriteOnlyIfItsClientHangsUp(t *testing.T) {
	tellTimes(t, 2, 3, func(s *stage) {
		queued := func(stays time.Duration, inLane bool) *call {
			if inLane {
				s.earnCredit(s.outsider)
			}
			s.warm(s.outsider)
			end := s.lasting(s.dragFrom(s.outsider, linkDelay{perLaneByte: 2 * time.Microsecond}))
			defer end()
			s.req(s.outsider, s.set(0, key(0, 1), strings.Repeat("x", 1e6)))
			j := s.set(0, key(0, 0), "late")
			j.id = outcome.ID{}
			c := newCall(j, history.Plain, 0)
			c.sender.stays = stays
			s.moment()
			s.send(s.outsider, c, nil)
			s.within(50*timeout, c.String()+" is answered", c.answered)
			s.must(c.finished-c.submitted > 4*lease.Bound, c.String()+" has waited")
			return c
		}
		for _, inLane := range []bool{false, true} {
			s.expectNeverApplied(queued(2*lease.Bound, inLane))
			s.expect(queued(0, inLane), outcome.Committed)
		}
	})
}

// Every clock of the machine stands still, and nothing sets them right.
func TestAPlainWriteThatWaitedInASuspendedMachineIsRefused(t *testing.T) {
	for name, victim := range map[string]func(*stage) *node{
		"leader":   func(s *stage) *node { return s.leader },
		"follower": func(s *stage) *node { return s.a },
		"outsider": func(s *stage) *node { return s.outsider },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s *stage) {
				n := victim(s)
				s.warm(n)
				s.pass(timeout)
				resume := s.lasting(n.pause())
				late := s.plain(n, s.set(0, key(0, 0), "late"))
				s.moment()
				const sleep = time.Minute
				s.pass(sleep)
				n.process.started += sleep
				resume()
				s.expectNeverApplied(late)
				s.warm(n)
			})
		})
	}
}
