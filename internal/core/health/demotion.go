package health

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A demotion is the choice of the one slow neighbour that is to lose its leaderships at once.
//
// That helps only if the others would lead better. So a node must be twice as slow as any other
// has lately been, and nodes that are slow in turn depose nobody. The placement
// controller still takes the groups of one that stays the weakest: see weakness.
type demotion struct {
	node  cluster.NodeID // the latest to be demoted
	since time.Duration  // 0 once it has recovered
}

func (d demotion) holds(p *peer) bool { return d.since != 0 && d.node == p.id }

// A spell is a neighbour's latest time of being slow.
type spell struct {
	worst float64       // its slowness
	until time.Duration // it is remembered so long
}

func (s spell) value(now time.Duration) float64 {
	if now >= s.until {
		return 0
	}
	return s.worst
}

// demote begins or ends p's demotion.
func (m *Monitor) demote(p *peer, slowness float64) {
	d := &m.demotion
	failed := p.away || p.data.stuck(m.now) // it is a suspect anyway, and its slowness was only the first sign
	switch {
	case failed:
		p.spell = spell{}
	case p.slow:
		p.spell = spell{max(slowness, p.spell.value(m.now)), m.now + spellMemory}
		if !d.holds(p) && slowness > m.slownessToDemote(p) {
			*d = demotion{p.id, m.now}
		}
		return
	case d.holds(p) && m.now-d.since < recoversIn:
		m.holdOff.renew(m.now, minHoldOff, maxHoldOff)
	}
	if d.holds(p) {
		d.since = 0
	}
}

func (m *Monitor) slownessToDemote(p *peer) (least float64) {
	if m.holdOff.lasts(m.now) && p.id != m.demotion.node {
		least = slownessOfLoad
	}
	for _, other := range m.peers {
		if other != p {
			least = max(least, 2*other.spell.value(m.now))
		}
	}
	return least
}
