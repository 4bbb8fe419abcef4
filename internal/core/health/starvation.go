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
	scaling     float64 // the part of denied that would grow with its load
	at          time.Duration
	wanted      bool // a judgement waits for the next measure
}

// NoteProcessorTime records that since the last call this node's threads have run for so long,
// and have been kept from a core for so long by anything but each other. Of that, scaling would grow with its load.
func (m *Monitor) NoteProcessorTime(ran, denied, scaling time.Duration) {
	s := m.starvation.decayed(m.elapsed)
	m.starvation = starvation{s.ran + ran.Seconds(), s.denied + denied.Seconds(), s.scaling + scaling.Seconds(), m.elapsed, false}
}

// WantsProcessorTime reports whether [Monitor.NoteProcessorTime] should be called soon, however little this node has run.
func (m *Monitor) WantsProcessorTime() bool { return m.starvation.wanted }

func (s starvation) decayed(now time.Duration) starvation {
	decay := math.Exp(-float64(now-s.at) / float64(stallWindow))
	return starvation{s.ran * decay, s.denied * decay, s.scaling * decay, now, s.wanted}
}

// share is at most 1, which is a node at half speed. A node counts as
// having had idleCores at least, so that a few waits of an idle one are no large share.
func (s starvation) share(now time.Duration) float64 {
	s = s.decayed(now)
	return min(s.denied/max(s.ran, idleCores*stallWindow.Seconds()), 1)
}

// underLoad is the share that this node would have if it were busy.
func (s starvation) underLoad() float64 {
	if s.ran == 0 {
		return 0
	}
	return min(s.scaling/s.ran, 1)
}

// stalledBeyond returns by how much a neighbour stalls more than is usual, and than this node would with its load.
// Shares alone would not do: on a host that keeps all waiting alike, whichever node leads has the largest.
func (m *Monitor) stalledBeyond(own, usual reading) float64 {
	beyond := (own.stalled - 2*max(usual.stalled, m.starvation.underLoad())) / stallLimit
	if beyond > 1 && !own.peer.slow && m.elapsed-m.starvation.at > freshMeasure {
		m.starvation.wanted = true // an idle node measures seldom, and the trouble may have begun since
		return 0
	}
	return beyond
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
