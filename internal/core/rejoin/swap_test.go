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

// A pair's votes may ask for more than that: the old and the new voters must be enough for the same reason.
func TestThePairsVotesMakeOnlyQuorumsOfJointConsensus(t *testing.T) {
	doubts := []message.Doubt{{}, {Nonce: 1}, {Nonce: 1, Vouched: true}, {Nonce: 1, Proved: true}, {Nonce: 1, Blank: true}, {Nonce: 1, Blank: true, OldCopy: true}}
	states := len(doubts) + 1 // or absent
	for size, cases := cluster.BesidesPair+2, states*states*states*states*states; size <= 6; size, cases = size+1, cases*states {
		with := cluster.Founders(make([]cluster.NodeID, size))
		joint, without := with, cluster.Members{List: with.List[2:]}
		joint.Pair = cluster.Pair{First: 1, Second: 2}
		for code := range cases {
			present := func(id cluster.ReplicaID) (message.Doubt, bool) {
				state := code
				for range id - 1 {
					state /= states
				}
				return doubts[state%states%len(doubts)], state%states < len(doubts)
			}
			j, w, o := Tally(joint.Among(5), present), Tally(with.Among(5), present), Tally(without.Among(5), present)
			right := j.Warm() == (w.Warm() && o.Warm()) && j.All() == (w.All() && o.All())
			for _, waited := range []bool{false, true} {
				right = right && (!j.Enough(waited) || w.Enough(waited) && o.Enough(waited))
			}
			if !right {
				t.Fatalf("together they count as %+v, with the pair as %+v, and without as %+v", j, w, o)
			}
		}
	}
}
