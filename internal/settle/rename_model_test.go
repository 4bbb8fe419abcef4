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

// A harshModel also cancels IDs and forgets outcomes, and its replicas may answer about a closed term from an old state.
type harshModel struct {
	*model
	byID    map[outcome.ID]*harshID
	byWrite map[int][]*harshID
}

type harshID struct {
	modelWrite
	appliedIn uint64
	void      bool
}

func (m *harshModel) mayTakeEffect(id *harshID) bool { return !id.void && m.live(&id.modelWrite) }

func (m *harshModel) Send(t Ticket, r *Request[int], fence uint64) {
	id := m.byID[r.ID]
	if id == nil {
		if slices.ContainsFunc(m.byWrite[r.Data], func(old *harshID) bool { return !old.void }) {
			m.wrong = fmt.Errorf("write %d has a new ID, though an old one is not void", r.Data)
		}
		id = new(harshID)
		m.byID[r.ID], m.byWrite[r.Data] = id, append(m.byWrite[r.Data], id)
	}
	if m.fault(10) {
		m.later(func() { m.Unsent(m.now, t) })
		return
	}
	if m.fault(10) {
		m.later(func() { m.Failed(m.now, t) })
	}
	id.fences = append(id.fences, fence)
	m.later(func() {
		at := slices.Index(id.fences, fence)
		id.fences = slices.Delete(id.fences, at, at+1)
		m.reply(t, m.execute(id, fence))
	})
}

func (m *harshModel) execute(id *harshID, fence uint64) outcome.Outcome {
	switch {
	case fence != 0 && m.fault(5):
		return overloaded
	case id.applied:
		return committed
	case id.void || m.fault(4):
		id.void = true
		return outcome.Refusal(outcome.Cancelled)
	case fence != 0 && fence != m.term:
		return termClosed
	}
	id.applied, id.appliedIn = true, m.term
	if m.fault(4) { // its node hears of it only once it is forgotten
		return outcome.Outcome{Status: outcome.Expired}
	}
	return committed
}

func (m *harshModel) Ask(_ cluster.NodeID, term uint64, ids []outcome.ID, tickets []Ticket) {
	for k, t := range tickets {
		id := m.byID[ids[k]]
		m.later(func() {
			switch {
			case id.applied && (id.appliedIn <= term || !m.fault(2)):
				m.reply(t, committed)
			case id.void && !m.fault(2):
				m.reply(t, outcome.Refusal(outcome.Cancelled))
			case term < m.term:
				m.reply(t, termClosed)
			default:
				m.reply(t, open)
			}
		})
	}
}

func (m *harshModel) Finish(r *Request[int]) {
	last, status := m.byID[r.ID], r.Outcome.Status
	for _, id := range m.byWrite[r.Data] {
		if m.mayTakeEffect(id) && (status == outcome.NotApplied || id != last) {
			m.wrong = fmt.Errorf("write %d ends as %v, but one of its IDs is %+v", r.Data, r.Outcome, *id)
		}
	}
	if status == outcome.Committed && !last.applied {
		m.wrong = fmt.Errorf("write %d is called committed, but is %+v", r.Data, *last)
	}
}

func (m *harshModel) cancel(t Ticket, named outcome.ID) {
	id := m.byID[named]
	m.later(func() {
		o := committed
		if !id.applied {
			id.void, o = true, cancelled
		}
		m.later(func() { m.CancelAnswer(m.now, t, o) })
	})
}

func TestNewIDsAndResendsBesideQuestionsGiveNoWrongAnswer(t *testing.T) {
	playHarshly(t, func(*harshModel) {})
}

func TestLostHomesAndTheClientsOwnCancellationsGiveNoWrongAnswer(t *testing.T) {
	goingOn := 0
	playHarshly(t, func(m *harshModel) {
		m.SetHomes(Homes{Order: []cluster.NodeID{3, 2, 1}})
		m.cfg.Impatient = true
		m.cfg.Cancel = func(t Ticket, id outcome.ID) {
			if !m.pending.find(t).Cancelled {
				goingOn++
			}
			m.cancel(t, id)
		}
	})
	if goingOn == 0 {
		t.Error("no write was cancelled only for its verdict")
	}
}

func playHarshly(t *testing.T, prepare func(*harshModel)) {
	renamed := 0
	for seed := range uint64(1000) {
		m := &harshModel{
			model: &model{rand: rand.New(rand.NewPCG(seed, 1)), now: time.Hour, term: 1},
			byID:  map[outcome.ID]*harshID{}, byWrite: map[int][]*harshID{},
		}
		m.Group = New(Config{ElectionTimeout: electionTimeout, MaxPending: 100, Seed: seed}, []cluster.NodeID{1, 2, 3}, m)
		prepare(m)
		for len(m.writes) < 40 {
			if m.step(); m.rand.IntN(10) == 0 {
				r := m.draft()
				r.Fresh, r.OwnID = true, true
				m.Submit(m.now, r)
			}
		}
		m.calm = true
		for end := m.now + time.Minute; m.pending.len > 0 && m.now < end; {
			m.step()
		}
		if m.wrong != nil || m.pending.len > 0 {
			t.Fatalf("seed %d: %v, and %d writes are pending", seed, m.wrong, m.pending.len)
		}
		renamed += len(m.byID) - len(m.byWrite)
	}
	if renamed == 0 {
		t.Error("no write got a new ID")
	}
}
