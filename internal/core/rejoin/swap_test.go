package rejoin

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// The proof takes a quorum of the old voters and one of the new. This tries every doubt at every voter.
func TestASharedVoteMakesTheQuorumsOfJointConsensus(t *testing.T) {
	doubts := []message.Doubt{{}, {Nonce: 1}, {Nonce: 1, Vouched: true}, {Nonce: 1, Blank: true}, {Nonce: 1, Blank: true, OldCopy: true}}
	states := len(doubts) + 1 // or absent
	for size, cases := 1, states*states; size <= 6; size, cases = size+1, cases*states {
		joint := cluster.Founders(make([]cluster.NodeID, size+1))
		before, after := cluster.Members{List: joint.List[:size]}, cluster.Members{List: joint.List[1:]}
		joint.Swap = cluster.Swap{In: joint.List[size].Replica, Out: joint.List[0].Replica}
		for code := range cases {
			present := func(id cluster.ReplicaID) (message.Doubt, bool) {
				state := code
				for range id - 1 {
					state /= states
				}
				return append(slices.Clip(doubts), message.Doubt{})[state%states], state%states < len(doubts)
			}
			j, b, a := Tally(joint, present), Tally(before, present), Tally(after, present)
			same := j.Warm() == (b.Warm() && a.Warm()) && j.All() == (b.All() && a.All())
			for _, waited := range []bool{false, true} {
				same = same && j.Enough(waited) == (b.Enough(waited) && a.Enough(waited))
			}
			if !same {
				t.Fatalf("together they count as %+v, the old voters as %+v, and the new as %+v", j, b, a)
			}
		}
	}
}
