package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file moves a hot group off a leader whose clients cannot get their requests through, or whose writes queue on a poor host.
//
// The load follows the leadership, and nothing shows what another node can carry until it has tried. So what a
// node served as a bottleneck is remembered as its limit, and a group moves only to a node whose limit is unknown
// or clearly higher. One that no node can carry tries each at most once in limitMemory, and stays with the best.

const (
	limitMemory = 5 * time.Minute
	limitMargin = 1.25
	hotShare    = 0.25 // of its leader's work

	heavyWeight   = 2    // three times the work of an average group
	starvedMargin = 0.25 // a host that takes a fifth of the time
)

// A limit is the most work that a node can do as a leader.
type limit struct {
	rate  float64       // a second
	until time.Duration // it is remembered so long

	// While the node is a bottleneck:
	since onset
	work  float64
}

// limits has an entry for each node that is a bottleneck, or has lately been one.
type limits map[cluster.NodeID]limit

// of is infinite for a node that has not shown its limit.
func (ls limits) of(node cluster.NodeID) float64 {
	if l := ls[node]; l.until != 0 {
		return l.rate
	}
	return math.Inf(1)
}

// update takes each node's work as a leader since the last call. It returns the nodes that have been bottlenecks for long enough to show their limits.
func (ls limits) update(s *scale, work map[cluster.NodeID]float64, now time.Duration) (shown []cluster.NodeID) {
	everywhere := s.v.mostlyBottlenecks()
	for _, n := range s.m.Nodes {
		l := ls[n.ID]
		if now >= l.until {
			l.until = 0
		}
		lasted := l.since.note(now, s.v.nodes[n.ID].Bottleneck && !everywhere || s.holdsBack(n.ID))
		l.work += work[n.ID]
		if lasted == 0 {
			l.work = 0
		}
		if lasted >= balanceDelay {
			l = limit{rate: l.work / lasted.Seconds(), until: now + limitMemory}
			shown = append(shown, n.ID)
		}
		ls[n.ID] = l
		if l == (limit{}) {
			delete(ls, n.ID)
		}
	}
	return shown
}

// mostlyBottlenecks reports whether the trouble is the clients' own, or the whole network's.
func (v View) mostlyBottlenecks() bool {
	bottlenecks := 0
	for _, r := range v.nodes {
		if r.Bottleneck {
			bottlenecks++
		}
	}
	return 2*bottlenecks > len(v.nodes)
}

// hotGroup returns the busiest group that a node leads, if that is much of its work.
func (s *scale) hotGroup(node cluster.NodeID) (_ cluster.GroupID, ok bool) {
	byRate := heaviestFirst(s.rates)
	i := slices.IndexFunc(byRate, func(g cluster.GroupID) bool { return s.groups[g].leader == node })
	if i < 0 || s.rates[byRate[i]] < max(hotShare*s.work[node], 1) {
		return 0, false
	}
	return byRate[i], true
}

// holdsBack reports whether a node is the bottleneck of its hot group, whatever its clients say.
func (s *scale) holdsBack(node cluster.NodeID) bool {
	if !s.overloaded(node) {
		return false
	}
	g, ok := s.hotGroup(node)
	return ok && s.weights[g] >= heavyWeight && len(s.betterHosts(g)) > 0
}

// betterHosts returns the nodes that could lead g, whose own writes do not queue, and whose hosts leave them clearly more
// than its leader's does. Writes that wait for slow followers would queue at those nodes too.
func (s *scale) betterHosts(g cluster.GroupID) []cluster.NodeID {
	l := s.groups[g]
	return slices.DeleteFunc(slices.Clone(l.nodes), func(n cluster.NodeID) bool {
		return s.overloaded(n) || s.v.nodes[n].capacity() < limitMargin*s.v.nodes[l.leader].capacity()
	})
}

// relieve returns the transfer of a node's hot group to a better leader, if there are both.
func (s *scale) relieve(node cluster.NodeID) (_ Step, ok bool) {
	g, ok := s.hotGroup(node)
	if !ok {
		return Step{}, false
	}
	l := s.groups[g]
	nodes := slices.Clone(l.nodes)
	if s.holdsBack(node) {
		nodes = s.betterHosts(g)
	}
	better := slices.DeleteFunc(nodes, func(n cluster.NodeID) bool {
		return s.v.nodes[n].Bottleneck || l.rank(n) > l.rank(node) || s.limits.of(n) < limitMargin*s.limits.of(node) ||
			s.slowdowns.of(n) > s.slowdowns.of(node)
	})
	if len(better) == 0 {
		return Step{}, false
	}
	best := slices.MinFunc(better, func(a, b cluster.NodeID) int {
		return cmp.Or(cmp.Compare(s.limits.of(b), s.limits.of(a)), s.compareFit(a, b, int(g)), cmp.Compare(s.v.WeakFor(a), s.v.WeakFor(b)),
			cmp.Compare(s.v.nodes[b].capacity(), s.v.nodes[a].capacity()), cmp.Compare(s.nodes[a], s.nodes[b]))
	})
	return Step{Group: g, Node: best}, true
}

// fits reports whether a node would stay clear of its limit with a further group. A heavy
// one is also not for a node whose host withholds far more time than its leader's does.
func (s *scale) fits(node cluster.NodeID, g int) bool {
	starved := s.v.opinions[node].starved > s.v.opinions[s.groups[g].leader].starved+starvedMargin
	if starved && s.weights[g] >= heavyWeight && !s.groups[g].misplaced {
		return false
	}
	return limitMargin*(s.work[node]+s.rates[g]) <= s.limits.of(node)
}

// compareFit puts first the node that g fits, if it fits only one of the two.
func (s *scale) compareFit(a, b cluster.NodeID, g int) int {
	misfit := map[bool]int{false: 1}
	return misfit[s.fits(a, g)] - misfit[s.fits(b, g)]
}
