// Package tally is what the core counts for operators.
//
// A tally belongs to one goroutine and is made of plain fields, so a request
// costs a few additions: no lock, no atomic, no map and no allocation. Whoever
// wants the figures has each tally's owner add it to a [Sum].
package tally

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A Tally counts what some of a node's groups have done since it started. A
// request counts at its origin only, so the nodes' tallies add up to the cluster's.
type Tally struct {
	Writes, Fates  Outcomes
	Reads, Refused uint64 // answered, and not

	WriteLatency, ReadLatency Histogram

	// Settling is, for the requests that were already waiting when their origin
	// heard of a new leader, the time from then until a definite outcome.
	Settling Histogram

	Events []Event // the last few
}

// Outcomes counts answers by status and reason.
type Outcomes [outcome.Statuses][outcome.Reasons]uint64

// Count counts o, unless it is of a kind that this version does not know.
func (c *Outcomes) Count(o outcome.Outcome) {
	if o.Status < outcome.Statuses && o.Reason < outcome.Reasons {
		c[o.Status][o.Reason]++
	}
}

// Total returns the count of s for all reasons together.
func (c *Outcomes) Total(s outcome.Status) (total uint64) {
	for _, n := range c[s] {
		total += n
	}
	return total
}

func (c *Outcomes) add(other *Outcomes) {
	for s := range other {
		for r, n := range other[s] {
			c[s][r] += n
		}
	}
}

// An Event is an election or a membership change. Only the group's leader notes it.
type Event struct {
	At    int64           `json:"at"`   // Unix milliseconds
	Kind  string          `json:"kind"` // election, add-learner, promote or remove
	Group cluster.GroupID `json:"group"`
	Term  uint64          `json:"term"`
	Node  cluster.NodeID  `json:"node"` // that was elected, added, promoted or removed
}

const maxEvents = 64

// Note keeps e, and forgets the oldest event if there are too many.
func (t *Tally) Note(e Event) {
	if len(t.Events) == maxEvents {
		t.Events = slices.Delete(t.Events, 0, 1)
	}
	t.Events = append(t.Events, e)
}

// A Sum is a node's tallies together, and what it holds at that moment.
type Sum struct {
	Tally
	Pending int           // proposals that have no outcome yet
	Oldest  time.Duration // the age of the oldest
	Paused  time.Duration // for how long, in all, the core was not running when it should have been
}

// Add adds t to the sum, and keeps nothing of it.
func (s *Sum) Add(t *Tally) {
	s.Writes.add(&t.Writes)
	s.Fates.add(&t.Fates)
	s.Reads += t.Reads
	s.Refused += t.Refused
	s.WriteLatency.add(&t.WriteLatency)
	s.ReadLatency.add(&t.ReadLatency)
	s.Settling.add(&t.Settling)
	s.Events = append(s.Events, t.Events...)
}
