package placement

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// SalvageSteps is the way back for a cluster that cannot be recovered in place.
const SalvageSteps = "run 'verdict backup --salvage --gone NAME,... FILE', which ends this cluster for good, and then 'verdict restore FILE' on empty folders"

// A LostGroup is a group that a salvage copies without a majority, so that acknowledged writes may be missing.
type LostGroup struct {
	Group cluster.GroupID `json:"group"`
	Node  string          `json:"node"`  // that has the most of it; empty if no survivor has any
	Index uint64          `json:"index"` // of the last entry that it has applied
}

// Lost reports whether too few of the group's logs were found to keep every acknowledged write.
func (o Outage) Lost() bool { return o.Remedy.Lost() }

// Lost reports whether r is for a group that is lost; see [Outage.Lost].
func (r Remedy) Lost() bool { return r == AcceptLoss || r == Restore || r == Resolve }

// LostGroups lists the groups that are lost, the placement group among them.
func LostGroups(m *cluster.Map, v View) (groups []cluster.GroupID) {
	for _, o := range Outages(m, v) {
		if o.Lost() {
			groups = append(groups, o.Group)
		}
	}
	return groups
}

// SalvageBegun reports whether a salvage has frozen any group at any node that answered.
func (v View) SalvageBegun() bool {
	for _, report := range v.nodes {
		if report.Salvaged {
			return true
		}
	}
	return false
}

// markForSalvage sets NeedsSalvage in all of a cluster's outages, or in none.
func markForSalvage(outages []Outage, v View) {
	placementLost := slices.ContainsFunc(outages, func(o Outage) bool { return o.Group == cluster.PlacementGroup && o.Lost() })
	needed := placementLost || v.SalvageBegun()
	for i := range outages {
		outages[i].NeedsSalvage = needed
	}
}

// PlanSalvage returns the source of each data group that is lost, or says why the cluster must not be salvaged now.
// Every other group then has a leader, and can be sealed.
func PlanSalvage(m *cluster.Map, v View, gone []string) (lost []LostGroup, err error) {
	if err := CheckLoss(m, v, gone); err != nil {
		return nil, err
	}
	outages, needed := Outages(m, v), v.SalvageBegun()
	for _, o := range outages {
		if !o.Lost() {
			return nil, fmt.Errorf("%s has no leader, but need lose nothing. %s Then run this again", GroupName(o.Group), o.Advice(m))
		}
		needed = needed || o.NeedsSalvage || o.Remedy == Restore
		if o.Group != cluster.PlacementGroup {
			lost = append(lost, LostGroup{Group: o.Group, Node: NodeName(m, o.Source), Index: o.Index})
		}
	}
	switch {
	case needed:
		return lost, nil
	case len(outages) == 0:
		return nil, errors.New("every group serves, so there is nothing to salvage; take an ordinary backup")
	}
	return nil, errors.New("the placement group serves, so 'verdict recover --accept-data-loss' can mend the lost groups without ending the cluster")
}
