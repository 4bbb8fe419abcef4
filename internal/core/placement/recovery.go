package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file has the two changes of the map by which a recovery accepts loss; see [cluster.Generation].

// A Copy is a state of a group that one node has, in a replica or in the file of a retired one.
type Copy struct {
	Group   cluster.GroupID   `json:"group"`
	Node    cluster.NodeID    `json:"node"`
	Replica cluster.ReplicaID `json:"replica"`
	Term    uint64            `json:"term"`
	Index   uint64            `json:"index"`          // of the last entry applied, or zero if there is no state
	File    string            `json:"file,omitempty"` // if it is retired

	// Seed says that it is a sole voter's state with no entry applied, as a recovery writes it.
	Seed bool `json:"seed,omitempty"`
}

// BetterCopy returns the copy from which group loses less: the one that has applied more. One that an unfinished
// recovery has bootstrapped has a high index and no new write, so it comes last. So does a seed that the map
// does not list, which a failed recovery of an older release leaves. Of two that are as good, it returns a.
func BetterCopy(group *cluster.Group, a, b Copy) Copy {
	rank := func(c Copy) []uint64 {
		_, listed := group.Members.ByID(c.Replica)
		bootstrapped := group.Generation.Unfinished() && !group.Recovery.Began.Ended(c.Replica)
		if bootstrapped || c.Seed && !listed {
			return []uint64{0, c.Index}
		}
		return []uint64{c.Index, 0}
	}
	if slices.Compare(rank(b), rank(a)) > 0 {
		return b
	}
	return a
}

// An Attempt is one run of a recovery for one group.
type Attempt struct {
	Group      cluster.GroupID
	Seen       cluster.Generation // when the group was found to have lost its majority
	Generation cluster.Generation // its own, which is unfinished
	Term       uint64             // the latest that any replica has seen
	Time       int64              // likewise the latest group time

	Members []cluster.NodeID // of the new history; none if the attempt has not begun
}

// ErrOvertaken says that a group's generation is no longer the one that a recovery expects.
var ErrOvertaken = errors.New("another recovery of the group has taken over; see 'verdict status'")

// BeginRecoveries ends the present history of each attempt's group, unless another recovery has changed
// it since the plan. It sets the members of those that begin, with other nodes in place of any that are not fit.
func BeginRecoveries(m *cluster.Map, v View, attempts []*Attempt) *cluster.Map {
	d, taken := newDraft(m, v), map[cluster.NodeID]int64{}
	var begun []*Attempt
	for _, a := range attempts {
		group := d.Group(a.Group)
		a.Members = nil
		if group.Generation != a.Seen {
			continue
		}
		if !group.Generation.Unfinished() {
			group.Recovery = cluster.Recovery{Began: a.Generation, Time: group.Recovery.Time}
		}
		group.Generation, group.Recovery.Time = a.Generation, max(group.Recovery.Time, a.Time)
		group.Term, group.Leader = max(group.Term, a.Term), 0
		a.Members = slices.DeleteFunc(slices.Clone(group.Intended), func(n cluster.NodeID) bool { return !v.Fit(n) || !v.holds(n, a.Group) })
		begun = append(begun, a)
	}
	// Room goes to every group's second voter before any gets a third. A lone voter would not outlive a restart, so two need no room.
	for voters := range m.Replicas {
		for _, a := range begun {
			if len(a.Members) == voters && !d.addMember(a, v, taken, true) && voters < 2 {
				d.addMember(a, v, taken, false)
			}
		}
	}
	for _, a := range begun {
		if slices.Sort(a.Members); len(a.Members) == 0 {
			a.Members = []cluster.NodeID{v.Group(a.Group).best.Node}
		}
	}
	return d.Map
}

// addMember gives a one more of its group's intended nodes, or another in the place of one as far as the zones allow.
// It reports whether there was any. taken has the bytes that each node is getting in this recovery.
func (d *draft) addMember(a *Attempt, v View, taken map[cluster.NodeID]int64, needsRoom bool) bool {
	g, size := a.Group, v.sizeOf(a.Group)
	unfit := func(n cluster.NodeID) bool {
		free, limited := v.nodes[n].Room.Free()
		return !v.Fit(n) || needsRoom && limited && !v.holds(n, g) && taken[n]+size > free
	}
	roomy := *d
	roomy.hosts = slices.DeleteFunc(slices.Clone(d.hosts), unfit)
	for _, n := range d.Group(g).Intended {
		if slices.Contains(a.Members, n) {
			continue
		}
		if from := n; unfit(from) {
			if n = roomy.bestHost(g, from); n == 0 || d.zoneCost(g, from, n) > 0 {
				continue
			}
			d.swap(g, from, n)
		}
		a.Members = append(a.Members, n)
		taken[n] += size
		return true
	}
	return false
}

func (v View) holds(n cluster.NodeID, g cluster.GroupID) bool {
	return slices.Contains(v.Group(g).holders, n)
}

// sizeOf returns the bytes of g's largest replica. If all have retired to files, it takes g for a group of average size.
func (v View) sizeOf(g cluster.GroupID) int64 {
	var own, sum, count int64
	for _, report := range v.nodes {
		own = max(own, report.replica(g).Bytes)
		for _, r := range report.Replicas {
			if r.Group != cluster.PlacementGroup {
				sum, count = sum+r.Bytes, count+1
			}
		}
	}
	return cmp.Or(own, sum/max(count, 1))
}

// FinishRecovery publishes in m the history that a has bootstrapped from source, which starts in term. m must not be shared.
func FinishRecovery(m *cluster.Map, a Attempt, source Copy, term uint64) error {
	group := m.Group(a.Group)
	if group.Generation != a.Generation {
		return ErrOvertaken
	}
	for _, id := range a.Members {
		if _, listed := m.Node(id); !listed {
			return fmt.Errorf("node %s has been removed meanwhile", NodeName(m, id))
		}
	}
	group.Generation++
	group.Members, group.Term, group.Leader = group.Generation.Founders(a.Members), term, 0
	group.Recovery.Time, group.Recovery.Source, group.Recovery.Index = a.Time, source.Node, source.Index
	return nil
}
