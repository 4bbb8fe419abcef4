package sim

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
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

// The replica's log is given an entry without its write, which stands for a bug that has made it skip that.
func TestAReplicaWhoseStateDiffersStopsAndKeepsIt(t *testing.T) {
	for name, replayed := range map[string]bool{"at the start": true, "when it hears of it": false} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, 3, 3, func(s *stage) {
				s.replicasMayStop, s.level, s.snapshotEvery = true, cluster.DigestLevel, 1000
				s.publish(1)
				s.pass(timeout)
				s.commit(s.leader)
				if replayed {
					s.commit(s.leader)
					s.commit(s.leader)
				}
				s.pass(timeout)
				s.a.crash(false)
				s.a.copyDisk()
				skipped := s.a.skipFirstWrite()

				s.start(s.a)
				s.commit(s.leader)
				s.within(2*timeout, "the replica stops", func() bool { return s.a.process.stopped()[0] == host.OtherHistory })
				s.within(timeout, "it saves its state", func() bool { return s.a.image[0].snapshot.Index >= skipped })
				s.commit(s.a)
				kept := s.a.image[0].snapshot.load(kv.Heap, 0).Get([]byte(key(0, "count")))
				s.must(kept.Version < s.groups[0].state.Version(), "it is not given the group's state")

				s.a.crash(false)
				s.a.rollBack(s.a.copies[0])
			})
		})
	}
}

func (n *node) skipFirstWrite() (index uint64) {
	saved := &n.image[0]
	saved.entries = slices.Clone(saved.entries)
	for i, e := range saved.entries {
		if entry := machine.Contents(e); len(entry) > 0 {
			if header, writes := entry.Split(0, nil); len(writes) > 0 {
				saved.entries[i] = &raftpb.Entry{Term: e.Term, Index: e.Index, Data: append(slices.Clone(header), writes[:machine.WriteOverhead-4]...)}
				saved.entries[i].Data = append(saved.entries[i].Data, 0, 0, 0, 0)
				return e.GetIndex()
			}
		}
	}
	panic("no entry has a write")
}
