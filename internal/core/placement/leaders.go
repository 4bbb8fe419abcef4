package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const (
	// Below this much work a second in the whole cluster, only numbers count.
	idleRate = 2000

	// Under load, a transfer must narrow a gap by this share of a node's mean
	// weight before any is made. Rates wander by far less.
	tolerance = 0.5

	patience        = 3 * time.Second        // how long an imbalance must last
	vacancyPatience = 100 * time.Millisecond // the same, during a fault and after it: see hasVacancy
	smoothing       = 5 * time.Second        // the time constant of a group's rate
)

// A Balancer spreads the leaders of the data groups.
//
// A group's weight is half a fixed share and half its share of the work, and
// averages one. Every transfer stalls a group for a moment, so a Balancer acts
// only on a large and lasting imbalance, but then removes all that it can. The
// distance between those two marks is what keeps a steady load free of elections.
// It waits while many disks are slow: an election takes four writes in a row.
type Balancer struct {
	meters         []meter
	last           time.Duration  // the previous call
	uneven, vacant onset          // of the imbalance, and of one with a vacancy
	receiver       cluster.NodeID // of the best transfer, at the previous call
	started        bool
}

// A meter follows one group's rate of work.
type meter struct {
	leader cluster.NodeID
	work   uint64
	rate   float64
}

// Transfers takes the view at time now, on any steady clock, and returns the
// transfers to make.
func (b *Balancer) Transfers(m *cluster.Map, v View, now time.Duration) []Step {
	if !b.started {
		b.meters, b.last, b.started = make([]meter, len(m.Groups)), now, true
	}
	elapsed := now - b.last
	b.last = now
	strained := 0
	for g := range b.meters {
		seen := v.Group(cluster.GroupID(g))
		if b.meters[g].update(seen, elapsed); seen.Lead.Strained {
			strained++
		}
	}

	s := b.weigh(m, v)
	best, gain := s.bestTransfer()
	uneven := gain > s.slack && 4*strained <= len(b.meters)
	lasted := b.uneven.note(now, uneven) >= patience
	if best.Node != b.receiver {
		b.receiver, b.vacant = best.Node, 0
	}
	vacancyLasted := b.vacant.note(now, uneven && s.hasVacancy()) >= vacancyPatience
	if !lasted && !vacancyLasted {
		return nil
	}
	b.uneven, b.vacant = 0, 0
	return s.level()
}

// Waiting reports whether transfers are about to be made because of a vacancy.
func (b *Balancer) Waiting() bool { return b.vacant != 0 }

// An onset is the time at which a condition began to hold, or 0 if it does not.
type onset time.Duration

// note returns for how long the condition has held.
func (o *onset) note(now time.Duration, holds bool) time.Duration {
	if !holds {
		*o = 0
		return 0
	}
	*o = cmp.Or(*o, onset(now))
	return now - time.Duration(*o)
}

// Successors returns, for each data group, the nodes that should take over if its leader's
// node is lost, the best first. That node's groups are dealt out from the heaviest,
// each to the node that has the least by then. Call Transfers first.
func (b *Balancer) Successors(m *cluster.Map, v View) [][]cluster.NodeID {
	if len(b.meters) != len(m.Groups) {
		return nil
	}
	s := b.weigh(m, v)
	heaviestFirst := slices.DeleteFunc(m.GroupIDs(), func(g cluster.GroupID) bool { return int(g) >= len(m.Groups) })
	slices.SortStableFunc(heaviestFirst, func(a, b cluster.GroupID) int { return cmp.Compare(s.weights[b], s.weights[a]) })

	type inheritance struct{ from, to cluster.NodeID }
	inherited := map[inheritance]float64{}
	successors := make([][]cluster.NodeID, len(m.Groups))
	for _, g := range heaviestFirst {
		seen := v.Group(g)
		nodes := slices.DeleteFunc(slices.Clone(m.Group(g).Intended), func(n cluster.NodeID) bool {
			return n == seen.Leader || !seen.couldLead(v, n)
		})
		load := func(n cluster.NodeID) float64 { return s.nodes[n] + inherited[inheritance{seen.Leader, n}] }
		slices.SortStableFunc(nodes, func(a, b cluster.NodeID) int { return cmp.Compare(load(a), load(b)) })
		successors[g] = nodes
		if len(nodes) > 0 {
			inherited[inheritance{seen.Leader, nodes[0]}] += s.weights[g]
		}
	}
	return successors
}

func (t *meter) update(g *GroupView, elapsed time.Duration) {
	if g.Leader != 0 && g.Leader == t.leader && g.Lead.Work >= t.work && elapsed > 0 {
		rate := float64(g.Lead.Work-t.work) / elapsed.Seconds()
		t.rate += (rate - t.rate) * (1 - math.Exp(-elapsed.Seconds()/smoothing.Seconds()))
	}
	t.leader, t.work = g.Leader, g.Lead.Work
}

// A scale weighs each node's leaderships.
type scale struct {
	m       *cluster.Map
	v       View
	weights []float64 // by group
	moved   []bool    // by group
	nodes   map[cluster.NodeID]float64
	slack   float64
}

// noise is the least gain that is worth a transfer.
const noise = 0.1

func (b *Balancer) weigh(m *cluster.Map, v View) *scale {
	s := &scale{m: m, v: v, moved: make([]bool, len(m.Groups)), nodes: map[cluster.NodeID]float64{}, slack: noise}
	groups, total := float64(len(m.Groups)), 0.0
	for _, t := range b.meters {
		total += t.rate
	}
	for _, t := range b.meters {
		weight := 1.0
		if total >= idleRate {
			weight = (1 + groups*t.rate/total) / 2
		}
		s.weights = append(s.weights, weight)
		s.nodes[t.leader] += weight
	}
	if total >= idleRate {
		s.slack = tolerance * max(1, groups/float64(len(m.Nodes)))
	}
	return s
}

// hasVacancy reports whether a node leads less than half of its share, as one does that is lost or has just come back.
func (s *scale) hasVacancy() bool {
	share := float64(len(s.m.Groups)) / float64(len(s.m.Nodes))
	return slices.ContainsFunc(s.m.Nodes, func(n cluster.Node) bool { return s.nodes[n.ID] < share/2 })
}

// bestTransfer returns the transfer after which its receiver is furthest below
// where its giver was, and by how much.
func (s *scale) bestTransfer() (best Step, gain float64) {
	for i, weight := range s.weights {
		g := cluster.GroupID(i)
		seen := s.v.Group(g)
		if s.moved[g] || seen.Leader == 0 || !s.v.Fit(seen.Leader) {
			continue
		}
		for _, to := range s.m.Group(g).Intended {
			if gap := s.nodes[seen.Leader] - s.nodes[to] - weight; gap > gain && seen.couldLead(s.v, to) {
				best, gain = Step{Group: g, Node: to}, gap
			}
		}
	}
	return best, gain
}

func (s *scale) level() (steps []Step) {
	for {
		step, gain := s.bestTransfer()
		if gain <= noise {
			return steps
		}
		s.nodes[s.v.Group(step.Group).Leader] -= s.weights[step.Group]
		s.nodes[step.Node] += s.weights[step.Group]
		s.moved[step.Group] = true
		steps = append(steps, step)
	}
}
