package placement

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// CheckLoss says why no step that can lose acknowledged writes may be taken now, or returns nil.
// No survey can tell a dead node from one that is cut off, so the operator names those that are gone.
// The step is allowed only if they are exactly the silent nodes, and v holds nothing against that word.
func CheckLoss(m *cluster.Map, v View, gone []string) error {
	for _, name := range gone {
		n, err := Find(m, name)
		if err != nil {
			return fmt.Errorf("--gone: %w", err)
		}
		if _, answered := v.Report(n.ID); answered {
			return fmt.Errorf("--gone names %s, which answers; see 'verdict status', and name only the nodes that are gone for good", name)
		}
	}
	if unseen := v.unseen(m); unseen.any() {
		return errors.New(unseen.advice(m))
	}
	var vouchable []cluster.GroupID
	for _, o := range Outages(m, v) {
		if o.Remedy == Vouch {
			vouchable = append(vouchable, o.Group)
		}
	}
	if len(vouchable) > 0 {
		return fmt.Errorf("'verdict recover --yes' brings back %s without loss; run this again after that", GroupNames(vouchable))
	}
	var unnamed []string
	for _, n := range m.Nodes {
		if _, answered := v.Report(n.ID); !answered && !slices.Contains(gone, n.Name) {
			unnamed = append(unnamed, n.Name)
		}
	}
	if len(unnamed) > 0 {
		return fmt.Errorf("these nodes do not answer, and --gone does not name them: %s; start each one, "+
			"or make sure that it is stopped for good and name it", strings.Join(unnamed, ", "))
	}
	return nil
}

// Unseen holds the signs that nodes which did not answer may be serving.
type Unseen struct {
	Unreachable []cluster.NodeID // they run, but did not answer
	NewerMap    []string         // the names of the nodes that have a newer map, in which groups may have moved
	Unresolved  []FailedLookup   // they were not asked, or only at an address that may be out of date
}

// A FailedLookup says that a node's host name could not be turned into an address.
type FailedLookup struct {
	Node cluster.NodeID
	Why  string // with the host name
}

func (v View) unseen(m *cluster.Map) Unseen {
	u := Unseen{NewerMap: v.newerMap, Unresolved: v.unresolved}
	for _, n := range m.Nodes {
		if v.Unreachable(n.ID) {
			u.Unreachable = append(u.Unreachable, n.ID)
		}
	}
	return u
}

func (u Unseen) any() bool { return len(u.Unreachable)+len(u.NewerMap)+len(u.Unresolved) > 0 }

func (u Unseen) isUnresolved(x Voter) bool {
	return slices.ContainsFunc(u.Unresolved, func(l FailedLookup) bool { return l.Node == x.Node })
}

func (u Unseen) advice(m *cluster.Map) string {
	const warning = "Do not recover, restore or empty anything: the group may be serving. "
	switch {
	case len(u.Unresolved) > 0:
		return warning + u.adviceOnLookups(m)
	case len(u.NewerMap) > 0:
		return warning + fmt.Sprintf("These nodes run, and have a newer map, which this node has not got: %s. "+
			"Ask one of them, and find out why this node cannot connect to their peer ports.", strings.Join(u.NewerMap, ", "))
	}
	var names []string
	for _, node := range u.Unreachable {
		names = append(names, NodeName(m, node))
	}
	return warning + fmt.Sprintf("These nodes count as down, but they run, and have just been heard from: %s. Unless they are still starting, "+
		"find out why new connections to their peer ports fail: a new address, a firewall, a certificate, or a limit on open files.", strings.Join(names, ", "))
}

func (u Unseen) adviceOnLookups(m *cluster.Map) string {
	var failures []string
	for _, l := range u.Unresolved {
		failures = append(failures, fmt.Sprintf("%s (%s)", NodeName(m, l.Node), l.Why))
	}
	return fmt.Sprintf("These nodes may be running, but the look-up of their names fails: %s. Mend the name service. "+
		"If a name was deleted with its machine, make it resolve to the machine's last address, in DNS or in this node's hosts file.", strings.Join(failures, ", "))
}
