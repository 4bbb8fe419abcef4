package health

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Go's scheduler has no priorities. A node whose processors are all busy with large work answers a ping only when
// the queue of goroutines and the collector allow, and its first long gap comes before its neighbours can learn from one.
// So it warns them. For an election timeout from then on, they wait for half of one before they call it silent.

// A warning is this node's own.
type warning struct {
	wanted bool
	sent   time.Duration // or 0
}

// WarnOfPauses has the next [Monitor.Flush] tell the neighbours that this node may answer late.
// It must be called for as long as that holds, and only in a cluster at [cluster.WarningLevel].
func (m *Monitor) WarnOfPauses() { m.warning.wanted = true }

func (m *Monitor) flushWarning(send func(cluster.NodeID, message.Body)) {
	w := &m.warning
	if w.wanted && (w.sent == 0 || m.now-w.sent >= m.ceiling/4) {
		w.sent = m.now
		for _, p := range m.peers {
			send(p.id, &message.MayPause{})
		}
	}
	w.wanted = false
}

// leastWait returns the shortest silence of p that says anything against it.
func (m *Monitor) leastWait(p *peer) time.Duration {
	if m.now < p.pausesUntil {
		return max(m.floor, m.repair, m.ceiling/2)
	}
	return max(m.floor, m.repair)
}
