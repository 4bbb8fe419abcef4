package sim

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// The old leader's links pass only its checks and their answers, so nothing else tells it of the later term.
func TestVotersOfALaterTermConfirmNoReadOfADeposedLeader(t *testing.T) {
	tell(t, 3, func(s *stage) {
		checks := 0
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			switch m.Body.(type) {
			case *message.LeaderCheck:
				if from == s.leader.id {
					checks++
				}
				return false
			case *message.LeaderCheckResp:
				return false
			}
			return (from == s.leader.id) != (to == s.leader.id)
		}
		resume := s.lasting(s.leader.pause())
		s.successor()
		s.commit(s.a)

		checks = 0
		resume()
		s.expectRefusal(s.leader)
		s.must(checks > 0, "the old leader has asked the voters")
	})
}
