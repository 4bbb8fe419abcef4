package cluster

import (
	"cmp"
	"slices"
)

// A Pair is two voters that join or leave together, under Raft's joint consensus. Between three voters
// and five, one of three zones would otherwise have half of the votes. While it lasts, a quorum
// needs a majority of the voters with the two, and one of the voters without them.
type Pair struct {
	First  ReplicaID `json:"first"`
	Second ReplicaID `json:"second"` // the change that ends the joint consensus names it
	Leaves bool      `json:"leaves,omitempty"`
}

// BesidesPair is the fewest voters that a group has besides a pair. Fewer would be [Members.Reduced], and have quorums of their own.
const BesidesPair = 3

// Has reports whether id is one of the two.
func (p Pair) Has(id ReplicaID) bool { return id == p.First || id == p.Second }

// Joins reports whether id is a voter only of the new half of a joint consensus.
func (m Members) Joins(id ReplicaID) bool { return id == m.Swap.In || m.Pair.Has(id) && !m.Pair.Leaves }

// Leaves reports whether id is a voter only of the old half.
func (m Members) Leaves(id ReplicaID) bool {
	return id == m.Swap.Out || m.Pair.Has(id) && m.Pair.Leaves
}

// pairVotes is [Votes] for members with a pair. A majority without the two is one less than a
// majority with them. So n votes reach a value only if n voters do, and n-1 of those besides the two.
func pairVotes[T cmp.Ordered](m Members, value func(Member) T) (all []T) {
	var others []T
	for x := range m.Voters() {
		v := value(x)
		if all = append(all, v); !m.Pair.Has(x.Replica) {
			others = append(others, v)
		}
	}
	slices.Sort(all)
	slices.Sort(others)
	for i, v := range others {
		all[i+1] = min(all[i+1], v)
	}
	return all
}

// A Role is a member's part in its group, as snapshots and messages have it.
type Role uint8

const (
	voter Role = iota
	learner
	swappedIn
	swappedOut
	joinsFirst
	joinsSecond
	leavesFirst
	leavesSecond
)

// RoleOf returns x's role.
func (m Members) RoleOf(x Member) Role {
	first, second := joinsFirst, joinsSecond
	if m.Pair.Leaves {
		first, second = leavesFirst, leavesSecond
	}
	switch id := x.Replica; {
	case x.Learner:
		return learner
	case id == 0:
	case id == m.Swap.In:
		return swappedIn
	case id == m.Swap.Out:
		return swappedOut
	case id == m.Pair.First:
		return first
	case id == m.Pair.Second:
		return second
	}
	return voter
}

// SetRole undoes RoleOf, for members that are being decoded.
func (m *Members) SetRole(x *Member, role Role) {
	switch role {
	case learner:
		x.Learner = true
	case swappedIn:
		m.Swap.In = x.Replica
	case swappedOut:
		m.Swap.Out = x.Replica
	case joinsFirst, leavesFirst:
		m.Pair.First, m.Pair.Leaves = x.Replica, role == leavesFirst
	case joinsSecond, leavesSecond:
		m.Pair.Second, m.Pair.Leaves = x.Replica, role == leavesSecond
	}
}
