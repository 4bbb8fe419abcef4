package health

import (
	"math"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// pingedLanes counts the lanes that are pinged: control and data. Snapshots may take their time.
const pingedLanes = message.Bulk

// A peer is what the monitor knows of one neighbour.
type peer struct {
	id    cluster.NodeID
	links [pingedLanes]link

	lastTraffic time.Duration // when a frame of data last passed, either way
	trafficGap  time.Duration // between such frames, smoothed
	pingNow     bool          // the next ping on the control lane is not to wait for its interval

	peak    time.Duration // the longest round trip on the control lane, as of peakAt
	peakAt  time.Duration
	timeout time.Duration // the silence after which it is suspected

	hungUp       bool // it has closed a connection, and answered no ping since
	silent, slow bool
	probation    probation

	opinion      []cluster.NodeID // whom it suspects
	opinionHeard time.Duration
}

// newPeer returns a peer whose first pings come quickly, as if it had just been busy.
func newPeer(id cluster.NodeID, now, timeout time.Duration) *peer {
	p := &peer{id: id, lastTraffic: now, timeout: timeout}
	for lane := range p.links {
		p.links[lane] = link{down: true, answered: now}
	}
	return p
}

func (p *peer) hangUp() {
	p.hungUp = true
	for lane := range p.links {
		p.links[lane].down = true
	}
}

func (p *peer) suspected() bool { return p.silent || p.slow }

func (p *peer) noteTraffic(now time.Duration) {
	gap := min(now-p.lastTraffic, idleInterval)
	p.trafficGap, p.lastTraffic = (p.trafficGap+gap)/2, now
}

// nextPing returns when the lane's next ping is due.
func (p *peer) nextPing(lane message.Lane, interval time.Duration) time.Duration {
	l := &p.links[lane]
	if p.pingNow && lane == message.Control {
		return 0
	}
	return l.repeated + max(interval, min(l.repeated-l.sent, idleInterval/16))
}

func (p *peer) receivePong(pong *message.Pong, now, ceiling time.Duration) {
	l := &p.links[pong.Lane]
	if !l.waiting || pong.Seq != l.seq {
		return
	}
	telling := l.answer(now, ceiling)
	if pong.Lane != message.Control {
		return
	}
	// A stall that ends by itself is the link's jitter, and the next like it is
	// waited out. An outage is not, and neither is the delay of a slow node.
	if telling && !p.slow && l.lastTrip < ceiling && l.lastTrip > p.currentPeak(now) {
		p.peak, p.peakAt = l.lastTrip, now
	}
	p.hungUp = false
}

func (p *peer) currentPeak(now time.Duration) time.Duration {
	return time.Duration(float64(p.peak) * math.Exp2(-float64(now-p.peakAt)/float64(peakHalfLife)))
}

// A probation is the time after a suspicion for which a node gets no leaderships and no readers.
type probation struct {
	length time.Duration // of the latest
	until  time.Duration
}

// extend keeps the probation from running out while the node is suspected.
// began says that the suspicion is new.
func (pr *probation) extend(now time.Duration, began bool) {
	if began {
		forgiven := max(now-pr.until, 0) / forgiveAfter
		pr.length = min(max(2*pr.length>>forgiven, minProbation), maxProbation)
	}
	pr.until = now + pr.length
}
