package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// This file covers a group's step from two voters to three.
//
// A quorum that includes a replica in doubt must share two voters with every
// majority that may have committed, since one may have lost its disk. Two of two
// share only one with a majority of three. So while the log holds a promotion
// that may have committed, such a quorum also needs the learner.

// electorate returns the members by which to count a quorum: r.members, in which
// a learner is marked if an entry that is not yet applied makes it the third voter.
func (r *Replica) electorate() cluster.Members {
	i := r.pendingThirdVoter()
	if i < 0 {
		return r.members
	}
	members := r.members
	members.List = slices.Clone(members.List)
	members.List[i].Promoting = true
	return members
}

// pendingThirdVoter returns that learner's place in r.members.List, or -1 if there is none.
func (r *Replica) pendingThirdVoter() int {
	if len(r.members.List) <= 2 || r.members.Size() != 2 {
		return -1
	}
	for _, e := range slices.Backward(r.log.entries) {
		if e.GetIndex() <= r.applied.Index {
			break
		}
		if e.GetType() != raftpb.EntryConfChange {
			continue
		}
		for _, write := range Contents(e).Writes() {
			op, node := write.Change()
			if m, _ := r.members.On(node); op == command.Promote && m.Learner {
				return slices.Index(r.members.List, m)
			}
		}
	}
	return -1
}

// askThirdVoter copies a request for a vote to the learner. Raft asks only voters, but lets a learner answer.
func (r *Replica) askThirdVoter(request *raftpb.Message) {
	if i := r.pendingThirdVoter(); i >= 0 {
		r.w.Mark("vote.learner-asked")
		m := proto.Clone(request).(*raftpb.Message)
		m.To = new(uint64(r.members.List[i].Replica))
		r.writes.afterwards(m)
	}
}

// limitThirdVoter cuts an append to the learner down to the entries that both
// voters have acknowledged, and reports whether it is still worth sending.
// A learner with a newer log would refuse them its vote, and cannot run itself.
func (r *Replica) limitThirdVoter(m *raftpb.Message) bool {
	i := r.pendingThirdVoter()
	if i < 0 || uint64(r.members.List[i].Replica) != m.GetTo() || len(m.Entries) == 0 {
		return true
	}
	limit := m.GetIndex() + uint64(len(m.Entries))
	for voter := range r.members.Voters() {
		limit = min(limit, max(r.state.Commit, r.lead.peer(voter.Replica).held))
	}
	if limit <= m.GetIndex() {
		return false
	}
	m.Entries = m.Entries[:limit-m.GetIndex()]
	return true
}
