package load

import (
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// A meter tallies one worker's operations, and now and then adds them to the
// timeline. Adding each under the timeline's lock would make workers queue for it.
type meter struct {
	sale      *Sale
	tallies   map[int]*Tally // by interval
	published moment
}

const publishEvery = 50 * time.Millisecond

func (m *meter) at(at moment) *Tally {
	i := m.sale.timeline.index(at)
	t := m.tallies[i]
	if t == nil {
		t = new(Tally)
		if m.sale.cfg.Name == OnSale {
			t.Split = new(Split)
		}
		m.tallies[i] = t
	}
	return t
}

func (m *meter) publish(now moment) {
	m.sale.timeline.add(m.tallies)
	clear(m.tallies)
	m.published = now
}

func (m *meter) finished(c *Call) {
	if c.phase != selling {
		return
	}
	t, took := m.at(c.due), c.finished-c.due
	t.SendDelaySum += (c.sent - c.due).Microseconds()
	switch c.answer.Kind {
	case history.Served:
		t.Served++
		m.at(c.finished).ReadsDone++
	case history.Committed:
		t.Committed++
		m.at(c.finished).WritesDone++
	case history.Unknown, history.NoAnswer:
		t.Unknown++
		took = Never
	default:
		t.Failed++
		took = Never
	}
	m.split(t, c.order, took)
	if c.kind == Read {
		t.countRead(c, took)
	} else {
		t.countWrite(c, took)
		m.settled(t, c.order, took)
		m.observe(c.order, c.due, c.finished-c.due, c.answer)
	}
}

func (t *Tally) countRead(c *Call, took time.Duration) {
	t.Read.Record(took)
	for _, seen := range c.seen {
		if t.SeatsRead++; seen != absent {
			t.SeatsFound++
		}
	}
}

func (t *Tally) countWrite(c *Call, took time.Duration) {
	if c.refused != 0 {
		t.NotApplied++
		took = c.refused - c.due
	}
	t.Verdict.Record(took)
	if c.answer.Won {
		t.Won++
	}
	if c.kind == Hold && c.answer.Kind == history.Committed {
		t.Holds++
		if c.answer.Won {
			t.HoldsWon++
		}
	}
	if t.ValuesSent += int64(c.seats.len()); c.kind == Confirm {
		t.ValuesSent += int64(c.seats.len())
	}
}

func (m *meter) split(t *Tally, o order, took time.Duration) {
	if t.Split != nil {
		t.Split.record(m.sale.venue.inShow(o.seats.block), o.kind, took)
	}
}

func (m *meter) settled(t *Tally, o order, took time.Duration) {
	t.Settle.Record(took)
	if m.sale.cfg.ByGroup {
		t.group(m.sale.venue.section(o.seats.block).group).Record(took)
	}
}

func (m *meter) observe(o order, due moment, took time.Duration, a Answer) {
	if s := m.sale; s.cfg.Observe != nil {
		s.observing.Lock()
		defer s.observing.Unlock()
		s.cfg.Observe(Write{s.venue.section(o.seats.block).group, a.Kind == history.Committed, a.Position.Term, s.clock.time(due), took})
	}
}

func (m *meter) unanswered(o order, due moment, dropped bool) {
	t := m.at(due)
	if dropped {
		t.Dropped++
	} else {
		t.Unanswered++
	}
	m.split(t, o, Never)
	if o.kind == Read {
		t.Read.Record(Never)
	} else {
		t.Verdict.Record(Never)
		m.settled(t, o, Never)
		m.observe(o, due, Never, Answer{})
	}
}
