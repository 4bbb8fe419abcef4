package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tallyhoe/verdict/internal/core/fate"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A membership change is a write like any other: it has a request ID, goes
// through the ledger and leaves an outcome in the table. So does a refusal, which
// the leader proposes in the change's place. If another copy of the change is
// ahead of it in the log, that copy's outcome stands, and is the answer to both.

const maxMembers = 2 * cluster.MaxReplicas

// proposeChange is proposeEntry for an entry that holds a membership change.
func (r *Replica) proposeChange(e fate.Entry) (index uint64, ok bool) {
	var id outcome.ID
	var change command.Write
	for id, change = range e.Writes() {
	}

	why := r.vet(change.Change())
	if why == 0 {
		r.stamp(e)
		data, _ := proto.Marshal(&raftpb.ConfChange{Context: e})
		blanked, err := r.proposeRaw(&raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: data})
		if err != nil || !blanked {
			return r.log.last().Index + 1, err == nil
		}
		if r.drain(); r.lead == nil {
			return 0, false
		}
		why = outcome.ChangePending
	}
	r.w.Mark("change." + why.String())
	return r.proposeEntry(fate.NewEntry(nil, e.Term()).With(id, command.NewVoid(why)))
}

// vet returns the leader's reason, if it has one, not to make a change.
func (r *Replica) vet(op command.ChangeOp, node cluster.NodeID) outcome.Reason {
	next, subject, valid := changed(r.members, op, node, r.log.last().Index+1)
	switch {
	case !valid:
		return outcome.ChangeInvalid
	case op == command.AddLearner || op == command.Remove && subject.Learner:
		return 0
	case subject.Replica == r.id:
		return outcome.ChangeUnsafe // hand over first
	case op == command.Promote && !(r.healthy(subject.Replica) && r.lead.peer(subject.Replica).match >= r.lead.keptUp[0]):
		return outcome.ChangeUnsafe
	case next.Count(func(m cluster.Member) bool { return r.healthy(m.Replica) }) < next.Majority():
		return outcome.ChangeUnsafe
	}
	return 0
}

// changed returns members as they would be after a change at index, and the
// member that it concerns.
func changed(members cluster.Members, op command.ChangeOp, node cluster.NodeID, index uint64) (_ cluster.Members, subject cluster.Member, valid bool) {
	next := cluster.Members{Epoch: index, List: slices.Clone(members.List)}
	subject, present := members.On(node)
	i := slices.Index(next.List, subject)
	switch {
	case op == command.AddLearner && !present && node != 0 && len(next.List) < maxMembers:
		subject = cluster.Member{Replica: cluster.ReplicaID(index), Node: node, Learner: true}
		next.List = append(next.List, subject)
	case op == command.Promote && subject.Learner:
		next.List[i].Learner = false
	case op == command.Remove && present && (subject.Learner || members.Size() > 1):
		next.List = slices.Delete(next.List, i, i+1)
	default:
		return members, subject, false
	}
	return next, subject, true
}

var confChangeTypes = [...]raftpb.ConfChangeType{
	command.AddLearner: raftpb.ConfChangeAddLearnerNode,
	command.Promote:    raftpb.ConfChangeAddNode,
	command.Remove:     raftpb.ConfChangeRemoveNode,
}

// applyChange checks the change again, as every replica does alike: Raft would
// panic on one that does not fit.
func (r *Replica) applyChange(id outcome.ID, change command.Write) outcome.Outcome {
	op, node := change.Change()
	next, subject, valid := changed(r.members, op, node, r.applied.Index)
	if !valid {
		return r.kv.Reject(id, change, outcome.ChangeInvalid)
	}
	o, fresh := r.kv.Apply(id, change, 0)
	if !fresh {
		return o
	}
	r.w.Mark("change.applied")
	next.Term = r.applied.Term
	r.members = next
	r.raft().ApplyConfChange(&raftpb.ConfChange{Type: &confChangeTypes[op], NodeId: new(uint64(subject.Replica))})
	r.persist(nil) // with the commit index, so that a restart finds the same members
	if r.lead != nil {
		if r.note(op.String(), node); op == command.Remove {
			r.lead.gate.Forget(subject.Replica)
		}
	}
	return o
}
