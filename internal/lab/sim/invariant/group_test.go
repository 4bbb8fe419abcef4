package invariant

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

type failures struct{ names []string }

func (f *failures) Fail(name, _ string, _ ...any) { f.names = append(f.names, name) }
func (*failures) Checked(string)                  {}
func (*failures) ManyDisksLost() bool             { return false }

// A process holds replica 1, and is in term 1.
type process struct{ incarnation uint64 }

func (p *process) Incarnation() uint64                    { return p.incarnation }
func (*process) DiskLost() bool                           { return false }
func (*process) Chain() uint64                            { return 0 }
func (*process) Term(cluster.GroupID) uint64              { return 1 }
func (*process) ChangesAfter(cluster.GroupID, uint64) int { return 0 }

// A replaced process shares a replica ID with its replacement, but has not made its promises.
func TestOnlyTheProcessThatVotedMustKeepTheVote(t *testing.T) {
	members := cluster.Founders([]cluster.NodeID{1, 2, 3})
	report := func(last uint64, trusted bool) *replica.Report {
		return &replica.Report{Replica: 1, Members: members, LastTerm: 1, Last: last, Trusted: trusted}
	}
	request := &message.Raft{Run: 7, Msg: &raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: new(uint64(1)), Term: new(uint64(2)), LogTerm: new(uint64(1)), Index: new(uint64(5)),
	}}
	for incarnation, want := range [][]string{nil, {"vote_is_kept"}} {
		got, voter, rejoiner := new(failures), &process{1}, &process{uint64(incarnation)}
		g := NewGroup(got, 0)
		g.Observe(voter, report(5, false))
		g.Sent(voter, request)
		g.Observe(rejoiner, report(5, false))
		g.Observe(rejoiner, report(6, true))
		if !slices.Equal(got.names, want) {
			t.Errorf("incarnation 1 has voted, and %d is trusted in an earlier term: %v failed, want %v", incarnation, got.names, want)
		}
	}
}

// A leader may apply a change of members, commit by the new ones and admit a replica, all in one turn.
func TestABarrierNeedsAMajorityOfTheMembersThatTheLeaderHas(t *testing.T) {
	four, five := cluster.Founders([]cluster.NodeID{1, 2, 3, 4}), cluster.Founders([]cluster.NodeID{1, 2, 3, 4, 5})
	five.Epoch++
	for _, c := range []struct {
		story   string
		members cluster.Members // at the end of the turn
		backers []cluster.ReplicaID
		want    []string
	}{
		{"three of the five", five, []cluster.ReplicaID{2, 5}, nil},
		{"two of the five", five, []cluster.ReplicaID{5}, []string{"safe_barrier_has_a_majority"}},
		{"two of the four, and a learner", four, []cluster.ReplicaID{2, 5}, []string{"safe_barrier_has_a_majority"}},
	} {
		got, p := new(failures), new(process)
		g := NewGroup(got, 0)
		report := &replica.Report{Replica: 1, Members: four, LastTerm: 1, Last: 5}
		g.Observe(p, report)
		leader := &candidacy{start: g.starts[startKey{p, 1}], term: 1, configs: [2]cluster.Members{four, four}}
		for _, id := range c.backers {
			g.historyOf(id, 0).backed = message.EntryID{Term: 1, Index: 5}
		}
		g.passBarrier(leader, &start{history: g.historyOf(3, 0)})
		report.Members = c.members
		g.Observe(p, report)
		if !slices.Equal(got.names, c.want) {
			t.Errorf("%s back the barrier: %v failed, want %v", c.story, got.names, c.want)
		}
	}
}
