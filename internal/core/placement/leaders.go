package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const (
	// Under load, a transfer must narrow a gap by this share of a node's mean
	// weight before any is made. Rates wander by far less.
	tolerance = 0.5

	balanceDelay = 3 * time.Second        // how long an imbalance must last
	vacancyDelay = 100 * time.Millisecond // the same, during a fault and after it: see hasVacancy

	// While any node is weak, this share of the groups may move for balance at once, and as many again in each rationPeriod.
	rationShare  = 0.25
	rationPeriod = 20 * time.Second
)

// A Balancer spreads the leaders of the data groups.
//
// A group's weight is half a fixed share and half its share of the work, and
// averages one. Every transfer stalls a group for a moment, so a Balancer acts
// only on a large and lasting imbalance, but then removes all that it can. The
// distance between those two marks is what keeps a steady load free of elections.
// After replicas have moved, any imbalance counts once. Only the favoured [candidates] receive a group.
// It waits while many disks are slow: an election takes four writes in a row.
// And it gives nothing for balance to a node that is overloaded, unless its host is far better, or that would pass its [limit].
//
// Where nodes are weak, the balance may soon be upset again. Transfers for its sake are then rationed.
type Balancer struct {
	meters         []leaderMeter
	limits         limits
	last           time.Duration  // the previous call
	uneven, vacant onset          // of the imbalance, and of one with a vacancy
	receiver       cluster.NodeID // of the best transfer, at the previous call
	started        bool
	spent          float64 // the transfers that count against the ration
	replicasMoved  bool    // since the leaders were last level
}

// Transfers takes the view at time now, on any steady clock, and returns the
// transfers to make.
func (b *Balancer) Transfers(m *cluster.Map, v View, now time.Duration) []Step {
	if !b.started {
		b.meters, b.last, b.started = make([]leaderMeter, len(m.Groups)), now, true
		b.limits = limits{}
	}
	elapsed := now - b.last
	b.last = now
	strained, work := 0, map[cluster.NodeID]float64{}
	for g := range b.meters {
		seen := v.Group(cluster.GroupID(g))
		done, moved := b.meters[g].update(seen, elapsed)
		work[seen.Leader] += float64(done)
		b.replicasMoved = b.replicasMoved || moved
		if seen.Lead.Strained {
			strained++
		}
	}

	ration := max(rationShare*float64(len(m.Groups)), 1)
	b.spent = max(b.spent-ration*elapsed.Seconds()/rationPeriod.Seconds(), 0)
	s := b.weigh(m, v)
	for _, node := range b.limits.update(s, work, now) {
		if step, ok := s.relieve(node); ok {
			return []Step{step}
		}
	}
	rationed := v.anyWeak() || len(s.slowdowns) > 0
	if rationed {
		s.allowed = int(ration - b.spent)
	}
	best, gain := s.bestTransfer()
	uneven := gain > s.slack && 4*strained <= len(b.meters)
	b.replicasMoved = b.replicasMoved && (gain > s.slack || v.Recovering())
	lasted := b.uneven.note(now, uneven) >= balanceDelay
	if best.Node != b.receiver {
		b.receiver, b.vacant = best.Node, 0
	}
	vacancyLasted := b.vacant.note(now, uneven && s.hasVacancy()) >= vacancyDelay
	if !lasted && !vacancyLasted {
		return nil
	}
	b.uneven, b.vacant, b.replicasMoved = 0, 0, false
	steps := s.level()
	if rationed {
		b.spent += float64(s.moved)
	}
	return steps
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
	type inheritance struct{ from, to cluster.NodeID }
	inherited := map[inheritance]float64{}
	successors := make([][]cluster.NodeID, len(m.Groups))
	for _, g := range heaviestFirst(s.weights) {
		l := s.groups[g]
		nodes := l.heirs(v, g, l.leader)
		load := func(n cluster.NodeID) float64 { return s.load(n, inherited[inheritance{l.leader, n}]+s.weights[g]) }
		slices.SortStableFunc(nodes, func(a, b cluster.NodeID) int {
			return cmp.Or(cmp.Compare(l.rank(a), l.rank(b)), s.compareFit(a, b, int(g)), cmp.Compare(load(a), load(b)))
		})
		successors[g] = nodes
		if len(nodes) > 0 {
			inherited[inheritance{l.leader, nodes[0]}] += s.weights[g]
		}
	}
	return successors
}

// A leaderMeter follows the work of one group's leader. The rate outlasts a change of that.
type leaderMeter struct {
	meter
	leader cluster.NodeID
	epoch  uint64 // of the members
}

// update returns the leader's work since the last call, and whether the group's members have changed.
func (t *leaderMeter) update(g *GroupView, elapsed time.Duration) (done uint64, moved bool) {
	if g.Leader != 0 && g.Leader == t.leader {
		done = g.Lead.Work - min(t.work, g.Lead.Work)
		t.advance(g.Lead.Work, elapsed)
	}
	moved = elapsed > 0 && t.epoch != g.Members.Epoch
	t.leader, t.work, t.epoch = g.Leader, g.Lead.Work, g.Members.Epoch
	return done, moved
}

// A scale weighs each node's leaderships.
type scale struct {
	m       *cluster.Map
	v       View
	groups  []leadership
	weights []float64 // by group
	nodes   map[cluster.NodeID]float64
	slack   float64

	rates     []float64                  // of work, by group
	work      map[cluster.NodeID]float64 // their sums, by leader
	limits    limits
	slowdowns slowdowns

	overloaded func(cluster.NodeID) bool

	moved, allowed int // groups, for balance alone
}

// A leadership is one data group on a scale.
type leadership struct {
	candidates
	leader    cluster.NodeID
	receivers []cluster.NodeID // to which it may go
	misplaced bool             // they have a lower rank than its leader
}

// noise is the least gain that is worth a transfer.
const noise = 0.1

func (b *Balancer) weigh(m *cluster.Map, v View) *scale {
	rates := make([]float64, len(b.meters))
	for g, t := range b.meters {
		rates[g] = t.rate
	}
	weights, loaded := weigh(len(rates), measure{rates, idleRate})
	s := &scale{m: m, v: v, weights: weights, nodes: map[cluster.NodeID]float64{}, slack: noise, allowed: len(weights)}
	s.rates, s.work, s.limits = rates, map[cluster.NodeID]float64{}, b.limits
	s.slowdowns, s.overloaded = v.slowdowns(), v.overloaded(rates)
	for g := range weights {
		id := cluster.GroupID(g)
		l := leadership{candidates: v.candidates(m, id), leader: v.Group(id).Leader}
		l.receivers = slices.DeleteFunc(l.favoured(), func(n cluster.NodeID) bool { return l.rank(n) > l.rank(l.leader) })
		l.misplaced = len(l.receivers) > 0 && l.rank(l.receivers[0]) < l.rank(l.leader)
		if !l.misplaced {
			l.receivers = slices.DeleteFunc(l.receivers, func(n cluster.NodeID) bool {
				return s.overloaded(n) && !s.slowdowns.farBetter(n, l.leader)
			})
		}
		s.groups = append(s.groups, l)
		s.nodes[l.leader] += weights[g]
		s.work[l.leader] += rates[g]
	}
	if loaded && !b.replicasMoved {
		s.slack = tolerance * max(1, float64(len(m.Groups))/float64(len(m.Nodes)))
	}
	return s
}

// overloaded returns the test of whether most of a node's work as a leader is in groups whose writes queue.
func (v View) overloaded(rates []float64) func(cluster.NodeID) bool {
	led, queued := map[cluster.NodeID]float64{}, map[cluster.NodeID]float64{}
	for g, rate := range rates {
		seen := v.Group(cluster.GroupID(g))
		led[seen.Leader] += rate
		if seen.Lead.Queued {
			queued[seen.Leader] += rate
		}
	}
	return func(n cluster.NodeID) bool { return 2*queued[n] > led[n] }
}

// hasVacancy reports whether a node leads less than half of its share, as one does that is lost or has just come back.
// One that could lead, and is favoured for no group, has no share. Nor has one with a slowdown.
func (s *scale) hasVacancy() bool {
	able, favoured := map[cluster.NodeID]bool{}, map[cluster.NodeID]bool{}
	for _, l := range s.groups {
		for _, n := range l.nodes {
			able[n], favoured[n] = true, favoured[n] || slices.Contains(l.receivers, n)
		}
	}
	share := float64(len(s.m.Groups)) / float64(len(s.m.Nodes))
	return slices.ContainsFunc(s.m.Nodes, func(n cluster.Node) bool {
		return s.nodes[n.ID] < share/2 && s.slowdowns.of(n.ID) == 1 && (favoured[n.ID] || !able[n.ID])
	})
}

// bestTransfer returns the transfer after which its receiver is furthest below
// where its giver was, and by how much. A lower rank counts as more than all weights together.
func (s *scale) bestTransfer() (best Step, gain float64) {
	for g, l := range s.groups {
		if l.leader == 0 || !s.v.Fit(l.leader) {
			continue
		}
		for _, to := range l.receivers {
			if s.isRationed(l, to) && s.moved >= s.allowed {
				continue
			}
			gap := s.load(l.leader, 0) - s.load(to, s.weights[g])
			if l.misplaced {
				gap += 3 * float64(len(s.groups)) * mostSlowdown
			}
			if gap > gain && s.fits(to, g) {
				best, gain = Step{Group: cluster.GroupID(g), Node: to}, gap
			}
		}
	}
	return best, gain
}

// isRationed reports whether a transfer is for balance alone.
func (s *scale) isRationed(l leadership, to cluster.NodeID) bool {
	return !l.misplaced && !s.slowdowns.farBetter(to, l.leader)
}

func (s *scale) level() (steps []Step) {
	for {
		step, gain := s.bestTransfer()
		if gain <= noise {
			return steps
		}
		l := &s.groups[step.Group]
		s.nodes[l.leader] -= s.weights[step.Group]
		s.nodes[step.Node] += s.weights[step.Group]
		s.work[l.leader] -= s.rates[step.Group]
		s.work[step.Node] += s.rates[step.Group]
		l.receivers = nil
		if s.isRationed(*l, step.Node) {
			s.moved++
		}
		steps = append(steps, step)
	}
}
