package sim

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestATimeToLiveNeverRisesAtAFollowerThatIsCatchingUp(t *testing.T) {
	tell(t, 3, func(s *stage) {
		left := func(n *node) int64 {
			c := s.send(n, newCall(read(0, key(0, 0)), history.Plain, 0), nil)
			s.within(4*timeout, "the read is answered", func() bool { return len(c.Items) > 0 })
			return slices.Collect(c.Items.All())[0].TTL
		}
		s.withoutSuspicion()
		left(s.a)
		resume := s.lasting(s.a.pause())
		s.expect(s.req(s.b, s.hold(0, key(0, 0), "ann", 10*time.Second)), outcome.Committed)
		s.pass(timeout / 2)
		s.loseRaft(raftpb.MsgHeartbeat, s.b) // one would set the follower's stopwatch right
		s.pass(timeout / 4)
		before := left(s.leader)
		resume()
		s.must(left(s.a) <= before, "the follower's time to live is no longer than the leader's was")
	})
}

// The last entry of an idle leader waits for its paused followers, and the leader dies.
func TestAHoldEndsOnTimeThoughAnEmptyEntryCameLate(t *testing.T) {
	tell(t, 3, func(s *stage) {
		const ttl = 5 * time.Second
		s.withoutSuspicion()
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "ann", ttl)), outcome.Committed)
		end, last := s.now+ttl, s.group.last
		s.within(2*time.Second, "an idle entry", func() bool { return s.group.last > last })
		s.pass(time.Second - timeout/4)
		wakeA, wakeB := s.lasting(s.a.pause()), s.lasting(s.b.pause())
		s.pass(timeout / 2)
		s.leader.crash(false)
		s.pass(time.Second)
		wakeA()
		wakeB()
		next := s.successor()
		s.pass(end + timeout - s.now)
		s.expectValue(next, 0, "")
	})
}
