package sim

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Each transaction names the room that a connection gives to MULTI, an MGET of 1,000 seats, EXEC.
// Its true response is a few bytes. A plain hold comes after them, and then the leader dies.
func TestTransactionsThatNameMuchRoomDoNotDelayVerdicts(t *testing.T) {
	for _, room := range []int32{256, 1000 * (1024 + 44)} {
		t.Run(fmt.Sprint("room=", room), func(t *testing.T) {
			tellTimes(t, 3, 5, func(s *stage) {
				s.loseRaft(raftpb.MsgApp)
				for range 2000 {
					c := newCall(s.transaction(nil), history.Resendable, 0)
					c.ResponseRoom = room
					s.send(s.outsider, c, nil)
				}
				s.moment()
				hold := s.once(s.outsider, s.hold(0, key(0, 1), "ann", 20*timeout))
				s.moment()
				s.leader.crash(false)
				s.net.dropIf = nil

				s.successor()
				s.within(2*timeout, "the hold has its verdict", hold.definite)
			})
		})
	}
}

// The same, but each has a connection of its own, and the hold may not be refused.
func TestAWriteThatNamesNoRoomPassesThoseThatWaitForRoom(t *testing.T) {
	tellTimes(t, 3, 5, func(s *stage) {
		s.loseRaft(raftpb.MsgApp)
		for source := range int64(2000) {
			c := newCall(s.transaction(nil), history.Resendable, 0)
			c.ResponseRoom, c.Source = 1<<20, 1+source
			s.send(s.outsider, c, nil)
		}
		s.moment()
		hold := s.req(s.outsider, s.hold(0, key(0, 1), "ann", 20*timeout))
		s.moment()
		s.leader.crash(false)
		s.net.dropIf = nil

		s.successor()
		s.within(2*timeout, "the hold has its verdict", hold.definite)
		s.expect(hold, outcome.Committed)
	})
}
