package health

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
)

// Wishes are what a host asks of the monitor, which it may only read itself.
type Wishes struct {
	Echoes     bool          // from the quiet neighbours, so that [Monitor.Unanswered] is current
	Heartbeats bool          // echoes as often as heartbeats, for which they stand while groups sleep
	Patience   bool          // large writes wait for the lanes, so a queue may overflow before any round trip has shown it
	Comparison time.Duration // a reading of some neighbour's clock at this time or later: see [Monitor.ComparedSince]
}

// Grant has the next [Monitor.Flush] send the pings that w needs. It must be called after each turn.
func (m *Monitor) Grant(w *Wishes) {
	m.heartbeats = m.heartbeats || w.Heartbeats
	if w.Patience {
		m.burstUntil = m.now + m.ceiling
	}
	witnesses := 0
	if m.compared < w.Comparison {
		witnesses = 3
	} else if !w.Echoes && !w.Heartbeats {
		return
	}
	for _, p := range m.peers {
		quiet := m.now - p.heard
		wanted := w.Echoes && quiet >= lease.Beat || w.Heartbeats && quiet >= m.ceiling/8
		p.pingNow = p.pingNow || wanted && p.asked == 0
		if witnesses > 0 && !p.silent {
			p.pingNow, witnesses = p.pingNow || p.witness.stamp == 0 || m.now-p.pinged >= lease.Beat, witnesses-1
		}
	}
	w.Echoes, w.Heartbeats = false, false
}
