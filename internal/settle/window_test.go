package settle

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/cluster"
	"github.com/tallyhoe/verdict/internal/outcome"
)

// A counter is a group that serves one queue at a fixed rate, whether or not
// anyone still waits for the answers.
type counter struct {
	queue          []Ticket
	served, failed int
}

func (c *counter) Send(t Ticket, _ *Request[byte], _ uint64)          { c.queue = append(c.queue, t) }
func (c *counter) Ask(cluster.NodeID, uint64, []outcome.ID, []Ticket) {}
func (c *counter) Locate(cluster.NodeID)                              {}

func (c *counter) Finish(r *Request[byte]) {
	if r.Outcome.Status == outcome.Committed {
		c.served++
	} else {
		c.failed++
	}
}

func TestImpatientCallersStillGetMostOfAnOverloadedGroup(t *testing.T) {
	const capacity, patience = 20, 250 * time.Millisecond // answers a millisecond
	c, now := new(counter), time.Hour
	g := New(Config{ElectionTimeout: electionTimeout, MaxPending: 1 << 20}, []cluster.NodeID{1}, c)
	g.Leader(now, 1, 3, 1)
	offer := func(rate, milliseconds int) {
		for c.served, c.failed = 0, 0; milliseconds > 0; milliseconds-- {
			for range rate {
				r := g.NewRequest()
				r.Kind, r.Deadline = Read, now+patience
				g.Submit(now, r)
			}
			now += time.Millisecond
			for i := 0; i < capacity && len(c.queue) > 0; i++ {
				t := c.queue[0]
				c.queue = c.queue[1:]
				g.Served(now, t)
			}
			if due := g.Due(); due != 0 && now >= due {
				g.Tick(now)
			}
		}
	}

	offer(capacity/2, 1000)
	if offer(3*capacity, 5000); c.served < 5000*capacity*9/10 {
		t.Errorf("in the surge %d were served in time, of a possible %d", c.served, 5000*capacity)
	}
	offer(capacity/2, 1000)
	if offer(capacity/2, 1000); c.failed > 0 || g.window.size != 0 || len(g.window.held) > 0 {
		t.Errorf("after the surge %d failed, and the window is %d with %d held", c.failed, g.window.size, len(g.window.held))
	}

	// A stall leaves a queue so long that every answer is for a caller who has left.
	c.queue = make([]Ticket, 1000*capacity)
	offer(3*capacity, 3000)
	if offer(3*capacity, 2000); c.served < 2000*capacity*8/10 {
		t.Errorf("after a stall %d were served in time, of a possible %d", c.served, 2000*capacity)
	}
}

func TestOneLateAnswerDoesNotThrottleASaleThatStartsFromIdle(t *testing.T) {
	s := newStory(t)
	for _, took := range []time.Duration{time.Millisecond, time.Millisecond, 30 * time.Millisecond, 70 * time.Millisecond} {
		s.submit('a', settled)
		s.now += took
		s.answer("n1 REQ a", committed)
	}
	if s.window.size == 0 {
		t.Fatal("the late answer did not narrow the window")
	}
	s.wait(time.Minute)
	s.lines = nil
	for range 1000 {
		s.submit('b', once)
	}
	s.expect(slices.Repeat([]string{"n1 REQ b FAILFAST TERM 3"}, 1000)...)
}
