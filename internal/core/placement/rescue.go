package placement

import (
	"errors"
	"fmt"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Rescue names the replica from which a group that has lost its majority is to start again.
type Rescue struct {
	Group     cluster.GroupID
	Node      cluster.NodeID // zero if no reachable replica has any data
	Index     uint64         // of the last entry that survives
	Reachable int            // voters whose nodes answered
	Voters    int
}

// MayHeal reports whether enough voters answered that the group could yet elect a leader.
func (r Rescue) MayHeal() bool { return r.Reachable > r.Voters/2 }

// Rescues chooses a replica for each of groups, all of which must lack a leader.
// With no groups given, it takes all that do. A recovery keeps only entries that
// are known to be committed, so the best log is the one applied furthest.
func Rescues(m *cluster.Map, v View, groups []cluster.GroupID) ([]Rescue, error) {
	for _, g := range groups {
		if err := CheckGroup(m, g); err != nil {
			return nil, err
		}
		if v.Group(g).Leader != 0 {
			return nil, fmt.Errorf("%s is healthy, and recovering it could lose writes for nothing; to replace one of its nodes, drain that node", GroupName(g))
		}
	}
	if len(groups) == 0 {
		groups = m.GroupIDs()
	}
	var rescues []Rescue
	for _, g := range groups {
		if seen := v.Group(g); seen.Leader == 0 {
			reachable := seen.Members.Count(func(x cluster.Member) bool { _, ok := v.Report(x.Node); return ok })
			rescues = append(rescues, Rescue{g, seen.furthest, seen.applied, reachable, seen.Members.Size()})
		}
	}
	if len(rescues) == 0 {
		return nil, errors.New("every group is healthy, so there is nothing to recover; to replace a dead node, drain it")
	}
	return rescues, nil
}
