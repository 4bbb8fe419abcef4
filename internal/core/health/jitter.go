package health

import (
	"slices"
	"time"
)

// A jitter is the longest gap between echoes that a node has learnt to wait out.
// It holds for all neighbours, since load follows the leadership.
//
// A wrong suspicion of silence is a gap longer than the wait, so each one lengthens the wait by at least a
// third, and a few take it to half an election timeout. It shortens only with time. See journal/516-how-long-to-wait-for-a-silent-leader.md.
type jitter struct{ gap, at time.Duration }

// value falls by half in jitterHalfLife if the gap is jitterStep. One that costs twice as much to wait out takes half as long.
func (j jitter) value(now time.Duration) time.Duration {
	halfLives := float64(now-j.at) / float64(jitterHalfLife) * float64(j.gap) / float64(jitterStep)
	return time.Duration(float64(j.gap) / (1 + halfLives))
}

// learn takes a gap that has ended by itself. One alone may never come again, so it adds at most jitterStep.
func (j *jitter) learn(gap, now time.Duration) {
	if known := j.value(now); gap > known {
		*j = jitter{min(gap, known+jitterStep), now}
	}
}

// A recentGap is the longest between one neighbour's echoes that has yet to be learnt or dropped.
type recentGap struct {
	wait, trip time.Duration // for the echo, and the link's round trip at that time
	began      time.Duration // when the gap last doubled
}

func (g *recentGap) observe(wait, trip, now time.Duration) {
	known := g.value(trip)
	if wait-trip > 2*known {
		g.began = now
	}
	if wait-trip > known {
		g.wait, g.trip = wait, trip
	}
}

// value leaves out what the link has grown longer by since.
func (g *recentGap) value(trip time.Duration) time.Duration { return max(g.wait-max(g.trip, trip), 0) }

// reviewGaps returns the longest gap that is to be waited out now.
//
// The gaps of a fault must not count, or each fault would slow the detection of the next.
// So a gap is learnt only once it is clear that no fault has begun. Those of a congestion end with it.
func (m *Monitor) reviewGaps() (longest time.Duration) {
	for _, p := range m.peers {
		switch gap := p.gap.value(p.least.value()); {
		case m.faulty(p) || m.Stretch() > 0:
			p.gap = recentGap{}
		case m.now-p.gap.began >= provisionalFor:
			m.jitter.learn(gap, m.now)
			p.gap = recentGap{}
		default:
			longest = max(longest, gap)
		}
	}
	return max(longest, m.jitter.value(m.now))
}

// faulty reports whether p has been slow for too long to be noise, and no other neighbour is.
func (m *Monitor) faulty(p *peer) bool {
	alsoSlow := func(other *peer) bool { return other != p && other.slow }
	return p.slow && m.now-p.lastWell >= faultAfter && !slices.ContainsFunc(m.peers, alsoSlow)
}
