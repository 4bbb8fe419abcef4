package health

import (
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
}

func (m *Monitor) read(p *peer) reading {
	r := reading{peer: p, jitter: p.jitter.value(m.now)}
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
	if !enabled || p.trips < firstTrips {
		p.timeout = m.ceiling
	}
	waited := p.links[message.Control].age(m.now)
	if waited >= m.ceiling {
		p.noteOutage()
	}
	silent := p.away || p.late || waited >= p.timeout

	slow, slowMargin := false, m.floor*slowPercent/100
	for lane := range pingedLanes {
		limit := slowMargin + 2*usual.lag[lane] + usual.jitter/2
		if p.slow {
			limit -= slowMargin / 2 // so that a node near the limit does not come and go
		}
		slow = slow || enabled && comparable && p.trips >= firstTrips && own.lag[lane] > limit
	}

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

// usualAmongOthers returns what is usual for the neighbours other than p that are
// not suspected, if there are any. The lag is their upper quartile, so that it
// covers the nodes of another zone. The jitter is their median.
func usualAmongOthers(p *peer, readings []reading) (usual reading, ok bool) {
	quantile := func(quarters int, measure func(*reading) time.Duration) time.Duration {
		var buf [16]time.Duration
		values := buf[:0]
		for i := range readings {
			if other := &readings[i]; other.peer != p && !other.peer.suspected() {
				values = append(values, measure(other))
			}
		}
		if len(values) == 0 {
			return 0
		}
		ok = true
		slices.Sort(values)
		return values[(quarters*len(values)-1)/4]
	}
	for lane := range pingedLanes {
		usual.lag[lane] = quantile(3, func(r *reading) time.Duration { return r.lag[lane] })
	}
	usual.jitter = quantile(2, func(r *reading) time.Duration { return r.jitter })
	return usual, ok
}
