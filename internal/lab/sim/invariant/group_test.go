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
