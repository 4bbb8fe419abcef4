package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories of backlogs that cannot commit in time, and of resends.

// buryUnder kills the leader, and gives n 20 MB of writes, of which its lanes carry 2 in an election timeout.
func (s *stage) buryUnder(n *node) (writes []*call) {
	s.narrowLanes(100 * time.Nanosecond)
	s.leader.crash(false)
	for range 400 {
		writes = append(writes, s.req(n, s.set(0, key(0, 0), strings.Repeat("x", 50_000))))
	}
	return writes
}

func TestWhatCannotCommitInTimeIsCancelled(t *testing.T) {
	for name, origin := range map[string]func(*stage) *node{
		"follower": func(s *stage) *node { return s.a },
		"outsider": func(s *stage) *node { return s.outsider },
	} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, 3, 3, func(s *stage) {
				n, done, other := origin(s), s.incr(0), s.incr(0)
				s.warm(n)
				first := s.expect(s.req(s.b, done), outcome.Committed)
				s.expect(s.req(s.b, other), outcome.Committed)
				ahead, reused := s.aheadOfTheGroup(outcome.MaxLead/2), s.set(0, key(0, 1), "reused")
				reused.id = other.id

				writes := s.buryUnder(n)
				s.pass(time.Millisecond)
				refused := []*call{s.req(n, ahead), s.plain(n, s.incr(0)), s.exec(n, s.transaction(nil))}
				resend, reuse := s.req(n, done), s.req(n, reused)
				s.expectVerdictsInTime(append(append(writes, refused...), resend))

				s.must(slices.ContainsFunc(writes, (*call).committed), "some writes commit")
				for _, c := range refused {
					s.expect(c, outcome.NotApplied)
				}
				s.must(resend.Outcome == first, "a write that had committed keeps its outcome")
				s.expect(reuse, outcome.Reused)
				s.expect(s.req(s.b, ahead), outcome.NotApplied, outcome.Cancelled)
				s.commit(n)
				s.expectValue(s.b, "count", "4")
			})
		})
	}
}

// An origin lets such writes pass its own credit, and spares confirms, but not at the cost of their verdicts.
func TestABacklogFromClientsWithCreditIsDecidedInTime(t *testing.T) {
	for count, size := range map[int]int{400: 50_000, 5000: 4000} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			tellTimes(t, 2, 3, func(s *stage) {
				s.warm(s.outsider)
				var holds, confirms []*call
				for i := range count {
					holds = append(holds, s.req(s.b, s.set(0, key(0, seats+i), "held")))
				}
				for _, c := range holds {
					s.expect(c, outcome.Committed)
				}
				s.pass(10 * timeout)

				s.narrowLanes(100 * time.Nanosecond)
				s.leader.crash(false)
				for i := range count {
					seat, sold := key(0, seats+i), strings.Repeat("x", size)
					c := newCall(s.txn(0, []string{"SET", seat, history.Value([]byte(sold)), "IFEQ", "held"}, command.ReplyOK,
						step(command.IfEqual, seat, "held", 0), step(command.Set, seat, sold, command.Forever)), history.Resendable, 0)
					c.Credited = true
					confirms = append(confirms, s.send(s.outsider, c, nil))
				}
				s.expectVerdictsInTime(confirms)
				s.reached("write.backlog-cancelled")
			})
		})
	}
}

// Another attempt commits before the cancellation, which then must say so.
func TestACancelledBacklogTellsOfAnAttemptAtAnotherNode(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.buryUnder(s.outsider)
		s.pass(time.Millisecond)
		j := s.incr(0)
		buried, elsewhere := s.req(s.outsider, j), s.req(s.b, j)
		s.expectVerdictsInTime([]*call{buried, elsewhere})
		s.reached("write.backlog-cancelled")
		s.must(buried.committed() && buried.Outcome == elsewhere.Outcome, "both attempts have the one outcome")
	})
}

func TestABacklogThatCanCommitInTimeDoes(t *testing.T) {
	tellTimes(t, 1, 5, func(s *stage) {
		s.leader.crash(false)
		var writes []*call
		for i := range 20_000 {
			writes = append(writes, s.req(s.a, s.hold(0, key(0, seats+i), "mine", 50*timeout)))
		}
		s.expectVerdictsInTime(writes)
		s.must(s.marks["write.backlog-cancelled"] == 0, "nothing is cancelled")
	})
}

// The same load under one leader only takes its time.
func TestNothingIsCancelledWithoutAnElection(t *testing.T) {
	tellTimes(t, 1, 3, func(s *stage) {
		s.pass(2 * timeout)
		s.narrowLanes(100 * time.Nanosecond)
		var writes []*call
		for range 200 {
			writes = append(writes, s.req(s.outsider, s.set(0, key(0, 0), strings.Repeat("x", 50_000))))
		}
		for _, w := range writes {
			s.within(time.Minute, "the write commits", w.committed)
		}
	})
}

func TestAResendOfAWriteInFlightDoesNotGoThroughTheLog(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.commit(s.leader)
		const size = 20_000
		j, different := s.set(0, key(0, 0), strings.Repeat("x", size)), s.incr(0)
		different.id = j.id
		appended := s.countBytes(func(b message.Body) bool { _, raft := b.(*message.Raft); return raft })
		for _, n := range s.nodes {
			n.diskStalled = true
		}
		var calls []*call
		for _, n := range []*node{s.leader, s.a, s.b, s.outsider} {
			calls = append(calls, s.req(n, j))
			s.pass(timeout / 40)
		}
		reuse := s.req(s.a, different)
		s.moment()
		s.must(!calls[0].answered(), "the first is still in flight")
		s.must(*appended < 3*size, fmt.Sprint("two followers get one copy each, not ", *appended, " bytes"))
		s.heal()
		for _, c := range calls {
			s.must(s.expect(c, outcome.Committed) == calls[0].Outcome, "every copy has the one outcome")
		}
		s.expect(reuse, outcome.Reused)
		s.reached("forward.resend-left-out")
	})
}
