package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Judge brings the suspicions up to date, if that is due. Call it after the
// turn's pongs have been received, and before the hosts run.
func (m *Monitor) Judge() {
	if m.now < m.due && m.judged {
		return
	}
	m.judged = true
	var buf [16]reading
	readings := buf[:0]
	for _, p := range m.peers {
		readings = append(readings, m.read(p))
	}
	var suspects []cluster.NodeID
	for _, p := range m.peers {
		m.judge(p, readings)
		if p.suspected() {
			suspects = append(suspects, p.id)
		}
		if p.opinion != nil && m.now-p.opinionHeard > m.ceiling {
			p.opinion = nil
			m.changes++
		}
	}
	ownFault := 2*len(suspects) > len(m.peers) // or everybody's, and then nobody would lead better
	if ownFault {
		suspects = nil
	}
	for _, p := range m.peers {
		p.jitter.review(m.now, ownFault || p.faulty(m.now))
	}
	if !slices.Equal(suspects, m.suspects) {
		m.suspects = suspects
		for _, p := range m.peers {
			p.pingNow = true
		}
	}
}

// A reading is one neighbour's measures at an instant.
type reading struct {
	peer   *peer
	lag    [pingedLanes]time.Duration
	jitter time.Duration
	loss   float64
}

func (m *Monitor) read(p *peer) reading {
	r := reading{peer: p, jitter: p.jitter.value(m.now), loss: p.loss.share(m.now)}
	for lane := range pingedLanes {
		r.lag[lane] = p.links[lane].currentLag(m.now, m.ceiling)
	}
	return r
}

func (m *Monitor) judge(p *peer, readings []reading) {
	own := readings[slices.Index(m.peers, p)]
	usual, comparable := usualAmongOthers(p, readings)

	// A machine's noise soon shows on some of its links, and will on the rest.
	expected := p.links[message.Control].lag + max(own.jitter, usual.jitter)*3/2
	p.timeout = min(max(expected+silenceMargin, m.floor), m.ceiling)
	enabled := m.floor < m.ceiling
	switch {
	case !enabled:
		p.timeout = m.ceiling
	case p.trips < firstTrips:
		p.timeout = min(max(firstTimeout, m.floor), m.ceiling)
	}
	waited := p.links[message.Control].age(m.now)
	if waited >= m.ceiling {
		p.noteOutage()
	}
	silent := p.away || p.late || waited >= p.timeout

	slow := enabled && comparable && p.trips >= firstTrips && m.standsOut(own, usual)

	if silent || slow {
		if !p.suspected() {
			p.suspectedAt = m.now
		}
		p.probation.extend(m.now, !p.suspected())
	}
	if silent != p.silent || slow != p.slow {
		p.silent, p.slow = silent, slow
		m.changes++
	}
}

// standsOut reports whether a neighbour's link is far worse than is usual. The
// margins are halved for one that is slow already, so that it does not come and go.
func (m *Monitor) standsOut(own, usual reading) bool {
	lagMargin, lossMargin := m.floor*slowPercent/100, lossLimit
	if own.peer.slow {
		lagMargin, lossMargin = lagMargin/2, lossMargin/2
	}
	for lane := range pingedLanes {
		if own.lag[lane] > 2*usual.lag[lane]+usual.jitter/2+lagMargin {
			return true
		}
	}
	return own.loss > 3*usual.loss+lossMargin
}

// usualAmongOthers returns what is usual for the neighbours other than p that are
// not suspected, if there are any. Lag and loss are their upper quartile, which
// covers the nodes of another zone. The jitter is their median.
func usualAmongOthers(p *peer, readings []reading) (usual reading, ok bool) {
	var buf [16]reading
	others := buf[:0]
	for _, r := range readings {
		if r.peer != p && !r.peer.suspected() {
			others = append(others, r)
		}
	}
	if len(others) == 0 {
		return usual, false
	}
	for lane := range pingedLanes {
		usual.lag[lane] = quartile(others, 3, func(r *reading) time.Duration { return r.lag[lane] })
	}
	usual.loss = quartile(others, 3, func(r *reading) float64 { return r.loss })
	usual.jitter = quartile(others, 2, func(r *reading) time.Duration { return r.jitter })
	return usual, true
}

// quartile returns the n-th quartile of one measure of the readings.
func quartile[T cmp.Ordered](readings []reading, n int, measure func(*reading) T) T {
	var buf [16]T
	values := buf[:0]
	for i := range readings {
		values = append(values, measure(&readings[i]))
	}
	slices.Sort(values)
	return values[(n*len(values)-1)/4]
}
