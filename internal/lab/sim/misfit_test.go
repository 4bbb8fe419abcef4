package sim

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestAnEntryThatDoesNotFitStopsOnlyItsReplica(t *testing.T) {
	for name, replayed := range map[string]bool{"at the start": true, "when it commits": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s *stage) {
				s.replicasMayStop = true
				s.commit(s.leader)
				s.pass(timeout)
				s.a.crash(false)
				s.a.copyDisk()
				saved := &s.a.image[0]
				saved.entries = slices.Clone(saved.entries)
				last := &saved.entries[len(saved.entries)-1]
				*last = &raftpb.Entry{Term: (*last).Term, Index: (*last).Index, Data: append(slices.Clone((*last).Data), 1, 2, 3)}
				if !replayed {
					saved.state.Commit = (*last).GetIndex() - 1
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
