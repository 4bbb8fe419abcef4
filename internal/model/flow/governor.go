package flow

import (
	"math/bits"
	"time"
)

const (
	// Trust is the usual sum of a receiver's allowances: about 20 ms of work for the slowest core that we measured.
	Trust = 4096

	// target is how long requests should queue in an overload. Much less would cost the batches their size.
	target = 50 * time.Millisecond

	// The span is target while requests queue for that long, and changes by gain for each unit that they
	// differ. An idle receiver so names longestSpan, and a sender that is only slow itself is not held back.
	gain         = 3
	shortestSpan = target / 2
	longestSpan  = 5 * target / 2

	// mostHalvings bounds the shrinking of the allowances.
	mostHalvings = 3

	basePeriod  = 100 * time.Millisecond // over which the quickest write is taken
	longestBase = 500 * time.Millisecond
)

// A Sample is some requests that a receiver has served.
type Sample struct {
	cost     int
	time     time.Duration // that they took, each multiplied by its cost
	quickest time.Duration // of the writes; zero if there is none
}

// Add counts a request that stayed at the receiver for took.
func (s *Sample) Add(cost int, took time.Duration, write bool) {
	s.cost += cost
	s.time += took * time.Duration(cost)
	if write {
		s.quickest = least(s.quickest, max(took, 1))
	}
}

// Empty reports whether nothing has been added.
func (s *Sample) Empty() bool { return s.cost == 0 }

// least returns the lesser of two times, of which zero is none.
func least(a, b time.Duration) time.Duration {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}

// A Governor is a receiver's half of the rule: it names the grant, from how long requests stay.
//
// Syncs and round trips are no queue, so the span includes a base: twice the quickest write, since a write
// may wait for the round before its own. A standing queue would pass for a base, and lengthen itself. So the base
// rises only while the receiver holds little more than the allowances, to which a span that is too short soon leads.
// It falls with the quickest write, which a standing queue hides until the overload eases.
// On a slow processor the allowances alone are a queue, so a receiver that can should name its write time too.
// What is beyond that is known to be a queue. If even the shortest span leaves it too long, the allowances shrink.
type Governor struct {
	usual, trust int // the sum of the allowances at the default election timeout, and at the present one

	at         time.Duration // of the latest observation
	cost, time float64       // the sums of the samples, decayed with target as time constant
	senders    float64       // the most that have lately had requests outstanding
	served     Credit

	base      time.Duration
	halvings  int           // of the allowances
	writeTime time.Duration // zero if it is not known
	measured  time.Duration // what the last period would make it, or zero if that was loaded
	began     time.Duration // the period
	quickest  time.Duration // of the writes in it
	loaded    bool          // much was outstanding in it
}

// NewGovernor returns a Governor whose allowances add up to trust. See [Trust].
func NewGovernor(trust int) *Governor {
	return &Governor{usual: trust, trust: trust}
}

// SetElectionTimeout raises the allowances for a longer timeout than the default.
func (g *Governor) SetElectionTimeout(timeout time.Duration) { g.trust = Scale(g.usual, timeout) }

// SetWriteTime bounds the base by what disks and links alone make a write take. Zero is not known.
func (g *Governor) SetWriteTime(d time.Duration) { g.writeTime = d }

// Scale returns what may be taken on trust at the given election timeout, if trust may at the default
// of 200 ms. That work must fit in what is left of a timeout beside the work that has been earned.
func Scale(trust int, timeout time.Duration) int {
	const earned, left = 3 * target, target
	return trust * int(max((timeout-earned)/left, 1))
}

// Observe takes in what has just been served, and the cost and the number of senders that were outstanding with it.
func (g *Governor) Observe(now time.Duration, s Sample, outstanding, senders int) {
	now = max(now, g.at)
	kept := float64(target) / float64(target+now-g.at)
	g.at = now
	g.cost = g.cost*kept + float64(s.cost)
	g.time = g.time*kept + float64(s.time)
	g.senders = max(g.senders*kept, float64(senders))
	g.served.Served(now, 0, s.cost, Grant{Span: 2 * g.span()})

	g.quickest, g.loaded = least(g.quickest, s.quickest), g.loaded || outstanding > 2*g.trust
	if now-g.began < basePeriod || g.quickest == 0 {
		return
	}
	g.fitAllowances()
	measured := min(2*least(g.quickest, g.writeTime), longestBase)
	g.base = min(g.base, measured)
	if g.loaded {
		measured = 0
	}
	g.base, g.measured = max(g.base, min(measured, g.measured)), measured // one period may have been an outage
	g.began, g.quickest, g.loaded = now, 0, false
}

// fitAllowances halves or doubles the allowances, once a period.
func (g *Governor) fitAllowances() {
	switch queued := g.Stay() - 2*g.writeTime; {
	case queued > target+shortestSpan && g.writeTime != 0:
		g.halvings = min(g.halvings+1, mostHalvings)
	case queued < shortestSpan:
		g.halvings = 0
	case queued < target:
		g.halvings = max(g.halvings-1, 0)
	}
}

// NoteLoad says that the receiver is busy, however little it holds, as when it refuses a flood.
func (g *Governor) NoteLoad() { g.loaded = true }

// Stay returns how long requests have lately stayed at the receiver, on average.
func (g *Governor) Stay() time.Duration { return time.Duration(g.time / max(g.cost, 1)) }

func (g *Governor) span() time.Duration {
	queued := g.Stay() - g.base
	return g.base + min(max(target+gain*(target-queued), shortestSpan), longestSpan)
}

// Grant returns each sender's grant. It is rounded, so that it seldom changes.
func (g *Governor) Grant() Grant {
	halvings := g.halvings + bits.Len(uint(max(g.senders, 1)-1))
	return Grant{Allowance: max(g.trust>>halvings, 1), Span: g.span().Round(5 * time.Millisecond)}
}

// Total returns the most that the receiver should hold for all senders together. Senders that keep
// their credits stay well below it, unless they are so many that one request from each is too much.
func (g *Governor) Total() int {
	return g.served.Limit(g.at, Grant{Allowance: (g.trust + 3*g.usual) >> g.halvings, Span: 2 * g.span()})
}
