package server

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
)

// Status is the reply to the verb status: the cluster as its nodes describe it
// now, whether or not the placement group is up.
type Status struct {
	Cluster   string        `json:"cluster"`
	Name      string        `json:"name,omitempty"` // if one was chosen
	Version   uint64        `json:"version"`
	Level     cluster.Level `json:"level"`
	Succeeds  []string      `json:"succeeds,omitempty"` // see [cluster.Map]
	Salvaged  bool          `json:"salvaged,omitempty"` // a salvage of this cluster has begun
	Paused    bool          `json:"paused"`
	Nodes     []NodeStatus  `json:"nodes"`
	Groups    []GroupStatus `json:"groups"`
	Placement GroupStatus   `json:"placement"`
	Outages   []Outage      `json:"outages,omitempty"` // of the groups that have no leader

	Majorities []placement.ZoneMajority `json:"zone_majorities,omitempty"`
	Replicas   int                      `json:"replicas,omitempty"` // that each group should have
	LeaderZone string                   `json:"leader_zone,omitempty"`

	Settings cluster.Settings `json:"settings,omitzero"`

	ArchiveAge time.Duration `json:"archive_age_ns,omitempty"` // of the last stored cut, if the node that was asked has heard of one
}

// A NodeStatus describes a node. It counts data groups only.
type NodeStatus struct {
	cluster.Node
	Up       bool   `json:"up"`
	Trouble  string `json:"trouble,omitempty"` // with its disk
	Replicas int    `json:"replicas"`
	Leaders  int    `json:"leaders"`

	Stopped map[cluster.GroupID]string `json:"stopped_replicas,omitempty"` // why, by group

	Room room.Report `json:"room,omitzero"`

	Release cluster.Release `json:"release,omitzero"` // if it is up

	Suspected bool `json:"suspected,omitempty"` // most of its neighbours find it silent or slow
	Avoided   bool `json:"avoided,omitempty"`   // it is suspected, or was lately, and gets no leaderships

	WeakFor time.Duration `json:"weak_for_ns,omitempty"` // it has been slow, so others are favoured as leaders for so much longer

	Unreachable bool   `json:"unreachable,omitempty"` // it is not up, but is heard from
	Unresolved  bool   `json:"unresolved,omitempty"`  // the look-up of its name fails, so it may be up
	Failure     string `json:"failure,omitempty"`     // of the call to it, if it is not up

	Unnamed  bool `json:"lacks_cluster_flag,omitempty"` // its --cluster is missing or wrong, so it would not join again on an empty folder
	Unmarked bool `json:"lacks_sync_mark,omitempty"`    // so a restart of its process counts as one of its machine
	Volatile bool `json:"data_in_memory,omitempty"`
	Blind    bool `json:"sees_no_cuts,omitempty"` // its kernel hides the times of TCP connections
}

// A GroupStatus describes a group, naming nodes by name.
type GroupStatus struct {
	ID       cluster.GroupID `json:"id"`
	Term     uint64          `json:"term"`
	Leader   string          `json:"leader"` // empty unless it answered and has a healthy majority
	Voters   []string        `json:"voters"`
	Learners []string        `json:"learners"`
	Intended []string        `json:"intended"`
	Lagging  []string        `json:"lagging"` // members that the leader finds down, rejoining or behind, or that withhold a guess
	Down     []string        `json:"down"`    // members whose nodes did not answer
	Epoch    uint64          `json:"epoch"`   // the index of the last membership change
	Keys     int64           `json:"keys"`

	NoRoom []string `json:"no_room,omitempty"` // nodes that lack the memory or disk to get a replica, or to catch up

	Retention time.Duration `json:"retention_ns"` // in force; 0 if there is no leader to say
}

// An inspector answers the operators' verbs that change nothing.
type inspector struct {
	*identity
	calls      *caller
	surveys    *surveyor
	archiveAge func() time.Duration

	overview overviewCache
	pendings shared[Pending]
	tops     shared[Top]
}

func (in *inspector) status(ctx context.Context, _ none) (Status, error) {
	found := in.surveys.patientSurvey(ctx)
	status := statusOf(in.cached(), found)
	status.ArchiveAge = in.archiveAge()
	return status, nil
}

func statusOf(m *cluster.Map, found findings) Status {
	v := found.view(m)
	status := Status{Cluster: m.Cluster, Name: m.Name, Version: m.Version, Paused: m.Paused, LeaderZone: m.LeaderZone, Placement: groupStatus(m, v, cluster.PlacementGroup)}
	status.Settings, status.Succeeds, status.Salvaged = m.Settings, m.Succeeds, v.SalvageBegun()
	status.Level, status.Replicas = m.CurrentLevel(), m.Replicas
	status.Outages = describeOutages(m, placement.Outages(m, v))
	status.Majorities = placement.ZoneMajorities(m, v)
	replicas, leaders := map[cluster.NodeID]int{}, map[cluster.NodeID]int{}
	for g := range cluster.GroupID(len(m.Groups)) {
		status.Groups = append(status.Groups, groupStatus(m, v, g))
		status.Groups[g].NoRoom = namesOf(m, placement.LackingRoom(m, v, g))
		leaders[v.Group(g).Leader]++
		for _, x := range v.Group(g).Members.List {
			replicas[x.Node]++
		}
	}
	for _, n := range m.Nodes {
		report, up := v.Report(n.ID)
		for _, r := range report.Replicas {
			if r.NoRoom && int(r.Group) < len(status.Groups) {
				status.Groups[r.Group].NoRoom = append(status.Groups[r.Group].NoRoom, n.Name)
			}
		}
		node := NodeStatus{
			Node: n, Up: up, Trouble: report.Trouble, Replicas: replicas[n.ID], Leaders: leaders[n.ID], Room: report.Room,
			Suspected: v.Suspected(n.ID), Avoided: v.Avoided(n.ID), Unreachable: v.Unreachable(n.ID), Unnamed: report.Unnamed,
			Unmarked: report.Unmarked, Volatile: report.Volatile, Blind: report.Blind, Stopped: report.Stopped,
			WeakFor: v.WeakFor(n.ID),
		}
		if up {
			node.Release = report.Release
		}
		if err := found.failures[n.ID]; err != nil {
			node.Failure = err.Error()
			_, node.Unresolved = errors.AsType[*net.DNSError](err)
		}
		status.Nodes = append(status.Nodes, node)
	}
	return status
}

func groupStatus(m *cluster.Map, v placement.View, g cluster.GroupID) GroupStatus {
	seen := v.Group(g)
	members := func(match func(cluster.Member) bool) []string {
		var ids []cluster.NodeID
		for _, x := range seen.Members.List {
			if match(x) {
				ids = append(ids, x.Node)
			}
		}
		slices.Sort(ids)
		return namesOf(m, ids)
	}
	lags := func(x cluster.Member) bool { return seen.Leader != 0 && !seen.Healthy(x.Node) || v.Guessed(g, x.Node) }
	return GroupStatus{
		ID: g, Term: seen.Term, Leader: placement.NodeName(m, seen.Leader), Epoch: seen.Members.Epoch, Keys: seen.Lead.Keys,
		Voters:   members(func(x cluster.Member) bool { return !x.Learner }),
		Learners: members(func(x cluster.Member) bool { return x.Learner }),
		Lagging:  members(lags),
		Down:     members(func(x cluster.Member) bool { _, up := v.Report(x.Node); return !up }),
		Intended: namesOf(m, m.Group(g).Intended),

		Retention: seen.Lead.Retention,
	}
}

// maxPending is how many proposals a node lists.
const maxPending = 50_000

// Pending is the reply to the verb pending.
type Pending struct {
	Proposals []Proposal `json:"proposals"`        // oldest first
	Total     int        `json:"total"`            // more than are listed, if there are very many
	Silent    []string   `json:"silent,omitempty"` // nodes that did not answer
}

// A Proposal is a write that has no outcome yet.
type Proposal struct {
	Node  string          `json:"node"` // that holds it
	Group cluster.GroupID `json:"group"`
	ID    outcome.ID      `json:"id"`
	Term  uint64          `json:"term"`
	Index uint64          `json:"index"` // 0 if its position has not been heard
	AgeMS int64           `json:"age_ms"`
}

func (in *inspector) pending(ctx context.Context, _ none) (Pending, error) {
	return in.pendings.ask(ctx, len(in.cached().Nodes), in.gatherPending), nil
}

func (in *inspector) gatherPending(ctx context.Context) Pending {
	nodes := in.cached().Nodes
	lists, errs := each(nodes, func(n cluster.Node) (Pending, error) {
		return callNode[Pending](ctx, in.calls, askTimeout, n, "pending", nil)
	})
	all := Pending{Proposals: []Proposal{}}
	for i, list := range lists {
		if errs[i] != nil {
			all.Silent = append(all.Silent, nodes[i].Name)
		}
		all.Proposals, all.Total = append(all.Proposals, list.Proposals...), all.Total+list.Total
	}
	all.keepOldest()
	return all
}

func (rp *reporter) ownPending(context.Context, none) (own Pending, _ error) {
	for _, p := range rp.node.Pending() {
		own.Proposals = append(own.Proposals, Proposal{rp.cfg.Name, p.Group, p.ID, p.Term, p.Index, p.Age.Milliseconds()})
	}
	own.Total = len(own.Proposals)
	own.keepOldest()
	return own, nil
}

func (p *Pending) keepOldest() {
	slices.SortStableFunc(p.Proposals, func(a, b Proposal) int { return int(b.AgeMS - a.AgeMS) })
	p.Proposals = p.Proposals[:min(len(p.Proposals), maxPending)]
}
