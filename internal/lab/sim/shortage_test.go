package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// Stories of nodes that are short of room.

// expectGrowth waits for news to reach the leader, and adds a key. That must fail for want, unless it is 0.
func (s *stage) expectGrowth(want room.Shortage) {
	s.pass(3 * timeout)
	s.serial++
	c := s.req(s.group.leader(), s.set(0, key(0, -s.serial), "ann"))
	c.inner = true // a history has no OOM
	got := s.expect(c, outcome.Committed).Result
	s.must((got.Kind == value.OutOfMemory) == (want != 0) && got.N == int64(want), "the shortage is "+want.String())
}

func TestAFullFollowerStopsGrowthOnlyWhileItFollows(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.outsider.short = room.Keys
		s.expectGrowth(0)
		s.a.short = room.Disk
		s.expectGrowth(room.Disk)
		resume := s.lasting(s.a.pause())
		s.expectGrowth(0)
		resume()
		s.expectGrowth(room.Disk)
		s.a.crash(false)
		s.expectGrowth(0)
		s.a.short = 0
	})
}

func TestAnOverfullNodeCatchesUpOnlyOnceItHasRoom(t *testing.T) {
	catchesUpOnlyOnceItHasRoom(t, func(n *node) { n.overfull = true })
}

func TestANodeFetchesNoMoreThanFits(t *testing.T) {
	catchesUpOnlyOnceItHasRoom(t, func(n *node) { n.headroom = 100 })
}

func catchesUpOnlyOnceItHasRoom(t *testing.T, cramp func(*node)) {
	tell(t, 3, func(s *stage) {
		s.a.crash(false)
		for range 50 {
			s.commit(s.leader)
		}
		missed := s.group.last
		s.a.short = room.Keys
		cramp(s.a)
		s.a.start()
		s.pass(10 * timeout)
		s.expectGrowth(0)
		s.must(s.a.replica(0).Applied < missed && s.a.replica(0).NoRoom, "the node is still behind, and says why")
		s.a.short, s.a.overfull, s.a.headroom = 0, false, 0
		s.within(10*timeout, "it catches up", func() bool { return s.a.replica(0).Applied >= missed })
	})
}

// The other attempt reaches the leader when there is room again, after a power cut.
func TestARefusalForLackOfRoomHoldsForEveryAttempt(t *testing.T) {
	t.Run("by its row", func(t *testing.T) { tellOfARefusal(t, false) })
	t.Run("by its date's threshold", func(t *testing.T) { tellOfARefusal(t, true) })
}

func tellOfARefusal(t *testing.T, closesDate bool) {
	tell(t, 3, func(s *stage) {
		j, known := s.set(0, key(0, 0), "ann"), s.incr(0)
		s.expect(s.req(s.a, known), outcome.Committed)
		s.b.short = room.Outcomes
		s.pass(timeout)
		before := s.group.state.Stats().Outcomes
		s.expect(s.req(s.a, j), outcome.NotApplied, outcome.NoRoom)
		s.expect(s.req(s.outsider, known), outcome.Committed)
		s.must(s.group.state.Stats().Outcomes == before, "the refusal has left no outcome")
		if closesDate {
			s.b.short |= room.OldBrief
			s.pass(6 * time.Second)
		}
		s.b.short = 0
		s.pass(6 * timeout)
		for range 50 { // so that only snapshots have the refusal
			s.commit(s.leader)
		}
		s.pass(timeout)
		for _, n := range s.nodes {
			n.crash(true)
		}
		s.heal()
		s.expect(s.req(s.group.leader(), j), outcome.NotApplied, outcome.NoRoom)
		s.expectValue(s.group.leader(), 0, "")
	})
}

func TestALostRefusalIsGivenAgain(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.commit(s.outsider)
		s.leader.short = room.Outcomes
		intercept[*message.Answers](s, s.leader, s.outsider)
		c := s.req(s.outsider, s.incr(0))
		s.moment()
		s.reached("log.barred")
		s.net.dropIf, s.leader.short = nil, 0
		s.expect(c, outcome.NotApplied, outcome.NoRoom)

		s.pass(6 * timeout)
		s.leader.short = room.Outcomes | room.Reserve
		intercept[*message.Answers](s, s.leader, s.outsider)
		c = s.cancel(s.outsider, s.incr(0))
		s.moment()
		s.net.dropIf, s.leader.short = nil, 0
		s.expect(c, outcome.NotApplied, outcome.Cancelled)
		s.pass(6 * timeout)
	})
}

func TestTheMarkWaitsForALiveOrigin(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.a.short = room.OldBrief
		s.warm(s.outsider)
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			_, is := m.Body.(*message.Answers)
			return is
		}
		c := s.plain(s.outsider, s.incr(0))
		s.pass(20 * timeout)
		s.must(s.group.state.Mark() <= c.ID.Time(), "the mark has not passed the write")
		s.net.dropIf = nil
		s.expect(c, outcome.Committed)
		s.within(20*timeout, "every outcome is forgotten", func() bool { return s.group.state.Stats().Outcomes == 0 })
	})
}

// The origin sleeps until its write's outcome is gone, and then proposes it to the next leader.
func TestACopyBelowTheMarkIsNeitherExecutedNorDenied(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.a.short = room.OldBrief
		kept := s.incr(0)
		first := s.expect(s.req(s.a, kept), outcome.Committed)
		s.warm(s.outsider)
		intercept[*message.Answers](s, s.leader, s.outsider)
		c := s.plain(s.outsider, s.incr(0))
		s.moment()
		resume := s.lasting(s.outsider.pause())
		s.within(20*timeout, "one outcome is left", func() bool { return s.group.state.Stats().Outcomes == 1 })
		s.leader.crash(false)
		s.successor()
		s.pass(timeout) // for it to apply the mark
		resume()
		s.expect(c, outcome.Expired)
		s.must(s.expect(s.req(s.b, kept), outcome.Committed) == first, "a client's ID keeps its outcome")
		s.expectValue(s.a, "count", "2")
	})
}

// A refusal holds for a whole second of IDs. The origin's clock has leapt, so it takes group time to be later than it is.
func TestARefusalOfAPlainWriteStopsNoneLongAfterTheShortage(t *testing.T) {
	tellFromFounding(t, 10, 3, 4, func(s *stage) {
		s.settings.Retention = 5 * time.Minute
		s.raiseCurtain()
		s.warm(s.a)
		s.leader.short, s.a.skew = room.Brief, 4*time.Second
		s.expect(s.plain(s.a, s.incr(0)), outcome.NotApplied, outcome.NoRoom)
		s.leader.short, s.a.skew = 0, 0
		s.pass(10 * timeout)
		for range 20 {
			s.pass(timeout)
			s.expect(s.plain(s.b, s.incr(0)), outcome.Committed)
		}
	})
}
