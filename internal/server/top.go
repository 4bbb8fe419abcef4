package server

import (
	"cmp"
	"context"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server/traffic"
)

// Top is the reply to the verb top: what clients have asked for in each of the last two seconds. Each list has the busiest first.
type Top struct {
	Total   traffic.Count    `json:"total"`
	Tags    []traffic.Tag    `json:"tags"`
	Groups  []BusyGroup      `json:"groups"`
	Nodes   []BusyNode       `json:"nodes"`
	Clients []traffic.Client `json:"clients"`
	Crowds  []traffic.Crowd  `json:"crowds,omitempty"`
	Silent  []string         `json:"silent,omitempty"` // nodes that did not answer, or run a release that takes no samples
}

// A BusyGroup is a group's traffic, at whichever nodes it arrived.
type BusyGroup struct {
	traffic.Group
	Leader string `json:"leader"`
	Work   uint64 `json:"work"` // of its leader in a second, by which placement weighs it
}

// A BusyNode is the traffic that has arrived at a node.
type BusyNode struct {
	Name string `json:"node"`
	traffic.Count
	Leaders int    `json:"leaders"`
	Work    uint64 `json:"work"` // of the groups that it leads
}

func (in *inspector) top(ctx context.Context, _ none) (Top, error) {
	m := in.cached()
	return in.tops.ask(ctx, len(m.Nodes), func(ctx context.Context) Top { return in.lookAround(ctx, m).Top }), nil
}

func topOf(m *cluster.Map, v placement.View, summaries map[cluster.NodeID]*traffic.Summary) Top {
	top := Top{Groups: []BusyGroup{}}
	leaders, work := map[cluster.NodeID]int{}, map[cluster.NodeID]uint64{}
	for g := range cluster.GroupID(len(m.Groups)) {
		seen := v.Group(g)
		leaders[seen.Leader]++
		work[seen.Leader] += seen.Lead.Rate
	}
	var answers []traffic.Summary
	for _, n := range m.Nodes {
		if own := summaries[n.ID]; own != nil {
			answers = append(answers, *own)
			top.Nodes = append(top.Nodes, BusyNode{n.Name, own.Total, leaders[n.ID], work[n.ID]})
		} else {
			top.Silent = append(top.Silent, n.Name)
		}
	}
	slices.SortStableFunc(top.Nodes, func(a, b BusyNode) int { return cmp.Compare(b.Sum(), a.Sum()) })
	all := traffic.Merge(answers...)
	top.Total, top.Tags, top.Clients, top.Crowds = all.Total, all.Tags, all.Clients, all.Crowds()
	for _, g := range all.Groups[:min(len(all.Groups), traffic.Listed)] {
		if placement.CheckGroup(m, g.ID) == nil {
			seen := v.Group(g.ID)
			top.Groups = append(top.Groups, BusyGroup{g, placement.NodeName(m, seen.Leader), seen.Lead.Rate})
		}
	}
	return top
}
