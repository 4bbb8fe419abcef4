package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// An InitRequest is the argument of the verb init.
type InitRequest struct {
	Cluster  string   `json:"cluster,omitempty"` // a name for it; by default, the --cluster that all the nodes have
	Nodes    []string `json:"nodes"`             // peer addresses; by default, the node asked
	Groups   int      `json:"groups"`
	Replicas int      `json:"replicas"` // by default that of Layout or 5, or as many as there are nodes

	IfNeeded bool `json:"if_needed,omitempty"` // it is no error if the nodes already form the cluster named Cluster

	Clock int64 `json:"clock,omitempty"` // for a restore: the sender's, in Unix milliseconds

	Settings cluster.Choices `json:"settings,omitempty"`  // these beat the nodes' flags
	BackedUp cluster.Choices `json:"backed_up,omitempty"` // the settings in a backup, which the nodes' flags beat
	Layout   Layout          `json:"layout,omitzero"`     // in a backup

	Succeeds []string `json:"succeeds,omitempty"` // for the restore of a salvaged file; see [cluster.Map]
}

// A Layout is the settings that say where replicas and leaders go. A restore keeps them as far as its nodes allow.
type Layout struct {
	Replicas   int    `json:"replicas,omitempty"`
	LeaderZone string `json:"leader_zone,omitempty"`
}

// A FoundingPlan founds a cluster. It can be handed out any number of times, because
// it is good only for the very folders that were empty when it was made. A
// replica founded a second time would have forgotten its votes and its entries,
// and not know it.
type FoundingPlan struct {
	Map     *cluster.Map      `json:"map"`
	Folders map[string]string `json:"folders"` // by the node's name

	// Restored is zero if the groups start empty. If they come from a backup, it
	// is a time in Unix milliseconds by which the old cluster had stopped.
	Restored int64 `json:"restored,omitempty"`

	// Narrowing is the least of the restored groups; see [kv.State.Narrowing]. It only serves to tell the operator when IDs are taken.
	Narrowing int64 `json:"narrowing,omitempty"`

	// Regrouped is set if the backup had another number of groups. A group's number then
	// says nothing of which old group a position came from, so every group starts above them all.
	Regrouped *Highest `json:"regrouped,omitempty"`
}

// Highest is the furthest that any group of a backup has come, in each respect.
type Highest struct {
	Term, Index uint64
	kv.Issued
}

// IDsExpiredUntil returns when new request IDs are first taken after a restore. It is zero for other foundings.
func (c *FoundingPlan) IDsExpiredUntil() time.Time {
	if c.Restored == 0 {
		return time.Time{}
	}
	fence := kv.Fence(c.Restored) - c.Narrowing
	if old := c.Regrouped; old != nil {
		fence = max(fence, kv.Fence(old.Time), old.Floor)
	}
	return time.UnixMilli(fence).UTC().Add(time.Second).Truncate(time.Second)
}

// Founded is the reply to the verb init.
type Founded struct {
	*cluster.Map
	IDsExpiredUntil time.Time `json:"ids_expired_until,omitzero"` // if it has finished a restore
	Already         bool      `json:"already,omitempty"`          // nothing was needed, and there is no Map
}

type description struct {
	Node    cluster.Node `json:"node"`
	Folder  string       `json:"folder"`
	Cluster string       `json:"cluster"`
	Name    string       `json:"name,omitempty"`   // that was chosen for the cluster
	Wanted  string       `json:"wanted,omitempty"` // its --cluster
	Clock   int64        `json:"clock"`            // Unix milliseconds

	Levels cluster.Levels `json:"levels"`
	Level  cluster.Level  `json:"level,omitempty"` // of its cluster

	Restoring bool `json:"restoring,omitempty"` // see [record.Restoring]

	Flags cluster.Choices `json:"flags,omitempty"` // that it was given for the cluster's settings
}

func (me *identity) describe(context.Context, none) (description, error) {
	r := me.record.Load()
	d := description{Node: me.listing(), Folder: r.Folder, Wanted: me.cfg.Cluster, Clock: time.Now().UnixMilli(), Flags: me.cfg.Settings, Restoring: r.Restoring}
	d.Levels = cluster.OwnLevels()
	if r.Map != nil {
		d.Cluster, d.Name, d.Level = r.Map.Cluster, r.Map.Name, r.current.CurrentLevel()
	}
	return d, nil
}

func (s *server) found(ctx context.Context, c FoundingPlan) (none, error) {
	if c.Map == nil {
		return none{}, errors.New("the charter has no map")
	}
	return none{}, s.admit(admission{Map: c.Map, FoundingPlan: &c})
}

// A founder founds a cluster, empty or from a backup. It reaches every node by calls, this one too.
type founder struct {
	*identity
	calls      *caller
	unfinished sync.Map // the names of the clusters whose founding this node has told an operator to finish
}

// initCluster founds a cluster, or finishes a founding that failed part-way.
func (f *founder) initCluster(ctx context.Context, req InitRequest) (*Founded, error) {
	nodes, err := f.meet(ctx, req.Nodes)
	if err != nil {
		return nil, fmt.Errorf("this run changed nothing: %w", err)
	}
	c, err := f.planFor(ctx, nodes, req)
	if req.IfNeeded && alreadyFounded(nodes, req.Cluster, c) {
		return &Founded{Already: true}, nil
	}
	if err != nil {
		return nil, err
	}
	finish := f.confirmFounding
	if slices.ContainsFunc(nodes, func(d description) bool { return d.Cluster == "" }) {
		finish = f.finishFounding
	}
	m, err := finish(ctx, c, nodes)
	if err != nil {
		return nil, err
	}
	return &Founded{Map: m, IDsExpiredUntil: c.IDsExpiredUntil()}, nil
}

// alreadyFounded reports whether some nodes belong to the cluster of that name, none to
// another, and none is still to be founded under c, which may be nil.
func alreadyFounded(nodes []description, name string, c *FoundingPlan) (founded bool) {
	for _, d := range nodes {
		switch {
		case d.Cluster != "" && d.Name == name:
			founded = true
		case d.Cluster != "", c != nil && c.Folders[d.Node.Name] == d.Folder:
			return false
		}
	}
	return founded
}

// finishFounding answers an init with some empty nodes. If others are members, the cluster may be years old.
func (f *founder) finishFounding(ctx context.Context, c *FoundingPlan, nodes []description) (*cluster.Map, error) {
	m, err := f.handOut(ctx, c, nodes)
	if err != nil && slices.ContainsFunc(nodes, func(d description) bool { return d.Cluster != "" }) {
		return nil, fmt.Errorf("some of the nodes belong to cluster %s. If it has been in use, see 'verdict status', and empty no folder. If not: %w", c.Map.Cluster, err)
	}
	return m, err
}

// confirmFounding answers an init whose nodes are all members under c. A node is a member before it has written
// its replicas, so there may still be something to wait for, and to check. But the cluster may also be years old.
func (f *founder) confirmFounding(ctx context.Context, c *FoundingPlan, nodes []description) (*cluster.Map, error) {
	taken := fmt.Sprintf("%s already belongs to cluster %s, and a cluster is founded only once", nodes[0].Node.Name, c.Map.Cluster)
	_, advised := f.unfinished.Load(c.Map.Cluster)
	m, err := f.handOut(ctx, c, nodes)
	if !advised {
		f.unfinished.Delete(c.Map.Cluster)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s. If it has been in use, see 'verdict status', and empty no folder. If not: %w", taken, err)
	case !advised:
		if until := c.IDsExpiredUntil(); time.Now().Before(until) {
			taken += ". Writes with request IDs get EXPIRED until " + until.Format(time.RFC3339)
		}
		left := "nothing is left to do"
		if c.Restored != 0 {
			left += ", but for 'verdict repair-carts' if its restore was interrupted"
		}
		return nil, fmt.Errorf("%s. That founding is finished, so %s; give '--cluster %s' to every node that has --join", taken, left, m.Cluster)
	}
	return m, nil
}

// foundingCalls is how many nodes are called at a time. With a thousand handshakes under way, each would take too long.
const foundingCalls = 128

func (f *founder) handOut(ctx context.Context, c *FoundingPlan, nodes []description) (*cluster.Map, error) {
	timeout, atOnce := workTimeout, foundingCalls
	if c.Restored != 0 {
		timeout, atOnce = restoreTimeout, len(nodes) // each waits for its own disk
	}
	text, err := Encode(c)
	if err != nil {
		return nil, err
	}
	found := func(d description) (none, error) {
		return call[none](ctx, f.calls, timeout, d.Node.Peer, "found", json.RawMessage(text))
	}

	begun := slices.ContainsFunc(nodes, func(d description) bool { return d.Cluster != "" })

	// Of two inits at once, only one gets past the first node. Emptied nodes come last: they only say whether they have joined.
	nodes = slices.SortedFunc(slices.Values(nodes), func(a, b description) int { return strings.Compare(a.Folder, b.Folder) })
	founders := slices.DeleteFunc(slices.Clone(nodes), func(d description) bool { return c.Folders[d.Node.Name] != d.Folder })
	emptied := slices.DeleteFunc(nodes, func(d description) bool { return c.Folders[d.Node.Name] == d.Folder })
	for i, stage := range [][]description{founders[:min(1, len(founders))], founders, emptied} {
		_, errs := eachOf(atOnce, stage, found)
		if err := cmp.Or(errs...); err != nil && i == 0 && c.Restored != 0 && !begun {
			return nil, fmt.Errorf("%s may not have written the backup, so empty its folder, start it, and run restore again: %w", stage[0].Node.Name, err)
		} else if err != nil {
			f.unfinished.Store(c.Map.Cluster, none{})
			return nil, fmt.Errorf("the founding is not finished, so run init again with the same nodes, and with --addr %s: %w", f.listing().Addr, err)
		}
	}
	if c.Restored != 0 {
		if err := f.checkRestored(ctx, c.Map, slices.Concat(founders, emptied)); err != nil {
			return nil, err
		}
		awaitFence(ctx, max(c.Map.Settings.ElectionTimeout, f.electionTimeout()))
	}
	f.unfinished.Delete(c.Map.Cluster)
	return c.Map, nil
}

// meet asks every listed node who it is.
func (f *founder) meet(ctx context.Context, addrs []string) ([]description, error) {
	if len(addrs) == 0 {
		addrs = []string{f.listing().Peer}
	} else if len(addrs) > placement.MaxNodes {
		return nil, fmt.Errorf("a cluster has at most %d nodes", placement.MaxNodes)
	}
	nodes, errs := eachOf(foundingCalls, addrs, func(addr string) (description, error) {
		if err := checkDialable("--nodes", addr); err != nil {
			return description{}, err
		}
		d, err := call[description](ctx, f.calls, 5*askTimeout, addr, "describe", nil)
		if err != nil {
			return d, fmt.Errorf("--nodes must list the --peer addresses of running nodes: %w", err)
		} else if d.Node.Peer == addr {
			return d, nil
		}
		if again, _ := call[description](ctx, f.calls, 5*askTimeout, d.Node.Peer, "describe", nil); again.Folder != d.Folder {
			return d, fmt.Errorf("%s is not at %s, where it tells others to find it; correct its --advertise-peer", d.Node.Name, d.Node.Peer)
		}
		return d, nil
	})
	if err := cmp.Or(errs...); err != nil {
		if i := slices.IndexFunc(nodes, func(d description) bool { return d.Cluster != "" }); i >= 0 {
			err = fmt.Errorf("%s already belongs to cluster %s, so empty no folder; %w", nodes[i].Node.Name, nodes[i].Cluster, err)
		}
		return nil, err
	}
	seen := map[string]string{}
	for i, d := range nodes {
		if other, ok := seen[d.Folder]; ok {
			return nil, fmt.Errorf("%s and %s are the same node, or copies of one data folder", other, addrs[i])
		}
		seen[d.Folder] = addrs[i]
	}
	return nodes, nil
}

// planFor makes a founding plan if all nodes are empty, and else finds the one
// under which some of them were founded.
func (f *founder) planFor(ctx context.Context, nodes []description, req InitRequest) (*FoundingPlan, error) {
	members := slices.DeleteFunc(slices.Clone(nodes), func(d description) bool { return d.Cluster == "" })
	if len(members) == 0 {
		if i := slices.IndexFunc(nodes, func(d description) bool { return d.Restoring }); i >= 0 {
			return nil, fmt.Errorf("a restore onto %s has failed, and no node has the backup: run restore again, or empty the nodes' folders if you want an empty cluster", nodes[i].Node.Name)
		}
		return f.newPlan(ctx, nodes, req)
	}
	first := members[0]
	errTaken := fmt.Errorf("%s already belongs to cluster %s, and a cluster is founded only once; to add or bring back a node, start it with --join and --cluster", first.Node.Name, first.Cluster)
	c, err := call[*FoundingPlan](ctx, f.calls, 5*askTimeout, first.Node.Peer, "charter", nil)
	if err != nil {
		return nil, err
	}
	for _, d := range nodes {
		if c == nil || c.Folders[d.Node.Name] == "" || d.Cluster != "" && d.Cluster != first.Cluster {
			return nil, errTaken
		}
	}
	if len(members) == len(nodes) && len(nodes) != len(c.Folders) {
		return nil, errTaken
	}
	return c, nil
}

func (me *identity) givePlan(context.Context, none) (*FoundingPlan, error) {
	return me.record.Load().FoundingPlan, nil
}

// newPlan is newFoundingPlan, unless the links are too slow for that plan.
func (f *founder) newPlan(ctx context.Context, nodes []description, req InitRequest) (*FoundingPlan, error) {
	c, err := newFoundingPlan(nodes, req)
	if err == nil {
		err = f.checkRoundTrips(ctx, c.Map)
	}
	return c, err
}

func newFoundingPlan(nodes []description, req InitRequest) (c *FoundingPlan, err error) {
	if err := checkFounders(nodes); err != nil {
		return nil, err
	}
	c = &FoundingPlan{Folders: map[string]string{}}
	var listings []cluster.Node
	for _, d := range nodes {
		listings = append(listings, d.Node)
		c.Folders[d.Node.Name] = d.Folder
	}
	name, err := chosenName(nodes, req)
	if err != nil {
		return nil, err
	}
	c.Map, err = placement.Found(strings.ToLower(rand.Text()[:12]), listings, req.Groups, cmp.Or(req.Replicas, min(cmp.Or(req.Layout.Replicas, 5), len(nodes))))
	if err == nil {
		if slices.ContainsFunc(listings, func(n cluster.Node) bool { return n.Zone == req.Layout.LeaderZone }) {
			c.Map.LeaderZone = req.Layout.LeaderZone
		}
		c.Map.Name = name
		c.Map.Settings, err = foundingSettings(nodes, req)
	}
	return c, err
}

// randomName matches the names that newFoundingPlan makes. No cluster may choose one, so each names one cluster for good.
var randomName = regexp.MustCompile(`^[a-z2-7]{12}$`)

// chosenName returns the name that a new cluster answers to beside its random one, if any.
func chosenName(nodes []description, req InitRequest) (string, error) {
	switch name := req.Cluster; {
	case name == "":
	case !validName.MatchString(name):
		return "", fmt.Errorf("--cluster %q: %s", name, nameRule)
	case randomName.MatchString(name):
		return "", fmt.Errorf("--cluster %q could be another cluster's random name; add a dash, or use another length than 12", name)
	default:
		return name, nil
	}
	wanted := nodes[0].Wanted
	if randomName.MatchString(wanted) || slices.ContainsFunc(nodes, func(d description) bool { return d.Wanted != wanted }) {
		return "", nil
	}
	return wanted, nil
}
