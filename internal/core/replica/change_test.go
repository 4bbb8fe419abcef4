package replica

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A replica that restarts in the middle of a swap must again need a majority of the old voters too.
func TestRaftIsToldOfBothSetsOfVotersInASwap(t *testing.T) {
	members := cluster.Members{List: []cluster.Member{{Replica: 1}, {Replica: 2}, {Replica: 3}, {Replica: 4}, {Replica: 5, Learner: true}}}
	members.Swap.Out, members.Swap.In = 2, 4
	cs := confState(members)
	if !slices.Equal(cs.Voters, []uint64{1, 3, 4}) || !slices.Equal(cs.VotersOutgoing, []uint64{1, 2, 3}) || !slices.Equal(cs.Learners, []uint64{5}) {
		t.Errorf("Raft is told %v", cs)
	}
}
