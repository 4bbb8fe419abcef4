package machine

import (
	"bytes"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

const maxMembers = 2 * cluster.MaxReplicas

// Changed returns members as they would be after a change at index, and the
// member that it concerns. During a joint consensus, only the change that ends it is valid.
func Changed(members cluster.Members, change command.Write, index uint64) (_ cluster.Members, subject cluster.Member, valid bool) {
	op, node := change.Change()
	next := cluster.Members{Epoch: index, List: slices.Clone(members.List)}
	subject, present := members.On(node)
	i := slices.Index(next.List, subject)
	replaced, _ := members.On(change.Replaces())
	switch {
	case members.Joint() && !bytes.Equal(change, EndOfJoint(members)):
		return members, subject, false
	case members.Joint():
		next.List = slices.DeleteFunc(next.List, func(x cluster.Member) bool { return members.Leaves(x.Replica) })
	case change.Partner() != 0:
		partner, found := members.On(change.Partner())
		joins := op == command.Promote
		if !present || !found || partner == subject || subject.Learner != joins || partner.Learner != joins {
			return members, subject, false
		}
		next.List[i].Learner, next.List[slices.Index(members.List, partner)].Learner = false, false
		next.Pair = cluster.Pair{First: subject.Replica, Second: partner.Replica, Leaves: !joins}
		if next.Size()-2 < cluster.BesidesPair {
			return members, subject, false
		}
	case op == command.AddLearner && !present && node != 0 && len(next.List) < maxMembers:
		subject = cluster.Member{Replica: cluster.ReplicaID(index), Node: node, Learner: true}
		next.List = append(next.List, subject)
	case op == command.Promote && subject.Learner && change.Replaces() == 0:
		next.List[i].Learner = false
	case op == command.Promote && subject.Learner && members.IsVoter(replaced.Replica):
		next.List[i].Learner = false
		next.Swap = cluster.Swap{In: subject.Replica, Out: replaced.Replica}
	case op == command.Remove && present && (subject.Learner || members.Size() > 1):
		next.List = slices.Delete(next.List, i, i+1)
	default:
		return members, subject, false
	}
	return next, subject, true
}

// EndOfJoint returns the change that ends the joint consensus of members.
func EndOfJoint(members cluster.Members) command.Write {
	op, id := command.Remove, members.Swap.Out
	if pair := members.Pair; pair.Leaves {
		id = pair.Second
	} else if pair.Second != 0 {
		op, id = command.Promote, pair.Second
	}
	subject, _ := members.ByID(id)
	return command.NewChange(op, subject.Node)
}
