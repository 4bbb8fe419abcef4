package sim

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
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
	tell(t, 3, func(s *stage) {
		finish := s.stallArrival()
		applied := s.a.replica(0).Applied
		s.snapshotEvery = 1
		s.within(timeout, "its own snapshot covers its entries", func() bool { return s.a.image[0].snapshot.Index == applied })

		finish()
		s.awaitCatchUp(s.a, timeout)
		s.must(s.marks["snapshot.sent"] == 1, "the transfer does not start over")
	})
}

// A lastDraft is a drive that remembers the latest snapshot of a replica's own. It takes only whole ones.
type lastDraft struct {
	*drive
	own *draft
}

func (l *lastDraft) BeginDelta(disk.SnapshotMeta, disk.Delta) disk.SnapshotWriter { return nil }

func (l *lastDraft) BeginSnapshot(meta disk.SnapshotMeta) disk.SnapshotWriter {
	l.own = l.drive.BeginSnapshot(meta).(*draft)
	return l.own
}

func TestAFetchedSnapshotLandsAfterTheReplicasOwnOrInsteadOfIt(t *testing.T) {
	for name, chunkSize := range map[string]int{"committed": 1 << 20, "half written": 512} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s *stage) {
				finish := s.stallArrival()
				s.a.process.world.ChunkSize = chunkSize
				watched := &lastDraft{drive: &s.a.process.drive}
				s.a.process.world.Disk = watched
				s.a.diskStalled, s.snapshotEvery = true, 1
				s.pass(timeout / 4)
				s.must(watched.own != nil && (len(watched.drafts) == 1) == (name == "committed"), "its own snapshot is "+name)

				finish()
				s.moment()
				watched.own.queued = -1000 // the disk would now take all the rest of it
				s.moment()
				s.must(len(watched.drafts) == 1, "only one snapshot at a time is committed")
				s.a.diskStalled = false
				s.awaitCatchUp(s.a, 2*timeout)
				s.must(s.marks["snapshot.sent"] == 1, "the transfer does not start over")

				s.a.crash(false)
				s.heal()
				s.expectValue(s.a, 29, history.Value([]byte(seatValue(29))))
			})
		})
	}
}
