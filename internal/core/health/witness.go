package health

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/lease"
)

// This file finds the time that the node's monotonic clock has missed, by its neighbours' clocks.

// A witness is a neighbour's clock. One reading is awaited at a time, so none comes from a process that has since been replaced.
type witness struct {
	lease.Witness
	stamp time.Duration // of the first ping that may bring the next, or 0
	asked time.Duration // when that was sent, by the clock of leases
}

func (m *Monitor) askClock(p *peer) {
	if w := &p.witness; w.stamp == 0 {
		w.stamp, w.asked = m.now, m.leaseTime()
	}
}

func (m *Monitor) compareClock(p *peer, answer *message.Pong) {
	if w := &p.witness; w.stamp != 0 && answer.Echo >= w.stamp {
		m.missed += w.Compare(answer.Elapsed, w.asked, m.leaseTime())
		m.compared, w.stamp = max(m.compared, w.asked), 0
	}
}

func (m *Monitor) leaseTime() time.Duration { return m.elapsed + m.missed }

// SetMissed says how much time the machine itself knows the clock to have missed, in all.
func (m *Monitor) SetMissed(d time.Duration) { m.missed = max(m.missed, d) }

// Missed returns how much time the clock is known to have missed, in all. The clock of leases includes that.
func (m *Monitor) Missed() time.Duration { return m.missed }

// Witness returns what is known of node's clock, against the caller's clock plus [Monitor.Missed].
func (m *Monitor) Witness(node cluster.NodeID) lease.Witness {
	if p := m.peer(node); p != nil {
		return p.witness.Witness
	}
	return lease.Witness{}
}

// ComparedSince reports whether a neighbour's clock has been read since t, by that same clock, or none can be.
func (m *Monitor) ComparedSince(t time.Duration) bool {
	return m.compared >= t || !slices.ContainsFunc(m.peers, func(p *peer) bool { return !p.silent })
}
