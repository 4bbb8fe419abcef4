package placement

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Claim says that a node may have begun to recover a group from its own replica, accepting loss.
//
// Two such recoveries would begin two histories, and the later would void the writes of
// the earlier. So the source first leaves a claim with each other node that the plan found
// a replica on. A node that holds a claim takes no other, and is no source itself, until a
// plan has found that claim abandoned. That holds while the source is silent, or restarts.
type Claim struct {
	Group  cluster.GroupID `json:"group"`
	Source cluster.NodeID  `json:"source"` // zero if the node has lost its record of that
	Nonce  uint64          `json:"nonce"`  // names one attempt

	// Term is the latest that the plan saw. The claim ends at a replica that gets an entry
	// of a later term, since the group has then had a leader again.
	Term uint64 `json:"term"`

	LatestTime int64 `json:"latest_time,omitempty"` // the latest group time that the plan saw
}

// A Spare is a survivor's copy of a group, kept from before it took a claim. It is
// no member, and counts for nothing but as the source of a recovery that accepts loss.
type Spare struct {
	Group cluster.GroupID `json:"group"`
	Term  uint64          `json:"term"`
	Index uint64          `json:"index"`
}

func (v View) addRecoveries(report Report) {
	for _, id := range report.Recovering {
		if g := v.groups[id]; g != nil {
			g.recovering = report.Node
		}
	}
	for _, id := range report.Unloaded {
		if g := v.groups[id]; g != nil {
			g.unloaded = report.Node
		}
	}
	for _, id := range report.SetAside {
		if g := v.groups[id]; g != nil {
			g.setAside = append(g.setAside, report.Node)
		}
	}
	for _, c := range report.Claims {
		if g := v.groups[c.Group]; g != nil && !slices.Contains(g.claims, c) {
			g.claims, g.latestTime = append(g.claims, c), max(g.latestTime, c.LatestTime)
		}
	}
	for _, spare := range report.Spares {
		if g := v.groups[spare.Group]; g != nil {
			g.add(report.Node, Replica{Term: spare.Term, Applied: spare.Index})
		}
	}
}

// blankNodes returns the nodes that have answered with a blank replica of g, or with none though they are members.
// Their logs may be intact, and only set aside or not mounted.
func (v View) blankNodes(g cluster.GroupID) []cluster.NodeID {
	seen := v.Group(g)
	nodes := slices.Concat(seen.setAside, seen.blank)
	for _, member := range seen.Members.List {
		if report, up := v.Report(member.Node); up && report.replica(g).ID == 0 {
			nodes = append(nodes, member.Node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// Abandon takes an operator's word that node is stopped for good, so that its claims bar nothing.
func (v View) Abandon(node cluster.NodeID) {
	for _, g := range v.groups {
		g.abandoned = append(g.abandoned, node)
	}
}

// weighClaims changes o's remedy if a recovery is under way, or may be, or has failed.
func (o *Outage) weighClaims(m *cluster.Map, v View) {
	seen := v.Group(o.Group)
	if seen.recovering != 0 {
		o.Remedy, o.Claimant = Recovering, seen.recovering
		return
	}
	// Its replica was the best, and no report shows how far it had got.
	if seen.unloaded != 0 && !o.Electing() {
		o.Remedy, o.Claimant = Restart, seen.unloaded
		return
	}
	for _, c := range seen.claims {
		silent := v.silentSources(m, c)
		if len(silent) == 0 {
			o.Abandoned = append(o.Abandoned, c.Nonce)
		} else if !o.Electing() {
			o.Remedy, o.Claimant = Claimed, silent[0]
			if c.Source == 0 {
				o.Suspects = silent
			}
		}
	}
}

// silentSources returns the nodes that may be the source of c, and have neither answered nor been abandoned.
func (v View) silentSources(m *cluster.Map, c Claim) (nodes []cluster.NodeID) {
	for _, n := range m.Nodes {
		_, answered := v.Report(n.ID)
		if (c.Source == n.ID || c.Source == 0) && !answered && !slices.Contains(v.Group(c.Group).abandoned, n.ID) {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}
