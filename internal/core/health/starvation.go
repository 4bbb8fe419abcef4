package health

import (
	"math"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A starvation is the processor time that this node has lately been denied, for each second that it has had.
//
// Load does not raise it: a node that works harder on cores of its own waits no longer for them.
// Nor does it fall when the load leaves. So unlike a round trip, it does not follow the leadership.
type starvation struct {
	ran, denied float64 // seconds, decayed with stallWindow as time constant
	at          time.Duration
}

// NoteProcessorTime records that since the last call this node's threads have run for so long,
// and have been kept from a core for so long by anything but each other.
func (m *Monitor) NoteProcessorTime(ran, denied time.Duration) {
	s := m.starvation.decayed(m.elapsed)
	m.starvation = starvation{s.ran + ran.Seconds(), s.denied + denied.Seconds(), m.elapsed}
}

func (s starvation) decayed(now time.Duration) starvation {
	decay := math.Exp(-float64(now-s.at) / float64(stallWindow))
	return starvation{s.ran * decay, s.denied * decay, now}
}

// share is at most 1, which is a node at half speed. A node counts as
// having had idleCores at least, so that a few waits of an idle one are no large share.
func (s starvation) share(now time.Duration) float64 {
	s = s.decayed(now)
	return min(s.denied/max(s.ran, idleCores*stallWindow.Seconds()), 1)
}

// stalled returns, from 0 to 1, how much the neighbour has lately had work and not run. Its kernel
// counts the many short waits for a core, and only its neighbours see the long ones of a stopped process.
func (p *peer) stalled(now time.Duration) float64 {
	if now-p.starvedAt > stallWindow+idleInterval { // it says so in each ping
		return p.absence
	}
	return max(p.absence, p.starved)
}

func (m *Monitor) eitherStarved(p *peer) bool {
	return max(p.starved, m.starvation.share(m.elapsed)) > stallLimit
}

// TurnTime returns how much longer than usual a replica on node may go unheard, because that node or this one is starved.
// A node answers pings at once, and its replicas only in their turns. Once the pings too have gone unanswered for long, it is zero.
func (m *Monitor) TurnTime(node cluster.NodeID) time.Duration {
	p := m.peer(node)
	if p == nil || !m.eitherStarved(p) || m.SinceEcho(node) >= m.patience()+m.ceiling {
		return 0
	}
	return starvedTurn * m.ceiling
}
