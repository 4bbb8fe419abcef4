package sim

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
)

func TestAnEntryThatDoesNotFitStopsOnlyItsReplica(t *testing.T) {
	for name, replayed := range map[string]bool{"at the start": true, "when it commits": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s *stage) {
				spoilt := s.spoilLastEntry()
				saved := &s.a.image[0]
				if !replayed {
					saved.state.Commit = spoilt - 1
				}
				entries := slices.Clone(saved.entries)

				s.start(s.a)
				s.within(timeout, "the replica stops", func() bool { return s.a.process.stopped()[0] != "" })
				s.commit(s.a)
				s.expectValue(s.a, "count", "2")
				s.leader.crash(false)
				s.noSuccessor()
				s.must(slices.Equal(s.a.image[0].entries[:len(entries)], entries), "it keeps its log")

				s.a.crash(false)
				s.a.rollBack(s.a.copies[0])
			})
		})
	}
}

func TestAReplicaThatAnEntryDoesNotFitReleasesTheLog(t *testing.T) {
	tellTimes(t, 1, 3, func(s *stage) {
		s.snapshotEvery = 1000
		s.spoilLastEntry()
		saved := s.a.image[0].snapshot.Index
		s.snapshotEvery = 1
		s.start(s.a)
		s.within(10*timeout, "a snapshot covers the entries before that one", func() bool { return s.a.image[0].snapshot.Index > saved })
		s.a.crash(false)
		s.a.rollBack(s.a.copies[0])
	})
}

// spoilLastEntry leaves a down, with a copy of its disk from before.
func (s *stage) spoilLastEntry() (index uint64) {
	s.replicasMayStop = true
	s.commit(s.leader)
	s.pass(timeout)
	s.a.crash(false)
	s.a.copyDisk()
	saved := &s.a.image[0]
	saved.entries = slices.Clone(saved.entries)
	last := &saved.entries[len(saved.entries)-1]
	*last = &raftpb.Entry{Term: (*last).Term, Index: (*last).Index, Data: append(slices.Clone((*last).Data), 1, 2, 3)}
	return (*last).GetIndex()
}

// The next leader commits an entry of the old term. A follower that has applied no more than that is of the same history.
func TestADeposedLeaderDoesNotTakeALaterCommitForAnotherHistory(t *testing.T) {
	tellWithMarks(t, 5, func(s *stage) {
		s.loseRaft(raftpb.MsgAppResp)
		s.req(s.leader, s.incr(0))
		s.moment()
		s.leader.do(func(h *host.Host) {
			state, at := h.Snapshot(0, 1)
			copied := copyOut(disk.SnapshotMeta{Index: at.Index}, state).load(kv.Heap, 1)
			reign := copied.Lineage().Latest()
			reign.Last++
			h.Receive(&message.Message{From: s.a.id, Route: message.Direct(s.leader.id), Body: &message.IndexRequest{Reign: reign}})
		})
		s.moment()
	})
}
