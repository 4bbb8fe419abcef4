package health

import (
	"math"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file tells a data lane that is full from one that is stuck or has become narrow.
//
// A ping waits as long in a full lane as in a stuck one. But a full lane is no reason
// to replace a leader: the load would follow the leadership, and all that waits would have
// to be sent again. Only the sender can tell the two apart, so its pings say which it is.

// Lanes returns how many bytes the data lane to a node has taken, and how many of them have yet to arrive.
// A lane that drops what it holds must count from zero again, or it would seem to have carried that in an instant.
type Lanes func(to cluster.NodeID) (taken uint64, waiting int)

// SetLanes lets the monitor see this node's data lanes. Without that, no lane counts as full.
func (m *Monitor) SetLanes(lanes Lanes) { m.lanes = lanes }

// An outflow follows the data lane to one neighbour, by samples.
type outflow struct {
	sampled     time.Duration // by the caller's clock, since the lane also works while this node is stalled
	taken, left uint64        // bytes
	rate        float64       // bytes a second, smoothed over rateWindow

	queued bool // some bytes have waited since the sample before
	full   bool // and the lane carries as much as can be expected

	still time.Duration // for so long it has carried none of them, while the neighbour was not silent
	stuck bool          // that is too long
}

// sampleLane brings p's outflow up to date, if that is due. It has p told if the lane is full or stuck.
func (m *Monitor) sampleLane(p *peer) {
	o := &p.outflow
	passed := m.elapsed - o.sampled
	if m.lanes == nil || passed < timingInterval {
		return
	}
	taken, waiting := m.lanes(p.id)
	if taken < o.taken { // a new lane
		*o = outflow{}
	}
	left := max(taken-min(uint64(waiting), taken), o.left)
	rate := float64(left-o.left) / passed.Seconds()
	o.rate += (rate - o.rate) * (1 - math.Exp(-float64(passed)/float64(rateWindow)))
	o.queued = left < o.taken
	o.sampled, o.taken, o.left = m.elapsed, taken, left

	if o.queued && rate > 0 {
		m.bestRate *= math.Exp2(-float64(min(passed, m.elapsed-m.bestRateAged)) / float64(bestRateHalfLife))
		m.bestRateAged = m.elapsed
	}
	m.bestRate = max(m.bestRate, o.rate)
	o.full = o.queued && rate > 0 && !m.narrow(o, rate)
	if o.full {
		p.data.excuse(m.now + m.ceiling/2)
		p.pingNow = true
	}

	o.still += passed
	if !o.queued || rate > 0 || p.silent {
		o.still = 0
	}
	o.stuck = o.still >= stuckAfter+stuckTrips*p.least.value()+m.Stretch()
	if o.stuck {
		p.data.stuckUntil = m.now + m.ceiling/2
		p.pingNow = true
	}
}

// narrow reports whether a lane with a queue carries too little, at the given rate. It does if this
// node's lanes used to carry far more, or if another carries more now and needs no queue for it.
func (m *Monitor) narrow(o *outflow, rate float64) bool {
	for _, other := range m.peers {
		if !other.outflow.queued && other.outflow.rate > narrowBeside*max(rate, o.rate) {
			return true
		}
	}
	return m.bestRate > narrowSince*rate
}

// Congested reports whether the queue in the data lane to node needs over a quarter of an election timeout to leave.
func (m *Monitor) Congested(node cluster.NodeID) bool {
	p := m.peer(node)
	if p == nil {
		return false
	}
	o, limit := &p.outflow, m.ceiling/4+p.least.value()
	return o.queued && float64(o.taken-o.left) > o.rate*limit.Seconds()
}

// Carries returns how many bytes the data lane to node has lately delivered in a round trip and so much more time.
// A long link needs several round trips to show that, and so is taken to be wide.
func (m *Monitor) Carries(node cluster.NodeID, more time.Duration) int {
	p := m.peer(node)
	if p == nil {
		return int(m.bestRate * more.Seconds())
	}
	onTheWay := min(wideLink*p.baseTrip.Seconds(), largestWindow)
	return int(max(p.outflow.rate*(p.baseTrip+more).Seconds(), onTheWay))
}
