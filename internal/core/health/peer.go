package health

import (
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

	trips   int // that have been timed on the control lane
	jitter  jitter
	loss    loss
	timeout time.Duration // the silence after which it is suspected

	late bool // it has answered no ping in time since one was late
	away bool // or since an outage began

	silent, slow bool
	suspectedAt  time.Duration // when the latest suspicion began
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
	p.away = true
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
	trip, mean := l.age(max(arrived, l.sent)), l.lag
	telling := l.answer(arrived, ceiling)
	if pong.Lane != message.Control {
		return
	}
	p.away = p.away && trip >= ceiling
	p.late = telling && trip >= p.timeout
	if !telling {
		return
	}
	p.trips++
	if p.trips <= firstTrips {
		l.lag = trip
	} else {
		p.jitter.observe(trip-mean, arrived)
	}
}

// faulty reports whether the neighbour's trouble has lasted too long to be noise.
func (p *peer) faulty(now time.Duration) bool {
	return p.away || p.suspected() && now-p.suspectedAt >= faultAfter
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
