package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories in which a hold is written after a pause, and the elections around it could bring that time back.

// The paused leader wakes, writes a hold, and hears a heartbeat of its successor. That one dies
// before anyone has its entries, and the first is elected again. No other node restarts.
func TestAHoldLastsThoughItsLeaderHasHeardASuccessorThatLackedIt(t *testing.T) {
	tell(t, 3, func(s *stage) {
		old, woke := s.leader, false
		s.net.censor = func(from, to cluster.NodeID, m *message.Message) bool {
			return isRaft(m, raftpb.MsgApp) || to == old.id && !woke
		}
		hold := s.stopClocks(2*time.Second, true, 0)
		s.moment()
		next := s.group.leader()
		s.must(next != nil && next != old, "another voter leads")
		woke = true
		s.within(timeout, "the old leader follows", func() bool { return old.replica(0).Leader == next.id })
		next.crash(false)
		s.net.censor = nil
		s.must(s.successor() == old, "the old leader is elected again")
		s.expect(hold, outcome.Committed)
		s.expectValue(old, 0, "mine")
	})
}
