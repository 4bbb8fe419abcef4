package sim

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// bytesPerMessage returns the mean size of the replicas' messages, idle and with some writes, if they share a frame.
func (s *stage) bytesPerMessage() float64 {
	var frame message.Encoder
	count := 0
	s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
		if !m.ForMonitor() {
			frame.Add(m)
			count++
		}
		return false
	}
	s.pass(5 * timeout)
	for range 10 {
		s.commit(s.leader)
	}
	s.net.dropIf = nil
	return float64(len(frame.Frame())) / float64(count)
}

func TestMessagesAreNoLargerAfterAThousandReplacements(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.pass(20 * timeout)
		fresh := s.bytesPerMessage()
		m := &cluster.Map{LastNode: cluster.NodeID(len(s.nodes) + 1000)}
		for id := range m.LastNode {
			m.Nodes = append(m.Nodes, cluster.Node{ID: id + 1})
			if int(id) >= len(s.nodes) {
				m.Nodes[id].Incarnation = 1 << 62
			}
		}
		for _, items := range []int{1000, 1} { // while they are members, and once they are removed
			s.a.process.world.Incarnations = m.Incarnations()
			s.pass(20 * timeout)
			s.must(len(s.b.image[0].state.Incarnations) == items, "the list has spread")
			if aged := s.bytesPerMessage(); aged > 1.05*fresh {
				t.Errorf("with a list of %d, a message takes %.1f bytes, and took %.1f", items, aged, fresh)
			}
			m.Nodes = m.Nodes[:len(s.nodes)]
		}
	})
}

func TestAReplicaThatHasLostTheListTakesNothingByItsDigest(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.b.copyDisk()
		s.replaceMachine(s.a)
		s.within(10*timeout, "the replacement rejoins", func() bool { return !s.a.stillForgetful() })
		s.pass(timeout)
		mend := s.net.cut(s.b, s.leader, false) // so the leader goes on sending digests
		s.b.restartFromCopy()
		s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool { return to == s.b.id && len(m.Incarnations) > 0 }
		s.pass(2 * timeout)
		s.must(s.b.replica(0).Leader == 0, "b follows no leader whose list it lacks")
		s.reached("rejoin.unknown-digest")
		s.net.dropIf = nil
		mend()
		s.within(10*timeout, "b rejoins", func() bool { return !s.b.stillForgetful() })
	})
}
