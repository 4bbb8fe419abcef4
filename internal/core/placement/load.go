package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file weighs groups. Leaders and replicas are both spread so that the nodes' sums of weights are even.

const (
	// Below so much work a second, or so many bytes, in all groups together, that measure does not count.
	idleRate = 2000
	fewBytes = 16 << 20

	smoothing = 5 * time.Second // the time constant of a group's rate
)

// A measure is how much of some resource each data group takes.
type measure struct {
	amounts []float64
	least   float64 // of the total, for it to count
}

// weigh returns a weight for each of so many groups. It is the mean of an equal share and the group's
// share of each measure that counts, and averages one. It also reports whether any has counted.
func weigh(groups int, measures ...measure) (weights []float64, measured bool) {
	weights, parts := make([]float64, groups), 1.0
	for _, m := range measures {
		total := 0.0
		for _, amount := range m.amounts {
			total += amount
		}
		if total < m.least {
			continue
		}
		parts++
		for g, amount := range m.amounts {
			weights[g] += float64(groups) * amount / total
		}
	}
	for g := range weights {
		weights[g] = (1 + weights[g]) / parts
	}
	return weights, parts > 1
}

// replicaWeights weighs a replica of each of so many data groups, by its work and its bytes.
func (v View) replicaWeights(groups int) []float64 {
	work, bytes := make([]float64, groups), make([]float64, groups)
	for g := range groups {
		seen := v.Group(cluster.GroupID(g))
		work[g], bytes[g] = seen.rate, float64(seen.bytes)
	}
	weights, _ := weigh(groups, measure{work, idleRate}, measure{bytes, fewBytes})
	return weights
}

// heaviestFirst returns the data groups in that order.
func heaviestFirst(weights []float64) []cluster.GroupID {
	groups := make([]cluster.GroupID, len(weights))
	for g := range groups {
		groups[g] = cluster.GroupID(g)
	}
	slices.SortStableFunc(groups, func(a, b cluster.GroupID) int { return cmp.Compare(weights[b], weights[a]) })
	return groups
}

// A meter follows the rate at which a count of work rises.
type meter struct {
	work uint64
	rate float64 // a second
}

// advance takes the count, so long after the last.
func (t *meter) advance(work uint64, elapsed time.Duration) {
	if work >= t.work && elapsed > 0 {
		rate := float64(work-t.work) / elapsed.Seconds()
		t.rate += (rate - t.rate) * (1 - math.Exp(-elapsed.Seconds()/smoothing.Seconds()))
	}
	t.work = work
}

// Meters follow the work of one node's replicas from report to report. The zero value is ready.
type Meters struct {
	meters map[cluster.GroupID]meter
}

// SetRates fills in each replica's Rate, so long after the last call.
func (ms *Meters) SetRates(replicas []Replica, elapsed time.Duration) {
	next := make(map[cluster.GroupID]meter, len(replicas))
	for i := range replicas {
		r := &replicas[i]
		t, known := ms.meters[r.Group]
		if !known {
			t.work = r.Work
		}
		t.advance(r.Work, elapsed)
		r.Rate, next[r.Group] = uint64(t.rate), t
	}
	ms.meters = next
}
