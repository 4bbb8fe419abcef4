package settle

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A model is a group that keeps the contract and nothing more: anything sent may
// be lost, or take effect after any delay, and so may any answer.
type model struct {
	*Group[int]
	rand   *rand.Rand
	now    Time
	term   uint64
	calm   bool     // no more faults
	events []func() // in no order
	writes []modelWrite
	wrong  error
}

type modelWrite struct {
	fences    []uint64 // of the attempts that have yet to arrive; zero for none
	applied   bool
	appliedBy uint64 // the fence of the attempt that took effect
	finished  outcome.Status
}

// live reports whether w has taken effect or may yet.
func (m *model) live(w *modelWrite) bool {
	return w.applied || slices.ContainsFunc(w.fences, func(f uint64) bool { return f == 0 || f == m.term })
}

// liveSince is live, but for an attempt that was fenced to the term before fence, and took effect in it.
func (m *model) liveSince(w *modelWrite, fence uint64) bool {
	others := *w
	others.applied = w.applied && w.appliedBy+1 != fence
	return m.live(&others)
}

func (m *model) fault(oneIn int) bool { return !m.calm && m.rand.IntN(oneIn) == 0 }

func (m *model) later(f func()) { m.events = append(m.events, f) }

func (m *model) reply(t Ticket, o outcome.Outcome) {
	if m.fault(8) {
		o = unknown
	}
	m.later(func() { m.Answer(m.now, t, o, 0) })
}

func (m *model) Send(t Ticket, r *Request[int], fence uint64) {
	i := r.Data
	if fence != 0 && m.liveSince(&m.writes[i], fence) {
		m.wrong = fmt.Errorf("write %d was sent FAILFAST beside another attempt", i)
	}
	if m.fault(10) {
		m.later(func() { m.Unsent(m.now, t) })
		return
	}
	if m.fault(10) {
		m.later(func() { m.Failed(m.now, t) })
	}
	m.writes[i].fences = append(m.writes[i].fences, fence)
	m.later(func() {
		w := &m.writes[i]
		at := slices.Index(w.fences, fence)
		w.fences = slices.Delete(w.fences, at, at+1)
		switch {
		case fence != 0 && m.fault(5):
			m.reply(t, overloaded)
		case fence != 0 && fence != m.term && !w.applied:
			m.reply(t, termClosed)
		default:
			if !w.applied {
				w.applied, w.appliedBy = true, fence
			}
			m.reply(t, committed)
		}
	})
}

func (m *model) Ask(_ cluster.NodeID, term uint64, ids []outcome.ID, tickets []Ticket) {
	for k, t := range tickets {
		i := ids[k][0]
		m.later(func() {
			switch {
			case m.writes[i].applied:
				m.reply(t, committed)
			case term < m.term:
				m.reply(t, termClosed)
			default:
				m.reply(t, open)
			}
		})
	}
}

func (m *model) EndsHold(r *Request[int]) bool { return r.Data%4 == 0 }

func (m *model) Locate(node cluster.NodeID) {
	if term := m.term; !m.fault(3) {
		m.later(func() { m.Leader(m.now, node, term, cluster.NodeID(1+term%3)) })
	}
}

func (m *model) Finish(r *Request[int]) {
	w := &m.writes[r.Data]
	switch status := r.Outcome.Status; {
	case w.finished != 0:
		m.wrong = fmt.Errorf("write %d finished twice", r.Data)
	case status == outcome.NotApplied && (m.live(w) || !r.Fresh):
		m.wrong = fmt.Errorf("write %d is called not-applied, but is %+v", r.Data, *w)
	case status == outcome.Committed && !w.applied:
		m.wrong = fmt.Errorf("write %d is called committed, but is %+v", r.Data, *w)
	case status != outcome.Committed && r.Deadline == 0 && !(r.Once && status == outcome.NotApplied):
		m.wrong = fmt.Errorf("write %d had all the time it needed, but is %v", r.Data, r.Outcome)
	}
	w.finished = r.Outcome.Status
}

func (m *model) step() {
	if m.now += time.Duration(m.rand.Int64N(int64(5 * time.Millisecond))); m.Due() != 0 && m.Due() <= m.now {
		m.Tick(m.now)
	}
	if m.fault(30) {
		m.term++
		m.Locate(cluster.NodeID(1 + m.rand.IntN(3)))
	}
	if len(m.events) > 0 {
		i := m.rand.IntN(len(m.events))
		event := m.events[i]
		m.events = slices.Delete(m.events, i, i+1)
		event()
	}
}

func (m *model) draft() *Request[int] {
	r := m.NewRequest()
	r.Kind, r.Data, r.ID[0] = Write, len(m.writes), byte(len(m.writes))
	r.Fresh, r.Once = m.rand.IntN(5) > 0, m.rand.IntN(2) == 0
	if m.rand.IntN(3) == 0 {
		r.Deadline = m.now + time.Duration(m.rand.Int64N(int64(electionTimeout)))
	}
	m.writes = append(m.writes, modelWrite{})
	return r
}

func TestNoOrderOfEventsGivesAWrongAnswer(t *testing.T) {
	seen := map[outcome.Status]int{}
	for seed := range uint64(1000) {
		m := &model{rand: rand.New(rand.NewPCG(seed, 1)), now: time.Hour, term: 1}
		m.Group = New(Config{ElectionTimeout: electionTimeout, MaxPending: 100, Seed: seed}, []cluster.NodeID{1, 2, 3}, m)
		for len(m.writes) < 40 {
			if m.step(); m.rand.IntN(10) == 0 {
				m.Submit(m.now, m.draft())
			}
		}
		m.calm = true
		for end := m.now + time.Minute; m.pending.len > 0 && m.now < end; {
			m.step()
		}
		if m.wrong != nil {
			t.Fatalf("seed %d: %v", seed, m.wrong)
		}
		for _, w := range m.writes {
			seen[w.finished]++
		}
		if seen[0] > 0 {
			t.Fatalf("seed %d: a write is still pending a minute after the last fault", seed)
		}
	}
	if len(seen) != 3 {
		t.Errorf("outcomes reached: %v, want all three", seen)
	}
}
