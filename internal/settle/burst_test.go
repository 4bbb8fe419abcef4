package settle

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Bursts narrow the window, while the group moves and the client takes fallbacks.
func TestBurstsGetNoWrongAnswer(t *testing.T) {
	var held, fellBack bool
	for seed := range uint64(300) {
		m := &model{rand: rand.New(rand.NewPCG(seed, 2)), now: time.Hour, term: 1}
		m.Group = New(Config{ElectionTimeout: electionTimeout, MaxPending: 256, Seed: seed}, []cluster.NodeID{1, 2, 3}, m)
		m.SetFallbacks([]cluster.NodeID{5, 8, 9})
		for end := m.now + time.Minute; !m.calm || m.pending.len > 0; m.calm = len(m.writes) >= 200 {
			if m.step(); !m.calm {
				m.disturb()
			} else if len(m.route.view) > 0 {
				m.SetView(m.now, nil)
			}
			if err := errors.Join(m.wrong, m.checkBooks()); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			} else if m.now > end {
				t.Fatalf("seed %d: a write is still pending after a minute", seed)
			}
			held, fellBack = held || m.held.len > 0, fellBack || m.route.best().fallback
		}
	}
	if !held || !fellBack {
		t.Errorf("a request was held: %v; a fallback was taken: %v", held, fellBack)
	}
}

func (m *model) disturb() {
	switch m.rand.IntN(50) {
	case 0:
		for range m.rand.IntN(56) { // an ID is one byte
			r := m.draft()
			r.Once = r.Once && r.Fresh // or a full window would rightly make it unknown
			m.Submit(m.now, r)
		}
	case 1:
		var nodes []cluster.NodeID
		for _, i := range m.rand.Perm(6)[:1+m.rand.IntN(4)] {
			nodes = append(nodes, cluster.NodeID(1+i))
		}
		m.Replicas(m.now, nodes)
	case 2:
		view := View{}
		for range m.rand.IntN(8) {
			view[cluster.NodeID(1+m.rand.IntN(9))] = Health{Silent: m.fault(2), Avoided: m.fault(2)}
		}
		m.SetView(m.now, view)
	case 3:
		m.allow(1+m.rand.IntN(20), time.Duration(m.rand.IntN(100))*time.Millisecond)
	}
}

// checkBooks holds the group's counts against its requests.
func (m *model) checkBooks() error {
	held, blocked, out := 0, 0, map[cluster.NodeID]int{}
	charged, queued := map[*account]int{}, map[*account]int{}
	for r := range m.pending.all() {
		switch {
		case r.held && (r.at != 0 || r.state == fenced):
			return fmt.Errorf("write %d is held, though it is out or open", r.Data)
		case r.held:
			held++
		case r.blocked && r.at != 0:
			return fmt.Errorf("write %d is blocked, though it is out", r.Data)
		case r.blocked:
			blocked++
		case r.at != 0 && m.route.peer(r.at) == nil:
			return fmt.Errorf("write %d is at n%d, which is no peer", r.Data, r.at)
		}
		out[r.at]++
		charged[r.charged] += r.Cost
		queued[r.queuedAt] += r.Cost
	}
	for _, a := range m.accounts {
		if o := a.outbox; a.cost != charged[a] || o.outstanding != a.posted || o.waiting != queued[a] {
			return fmt.Errorf("n%d is charged %d and has %d waiting, but the books say %+v, %d and %d", a.node, charged[a], queued[a], *a, o.outstanding, o.waiting)
		}
	}
	for _, p := range m.route.peers {
		if p.out != out[p.node] {
			return fmt.Errorf("n%d holds %d writes, not %d", p.node, out[p.node], p.out)
		}
	}
	switch {
	case held != m.held.len:
		return fmt.Errorf("%d writes are held, not %d", held, m.held.len)
	case blocked != m.blocked:
		return fmt.Errorf("%d writes are blocked, not %d", blocked, m.blocked)
	case m.pending.len > 0 && m.Due() == 0 || len(m.questions) > 0:
		return errors.New("something waits for a tick or a question that will not come")
	}
	return nil
}
