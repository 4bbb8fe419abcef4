package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// One node leads eight groups, and 3,000 writes of each commit at the same moment. Its heartbeats leave only between turns.
func TestABurstOfWritesIsAppliedInSeveralTurns(t *testing.T) {
	const groups, each = 8, 3000
	s := fullSizeStage(t, 3, groups)
	failure := s.attempt(func() {
		s.heal()
		n := s.nodes[0]
		for g := range cluster.GroupID(groups) {
			s.expect(s.req(n, s.incr(g)), outcome.Committed)
			s.groups[g].leader().process.host.Transfer(g, n.id)
		}
		s.pass(timeout)
		s.loseRaft(raftpb.MsgAppResp)
		var writes []*call
		for g := range cluster.GroupID(groups) {
			for range each {
				writes = append(writes, s.req(n, s.incr(g)))
			}
		}
		s.moment()
		s.net.dropIf = nil

		applied, most := map[time.Duration]int{}, 0
		for _, c := range writes {
			s.expect(c, outcome.Committed)
			applied[c.finished]++
			most = max(most, applied[c.finished])
		}
		s.must(most <= len(writes)/2, fmt.Sprint("no turn applies over half of the writes, but one applied ", most))
		s.reached("apply.put-off")
	})
	if failure != nil {
		t.Fatal(failure)
	}
}
