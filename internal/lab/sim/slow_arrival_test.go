package sim

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// stallArrival leaves a with entries that no snapshot covers, and with all of a fetched snapshot but its end.
func (s *stage) stallArrival() (finish func()) {
	s.snapshotEvery = 1000
	s.stock(0, 10)
	s.pass(timeout)
	rejoin := s.missWrites(10, 20)
	var end message.Encoder
	stalled := false
	s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
		chunk, is := m.Body.(*message.Chunk)
		last := is && chunk.Last
		if last && !stalled {
			end.Add(m)
			stalled = true
		}
		return last
	}
	rejoin()
	s.within(2*timeout, "a has part of a snapshot", func() bool { return stalled })
	s.moment()
	return func() {
		s.net.dropIf = nil
		s.net.carry(s.a, 0, end.Frame())
	}
}

func TestAReplicaReleasesTheLogWhileASnapshotArrives(t *testing.T) {
	tell(mark.OpenBug(t, "bounds-6", "its own snapshot covers"), 3, func(s *stage) {
		finish := s.stallArrival()
		applied := s.a.replica(0).Applied
		s.snapshotEvery = 1
		s.within(timeout, "its own snapshot covers its entries", func() bool { return s.a.image[0].snapshot.Index == applied })

		finish()
		s.awaitCatchUp(s.a, timeout)
		s.must(s.marks["snapshot.sent"] == 1, "the transfer does not start over")
	})
}
