package settle

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// An impatientModel may refuse any write that cannot take effect, and has reads too.
type impatientModel struct {
	*model
	reads   []int // how often each has finished
	refused int

	endedBlocked int // writes with Once that the client ended because no node took them
}

func (m *impatientModel) Send(t Ticket, r *Request[int], fence uint64) {
	switch {
	case r.Kind == Write:
		m.model.Send(t, r, fence)
	case m.fault(10):
		m.later(func() { m.Unsent(m.now, t) })
	case m.fault(8):
		m.later(func() { m.Failed(m.now, t) })
	default:
		i := r.Data
		m.later(func() {
			if p := m.pending.find(t); p != nil && (p.Kind != Read || p.Data != i) {
				m.wrong = fmt.Errorf("read %d's answer goes to another", i)
			}
			m.Served(m.now, t)
		})
	}
}

func (m *impatientModel) Finish(r *Request[int]) {
	if r.Kind == Read {
		m.reads[r.Data]++
		if m.reads[r.Data] > 1 {
			m.wrong = fmt.Errorf("read %d finished twice", r.Data)
		}
		if r.Outcome.Status != outcome.Committed && r.Outcome.Reason != outcome.Overloaded {
			m.wrong = fmt.Errorf("read %d has no deadline, and is %v, for which the driver has no error", r.Data, r.Outcome)
		}
		return
	}
	if r.Once && r.Shed && r.Outcome.Reason == outcome.NoLeader {
		m.endedBlocked++
	}
	if r.Outcome.Status == outcome.NotApplied && r.Outcome.Reason == outcome.Overloaded {
		m.refused++
		r.Deadline = 1 // so that the model allows the refusal, and still checks that it is true
	}
	m.model.Finish(r)
}

func TestImpatientBurstsGetNoWrongAnswer(t *testing.T) {
	refused := 0
	for seed := range uint64(300) {
		m := &impatientModel{model: &model{rand: rand.New(rand.NewPCG(seed, 3)), now: time.Hour, term: 1}}
		m.Group = New(Config{ElectionTimeout: electionTimeout, MaxPending: 9999, Seed: seed, Impatient: true}, []cluster.NodeID{1, 2, 3}, Driver[int](m))
		m.SetFallbacks([]cluster.NodeID{5, 8, 9})
		for end := m.now + time.Minute; !m.calm || m.pending.len > 0; m.calm = len(m.writes) >= 200 {
			m.step()
			if !m.calm {
				m.disturb()
				if m.fault(200) {
					m.bestOutbox().judge.until = m.now + 3*electionTimeout // as if another group had proved an overload
				}
				if m.fault(10) {
					r := m.NewRequest()
					r.Kind, r.Data, r.Spread = Read, len(m.reads), m.fault(2)
					m.reads = append(m.reads, 0)
					m.Submit(m.now, r)
				}
			} else if len(m.route.view) > 0 {
				m.SetView(m.now, nil)
			}
			if err := errors.Join(m.wrong, m.checkBooks()); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			} else if m.now > end {
				t.Fatalf("seed %d: a request is still pending after a minute", seed)
			}
		}
		for i, w := range m.writes {
			if w.finished == 0 || w.finished == outcome.NotApplied && m.live(&w) {
				t.Fatalf("seed %d: write %d is %+v", seed, i, w)
			}
		}
		refused += m.refused
	}
	if refused == 0 {
		t.Error("no write was refused")
	}
}

// The client reaches no node for longer than a write with Once waits, while answers still come.
func TestWritesThatEndWhileBlockedGetNoWrongAnswer(t *testing.T) {
	silence := View{1: {Silent: true}, 2: {Silent: true}, 3: {Silent: true}}
	ended := 0
	for seed := range uint64(200) {
		m := &impatientModel{model: &model{rand: rand.New(rand.NewPCG(seed, 4)), now: time.Hour, term: 1}}
		m.Group = New(Config{ElectionTimeout: electionTimeout, MaxPending: 9999, Seed: seed, Impatient: true}, []cluster.NodeID{1, 2, 3}, Driver[int](m))
		for end := m.now + time.Minute; !m.calm || m.pending.len > 0; m.calm = len(m.writes) >= 200 {
			m.step()
			switch {
			case m.calm || m.fault(200):
				m.SetView(m.now, nil)
			case m.fault(50):
				m.SetView(m.now, silence)
			case m.fault(5):
				m.Submit(m.now, m.draft())
			}
			if err := errors.Join(m.wrong, m.checkBooks()); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			} else if m.now > end {
				t.Fatalf("seed %d: a request is still pending after a minute", seed)
			}
		}
		for i, w := range m.writes {
			if w.finished == 0 || w.finished == outcome.NotApplied && m.live(&w) {
				t.Fatalf("seed %d: write %d is %+v", seed, i, w)
			}
		}
		ended += m.endedBlocked
	}
	if ended == 0 {
		t.Error("no write ended while it was blocked")
	}
}
