package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories in which a replica is behind, and fetches what it lacks.

// traffic counts the bytes that are sent to one node for catching up.
type traffic struct {
	appended int                    // of entries, in appends
	chunks   map[cluster.NodeID]int // by sender
	forms    map[message.Form]int
}

func (s *stage) countTraffic(to *node) *traffic {
	t := &traffic{chunks: map[cluster.NodeID]int{}, forms: map[message.Form]int{}}
	s.net.dropIf = func(from, receiver cluster.NodeID, m *message.Message) bool {
		if receiver != to.id {
			return false
		}
		switch body := m.Body.(type) {
		case *message.Raft:
			t.appended += dataSize(body.Msg.Entries)
		case *message.Chunk:
			t.chunks[from] += len(body.Data) + dataSize(body.Entries)
			t.forms[body.Form] += len(body.Data) + dataSize(body.Entries)
		}
		return false
	}
	return t
}

func dataSize(entries []*raftpb.Entry) (bytes int) {
	for _, e := range entries {
		bytes += len(e.Data)
	}
	return bytes
}

const seatSize = 200

func seatValue(i int) string { return fmt.Sprintf("%0*d", seatSize, i) }

func (s *stage) setSeat(i int) *job { return s.set(0, key(0, i), seatValue(i)) }

// stock writes keys of seatSize bytes, numbered from first.
func (s *stage) stock(first, count int) {
	for i := first; i < first+count; i++ {
		s.expect(s.req(s.leader, s.setSeat(i)), outcome.Committed)
	}
}

// keepLongLogs lets every log hold all that a story writes.
func (s *stage) keepLongLogs() {
	s.settings.LogTail = 1 << 20
	for _, n := range s.nodes {
		n.process.world.LogTail = s.settings.LogTail
	}
}

// missWrites has a miss some writes, for so long that they are old.
func (s *stage) missWrites(first, count int) (rejoin func()) {
	rejoin = s.isolate(s.a)
	s.stock(first, count)
	s.pass(3 * timeout)
	return rejoin
}

func (s *stage) awaitCatchUp(n *node, limit time.Duration) {
	target := s.group.leader().replica(0).Commit
	s.within(limit, "it catches up", func() bool { r := n.replica(0); return r.Applied >= target && !r.Behind && r.Trusted })
	s.moment() // for the leader to hear of it
}

func TestOldEntriesComeFromAFollowerAndNotInAppends(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.keepLongLogs()
		rejoin := s.missWrites(0, 50)
		sent := s.countTraffic(s.a)
		rejoin()
		s.awaitCatchUp(s.a, 2*timeout)
		s.must(sent.forms[message.Entries] > 50*seatSize, "it fetches the entries")
		s.must(sent.appended < seatSize && sent.chunks[s.leader.id] == 0, fmt.Sprintf("the leader sends none of them: %+v", sent))
	})
}

func TestNothingPilesUpForAFollowerThatHasStopped(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.keepLongLogs()
		s.missWrites(0, 1)
		sent := s.countTraffic(s.a)
		s.stock(1, 20)
		s.must(sent.appended == 0, fmt.Sprintf("it is sent no entries, not %d bytes", sent.appended))
	})
}

func TestASnapshotLeavesOutWhatTheReceiverHas(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.stock(0, 40)
		s.pass(timeout)
		rejoin := s.isolate(s.a)
		s.expect(s.req(s.leader, s.txn(0, []string{"DEL", key(0, 0)}, command.ReplySum, step(command.Delete, key(0, 0), "", 0))), outcome.Committed)
		for range 40 {
			s.stock(1, 1)
		}
		s.pass(timeout)
		sent := s.countTraffic(s.a)
		rejoin()
		s.awaitCatchUp(s.a, 2*timeout)
		s.reached("snapshot.installed")
		size := sent.forms[message.Difference]
		s.must(0 < size && size < 20*seatSize && sent.forms[message.Snapshot] == 0, fmt.Sprintf("it gets a small difference: %+v", sent))

		s.a.crash(false)
		s.heal()
		s.expectValue(s.a, 0, "")
		s.expectValue(s.a, 2, history.Value([]byte(seatValue(2))))
	})
}

func TestADifferenceThatDoesNotFitIsFollowedByAWholeSnapshot(t *testing.T) {
	tell(t, 3, func(s *stage) {
		rejoin := s.leaveBehind()
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			if chunk, ok := m.Body.(*message.Chunk); ok && chunk.Form == message.Difference {
				chunk.Data[0] = ^chunk.Data[0]
			}
			return false
		}
		rejoin()
		s.awaitCatchUp(s.a, 2*timeout)
		s.reached("catch-up.difference")
	})
}

func TestAReplicaThatCannotReachItsSourceAsksTheLeader(t *testing.T) {
	tell(t, 3, func(s *stage) {
		rejoin := s.missWrites(0, 20)
		s.unlink(s.a, s.b)
		rejoin()
		s.awaitCatchUp(s.a, 6*timeout)
	})
}

func TestAVoterThatBecomesNeededIsSentEntriesAtOnce(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.keepLongLogs()
		rejoin := s.missWrites(0, 20)
		s.a.process.world.Fetches.Add(100) // other groups have every turn
		rejoin()
		s.pass(timeout)
		s.must(s.a.replica(0).Behind, "it waits for its turn")

		s.b.diskStalled = true
		write := s.req(s.leader, s.incr(0))
		s.within(3*timeout, "a write commits with its help", func() bool { return write.Outcome.Status == outcome.Committed })
		s.a.process.world.Fetches.Add(-100)
	})
}

func TestAFollowerThatIsOnlySlowMakesNoVoterNeeded(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.keepLongLogs()
		other := except(s.nodes, s.leader, s.a, s.b)[0]
		s.isolate(other)
		rejoin := s.missWrites(0, 50)
		s.lasting(s.dragFrom(s.b, linkDelay{delay: timeout / 3}))
		health := s.leader.process.world.Health
		s.pass(10 * timeout)
		s.must(health.Suspects(s.b.id), "the leader suspects the slow follower")

		sent := s.countTraffic(s.a)
		rejoin()
		s.awaitCatchUp(s.a, 5*timeout)
		s.must(sent.appended < seatSize, fmt.Sprintf("the leader appends none of the old entries: %+v", sent))
	})
}

func TestANeededVoterDoesNotWaitForItsTurnToFetch(t *testing.T) {
	tell(t, 3, func(s *stage) {
		rejoin := s.missWrites(0, 20)
		s.a.process.world.Fetches.Add(100)
		rejoin()
		s.pass(timeout)
		s.b.crash(false)
		s.within(2*timeout, "it installs a snapshot", func() bool { return s.marks["snapshot.installed"] > 0 })
		s.commit(s.leader)
		s.a.process.world.Fetches.Add(-100)
	})
}

func TestAReplicaThatIsBehindIsAskedNoReads(t *testing.T) {
	tell(t, 3, func(s *stage) {
		rejoin := s.missWrites(0, 1)
		s.a.process.world.Fetches.Add(100)
		rejoin()
		s.pass(timeout)
		s.must(s.a.replica(0).Behind, "it waits for its turn")

		seat := s.plain(s.a, read(0, key(0, 0)))
		s.moment()
		s.must(seat.returned != 0 && !seat.Refused, "its node's read goes straight to the leader")
		s.a.process.world.Fetches.Add(-100)
	})
}

// A handover stops all writes until the successor has the whole log.
func TestAReplicaThatIsStillFetchingIsNotHandedTheLeadership(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.keepLongLogs()
		rejoin := s.missWrites(0, 5)
		s.stock(5, 5)
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			chunk, ok := m.Body.(*message.Chunk)
			return ok && chunk.Last
		}
		rejoin()
		s.within(timeout, "it lacks only recent entries", func() bool { return s.a.replica(0).Applied >= s.group.last-3 })
		s.moment()

		s.leader.process.host.Transfer(0, s.a.id)
		s.must(s.marks["leader.transfer"] == 0, "no handover begins")
	})
}

// Each chunk has room for less than is written during its round trip.
func TestFetchedEntriesGainOnABusyGroup(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.keepLongLogs()
		rejoin := s.missWrites(0, 20)
		s.b.process.world.ChunkSize, s.leader.process.world.ChunkSize = 2*seatSize, 2*seatSize
		rejoin()
		s.within(timeout, "it knows that it is behind", func() bool { return s.a.replica(0).Behind })
		for i := 0; s.a.replica(0).Behind; i++ {
			s.must(i < 100, "it catches up")
			for n := range 3 {
				s.req(s.leader, s.setSeat(n))
			}
			s.pass(time.Millisecond)
		}
	})
}

// A follower that has not heard of its leader's term cannot know that its log is that leader's.
func TestASourceServesOnlyTheTermThatItHasApplied(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.commit(s.b)
		s.pass(timeout)
		sent := s.countTraffic(s.a)
		var frame message.Encoder
		frame.Add(&message.Message{From: s.a.id, Route: message.Direct(s.b.id), Body: &message.Fetch{
			From: s.a.replica(0).Replica, To: s.b.replica(0).Replica, Request: 1, Term: s.group.term + 1,
		}})
		s.net.carry(s.b, 0, frame.Frame())
		s.moment()
		s.reached("catch-up.refused")
		s.must(sent.chunks[s.b.id] == 0, "nothing is sent")
	})
}

// The source still has the first transfer, whose early chunks are gone.
func TestAReceiverThatStartsOverDoesNotWaitForItsOldTransfer(t *testing.T) {
	tell(t, 3, func(s *stage) {
		rejoin := s.missWrites(0, 60)
		stalled := false
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			chunk, is := m.Body.(*message.Chunk)
			lost := is && chunk.Seq > 2
			stalled = stalled || lost
			return lost
		}
		rejoin()
		s.within(2*timeout, "a has part of a snapshot", func() bool { return stalled })
		s.moment()
		s.a.crash(true)
		s.net.dropIf = nil
		s.a.start()
		s.awaitCatchUp(s.a, timeout)
	})
}
