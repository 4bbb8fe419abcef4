package health

import (
	"math"
	"slices"
	"time"
)

// This file keeps a node from taking a queue in the network for the failure of its neighbours.
//
// A full queue drops packets, and TCP needs a few of its long round trips to repair each loss. Nothing arrives
// meanwhile, and that gap can be far longer than any before it. But the round trips have grown first.
// If they have to most neighbours, the queue is this node's own or everybody's, and no other leader would escape it.

// A congestion is by how much the round trips to most neighbours have lately been longer than their links explain.
type congestion struct{ delay, at time.Duration }

func (c congestion) value(now time.Duration) time.Duration {
	return time.Duration(float64(c.delay) * math.Exp2(-float64(now-c.at)/float64(congestionHalfLife)))
}

// reviewCongestion returns the gap that a queue may cause now. Only answers count, so a cut lengthens no wait.
// The queues do not all empty at once, so a congestion fades slowly, but it is over when the last has.
// It is soon forgotten then, or it would excuse the next neighbour that is slow by itself.
func (m *Monitor) reviewCongestion() time.Duration {
	delays := make([]time.Duration, 0, 16)
	for _, p := range m.peers {
		if !p.away {
			delays = append(delays, p.queued.value()-p.baseTrip)
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	if slices.Max(delays) > m.floor/2 || m.now < m.burstUntil {
		m.lastQueue = m.now
	} else if m.now-m.lastQueue >= calmAfter {
		m.congestion = congestion{}
	}
	if most := min(delays[(len(delays)-1)/2], longestRepair/repairTrips); most > m.congestion.value(m.now) {
		m.congestion = congestion{most, m.now}
	}
	return repairTrips * min(m.congestion.value(m.now), slices.Max(delays))
}

// patience returns for how long a node may go unheard before it counts as out of reach. That is
// the election timeout, unless the network is congested.
//
// A cut-off node may wait twice, as a replica and then as an origin, before it says unknown.
// The group holds no floor for it meanwhile, so both waits must fit well into an ID's life.
func (m *Monitor) patience() time.Duration { return max(m.ceiling, min(m.repair, m.retention/4)) }

// Stretch returns how much longer than usual to wait for word from any node, because the network is congested.
func (m *Monitor) Stretch() time.Duration { return m.patience() - m.ceiling }

// Crowded reports whether the links to most neighbours have lately had queues.
func (m *Monitor) Crowded() bool { return m.congestion.value(m.now) > m.floor/2 }
