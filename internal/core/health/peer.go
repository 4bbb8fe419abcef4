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

	trips     int           // that have been timed on the control lane
	stall     time.Duration // the longest of the late ones since one was last on time, or 0
	stalledAt time.Duration // when the first of those ended

	away         bool // it has answered no ping in time since an outage began
	silent, slow bool
	probation    probation

	opinion      []cluster.NodeID // whom it suspects
	opinionHeard time.Duration
}

// newPeer returns a peer whose first pings come quickly, as if it had just been busy.
func newPeer(id cluster.NodeID, now time.Duration) *peer {
	p := &peer{id: id, lastTraffic: now}
	for lane := range p.links {
		p.links[lane] = link{outage: true, answered: now}
	}
	return p
}

// noteOutage records that the neighbour has hung up, or left a ping unanswered for an election timeout.
func (p *peer) noteOutage() {
	p.away, p.stall = true, 0
	for lane := range p.links {
		p.links[lane].outage = true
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

func (p *peer) receivePong(pong *message.Pong, arrived, ceiling time.Duration) {
	l := &p.links[pong.Lane]
	if !l.waiting || pong.Seq != l.seq {
		return
	}
	inTime := l.age(arrived) < ceiling
	telling := l.answer(arrived, ceiling)
	if pong.Lane != message.Control {
		return
	}
	p.away = p.away && !inTime
	if telling {
		p.learn(l.lastTrip, arrived)
	}
}

// learn takes in a round trip on the control lane.
//
// A late one leaves the neighbour silent until one is on time. It was then a stall,
// and the next like it is waited out. If none is on time, the link has changed for
// good: its new round trip is accepted, unless that makes the neighbour slow.
func (p *peer) learn(trip, now time.Duration) {
	p.trips++
	if trip >= p.timeout {
		if p.stall == 0 {
			p.stalledAt = now
		}
		p.stall = max(p.stall, trip)
		if p.slow || now-p.stalledAt < lagWindow {
			return
		}
	}
	if longest := max(trip, p.stall); !p.slow && longest > p.currentPeak(now) {
		p.peak, p.peakAt = longest, now
	}
	p.stall = 0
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
