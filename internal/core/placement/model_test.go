package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/election"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// A model is a cluster in which steps take effect at once.
type model struct {
	t        *testing.T
	m        *cluster.Map // its members and leaders are the truth
	down     map[cluster.NodeID]bool
	strained bool
	queued   func(cluster.NodeID) bool // nil for none
	work     map[cluster.GroupID]uint64
	sick     cluster.NodeID
	behind   cluster.NodeID // its replica of group 0 is

	bottleneck func(cluster.NodeID) bool    // nil for none
	stolen     func(cluster.NodeID) float64 // likewise
}

// newModel founds a cluster with a node in each of zones, named n1, n2…
func newModel(t *testing.T, zones []string, groups, replicas int) *model {
	t.Helper()
	var nodes []cluster.Node
	for i, zone := range zones {
		nodes = append(nodes, cluster.Node{Name: fmt.Sprint("n", i+1), Zone: zone})
	}
	m, err := Found("c", nodes, groups, replicas)
	if err != nil {
		t.Fatal(err)
	}
	for _, id := range m.GroupIDs() {
		g := m.Group(id)
		first, _ := g.Members.ByID(election.Favourite(id, g.Members))
		g.Leader, g.Term = first.Node, 1
	}
	return &model{t, m, map[cluster.NodeID]bool{}, false, nil, map[cluster.GroupID]uint64{}, 0, 0, nil, nil}
}

func unzoned(nodes int) []string { return make([]string, nodes) }

func (c *model) add(zone string) {
	c.take(Enrol(c.m, cluster.Node{Name: fmt.Sprint("n", c.m.LastNode+1), Zone: zone}))
}

func (c *model) take(m *cluster.Map, err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
	c.m = m
}

func (c *model) healthy(g cluster.GroupID) int {
	return c.m.Group(g).Members.Count(func(x cluster.Member) bool { return !c.down[x.Node] })
}

// elect gives each group a living leader, if it has a majority.
func (c *model) elect() {
	for _, id := range c.m.GroupIDs() {
		g := c.m.Group(id)
		if c.down[g.Leader] || c.healthy(id) < g.Members.Majority() {
			g.Leader = 0
		}
		for x := range g.Members.Voters() {
			if g.Leader == 0 && !c.down[x.Node] && c.healthy(id) >= g.Members.Majority() {
				g.Leader, g.Term = x.Node, g.Term+1
			}
		}
	}
}

func (c *model) reports() (reports []Report) {
	c.elect()
	for _, n := range c.m.Nodes {
		if c.down[n.ID] {
			continue
		}
		report := Report{Node: n.ID, Bottleneck: c.bottleneck != nil && c.bottleneck(n.ID)}
		if c.stolen != nil {
			report.Stolen = c.stolen(n.ID)
		}
		if n.ID == c.sick {
			report.Trouble = "disk is nearly full"
		}
		for _, id := range c.m.GroupIDs() {
			g := c.m.Group(id)
			member, ok := g.Members.On(n.ID)
			if !ok {
				continue
			}
			r := Replica{ID: member.Replica, Group: id, Term: g.Term, Members: g.Members, Applied: g.Members.Epoch, Work: c.work[id], Leading: g.Leader == n.ID, Strained: c.strained}
			r.Queued = c.queued != nil && c.queued(n.ID) && r.Work > 0
			r.Behind = n.ID == c.behind && id == 0
			for _, x := range g.Members.List {
				if r.Leading && !c.down[x.Node] {
					r.Healthy = append(r.Healthy, x.Node)
				}
			}
			report.Replicas = append(report.Replicas, r)
		}
		reports = append(reports, report)
	}
	return reports
}

func (c *model) view() View { return See(c.m, c.reports()) }

// apply takes a step, and fails the test if it is invalid or unsafe.
func (c *model) apply(s Step) {
	c.t.Helper()
	g := c.m.Group(s.Group)
	x, present := g.Members.On(s.Node)
	before, change := c.healthy(s.Group), command.NewChange(s.Op, s.Node)
	switch {
	case s.Op == 0 && present && !x.Learner && !c.down[s.Node]:
		g.Leader, g.Term = s.Node, g.Term+1
		return
	case s.Op == command.AddLearner:
	case s.Op == command.Promote && !c.down[s.Node] && s.Replaces != 0:
		change = command.NewSwap(s.Node, s.Replaces)
	case s.Op == command.Promote && !c.down[s.Node] && g.Members.Size() < c.m.Replicas:
	case g.Members.Joint():
	case s.Op == command.Remove && s.Node != g.Leader && (x.Learner || g.Members.Size() > c.m.Replicas):
	default:
		c.t.Fatalf("%+v is unsafe for %+v", s, g)
	}
	if s.Partner != 0 {
		if change = command.NewPair(s.Op, s.Node, s.Partner); s.Partner == g.Leader || s.Op == command.Remove && g.Members.Size()-2 < c.m.Replicas || s.Op == command.Promote && c.down[s.Partner] {
			c.t.Fatalf("%+v is unsafe for %+v", s, g)
		}
	}
	next, _, valid := machine.Changed(g.Members, change, g.Members.Epoch+1)
	if !valid {
		c.t.Fatalf("%+v does not fit %+v", s, g)
	}
	g.Members = next
	if _, stays := next.On(g.Leader); !stays {
		g.Leader = 0
	}
	if c.healthy(s.Group) < g.Members.Majority() {
		c.t.Fatalf("%+v lost the majority: %d were healthy, and now it is %+v", s, before, g)
	}
}

// round takes one step in each group that has one, and returns how many did.
func (c *model) round() (steps int) {
	c.t.Helper()
	v := c.view()
	for _, g := range c.m.GroupIDs() {
		if s, ok := NextStep(c.m, v, g); ok {
			c.apply(s)
			steps++
		} else if seen := v.Group(g); seen.Members.Joint() && seen.Leader != 0 {
			op, node := machine.EndOfJoint(seen.Members).Change()
			c.apply(Step{Group: g, Op: op, Node: node}) // as its leader does
			steps++
		}
	}
	return steps
}

func (c *model) settle() {
	c.t.Helper()
	for i := 0; c.round() > 0; i++ {
		if i == 100 {
			c.t.Fatal("the steps never end")
		}
	}
	for _, g := range c.m.GroupIDs() {
		if !Settled(c.m.Group(g)) || c.m.Group(g).Members.Size() != c.m.Replicas {
			c.t.Fatalf("%s is stuck at %+v", GroupName(g), c.m.Group(g))
		}
	}
}

// spread returns the gap between the nodes with the most and the fewest of something.
func (c *model) spread(has func(cluster.Group, cluster.NodeID) bool) int {
	var counts []int
	for _, n := range c.m.Nodes {
		counts = append(counts, len(slices.DeleteFunc(slices.Clone(c.m.Groups), func(g cluster.Group) bool { return !has(g, n.ID) })))
	}
	return slices.Max(counts) - slices.Min(counts)
}

func replicaOn(g cluster.Group, n cluster.NodeID) bool { return slices.Contains(g.Intended, n) }
func ledBy(g cluster.Group, n cluster.NodeID) bool     { return g.Leader == n }

// mostInOneZone returns the most replicas that any group has in one zone.
func (c *model) mostInOneZone() (most int) {
	for _, g := range c.m.GroupIDs() {
		zones := map[string]int{}
		for _, id := range c.m.Group(g).Intended {
			n, _ := c.m.Node(id)
			zones[n.Zone]++
			most = max(most, zones[n.Zone])
		}
	}
	return most
}
