package admission

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/settle"
)

const (
	capacity        = coreRate / 1000 // answers a millisecond
	electionTimeout = 200 * time.Millisecond
)

// A model is a node with real queues in front of one bottleneck, and clients with
// the Go client's real logic. The bottleneck serves at a fixed rate, whether or
// not anyone still waits for the answers.
type model struct {
	w       *world.World
	queues  [2]Queue      // by group
	delay   time.Duration // before a taken request can be served
	lag     time.Duration // of every answer, on its way to the client
	taken   []*visit      // nil for work that is nobody's
	replies []*visit
	callers []*caller

	slowest time.Duration // from taking to serving, in the last offer
}

// A visit is one attempt.
type visit struct {
	request.Request
	caller              *caller
	ticket              settle.Ticket
	sent, taken, served time.Duration
}

func (*visit) Finished(*request.Request) {}

// A caller is one client of one group.
type caller struct {
	*settle.Group[byte]
	m       *model
	source  int64
	group   cluster.GroupID
	timeout time.Duration
	monitor *settle.Monitor
	link    settle.Link
	located []time.Duration // when each LOCATE was sent
	rate    int             // requests a millisecond, if it is not the offer's

	sent, served, failed int
	slowest              time.Duration // until a request finished in any way
}

func newModel() *model {
	m := &model{w: &world.World{Settings: world.Settings{ElectionTimeout: electionTimeout}}}
	m.w.Now.Running = time.Hour
	m.queues = [2]Queue{New(m.w), New(m.w)}
	return m
}

func (m *model) now() time.Duration { return m.w.Now.Running }

// join adds a caller with the given timeout, or with the client's defaults if that is zero.
func (m *model) join(timeout time.Duration) *caller {
	c := &caller{m: m, source: int64(len(m.callers)), timeout: timeout}
	cfg := settle.Config{ElectionTimeout: m.w.ElectionTimeout, MaxPending: 1 << 20}
	if timeout == 0 {
		c.timeout, cfg.Impatient = 10*time.Second, true
	}
	c.Group = settle.New(cfg, []cluster.NodeID{1}, c)
	c.monitor, c.link = settle.NewMonitor(c.Locate), settle.Link{Node: 1, Owes: true}
	c.Leader(m.now(), 1, 3, 1)
	m.callers = append(m.callers, c)
	return c
}

func (c *caller) Send(t settle.Ticket, _ *settle.Request[byte], _ uint64) {
	v := &visit{caller: c, ticket: t, sent: c.m.now()}
	v.Request = request.Request{Kind: request.Read, Group: c.group, Source: c.source, Owner: v}
	c.sent++
	if c.m.queues[c.group].Offer(&v.Request) {
		c.m.take(v)
	}
}

func (*caller) Ask(cluster.NodeID, uint64, []outcome.ID, []settle.Ticket) {}

// Locate waits for no queue of the node's, but its answer has the same lag as others.
func (c *caller) Locate(cluster.NodeID) { c.located = append(c.located, c.m.now()) }

func (c *caller) Finish(r *settle.Request[byte]) {
	c.slowest = max(c.slowest, c.m.now()-r.Started)
	if r.Outcome.Status == outcome.Committed {
		c.served++
	} else {
		c.failed++
	}
}

func (c *caller) submit(n int) {
	for range n {
		r := c.NewRequest()
		r.Kind, r.Deadline = settle.Read, c.m.now()+c.timeout
		c.Submit(c.m.now(), r)
	}
}

// holdsNothing reports whether c sends a burst all at once.
func (c *caller) holdsNothing() bool {
	const burst = 10_000
	c.sent = 0
	c.submit(burst)
	return c.sent == burst
}

func (m *model) take(v *visit) {
	v.taken = m.now()
	m.taken = append(m.taken, v)
}

// offer has each caller make so many requests a millisecond. It returns the most
// that the node had at once, taken or waiting, in milliseconds of work.
func (m *model) offer(rate, milliseconds int) (longest int) {
	m.slowest = 0
	for _, c := range m.callers {
		c.served, c.failed, c.slowest = 0, 0, 0
	}
	for range milliseconds {
		for _, c := range m.callers {
			if c.rate != 0 {
				c.submit(c.rate)
			} else {
				c.submit(rate)
			}
		}
		m.w.Now.Running += time.Millisecond
		longest = max(longest, len(m.taken)+m.w.Load.Waiting)
		m.serve()
		m.reply()
	}
	return longest / capacity
}

func (m *model) serve() {
	for i := 0; i < capacity && len(m.taken) > 0; i++ {
		v := m.taken[0]
		if v != nil && m.now()-v.taken < m.delay {
			break
		}
		m.taken = m.taken[1:]
		if v != nil {
			v.served, m.slowest = m.now(), max(m.slowest, m.now()-v.taken)
			m.queues[v.Group].Done(&v.Request, true)
			m.replies = append(m.replies, v)
		}
	}
	for i := range m.queues {
		for e, ok := m.queues[i].Next(); ok; e, ok = m.queues[i].Next() {
			m.take(e.Request.Owner.(*visit))
		}
	}
}

func (m *model) reply() {
	for ; len(m.replies) > 0 && m.now()-m.replies[0].served >= m.lag; m.replies = m.replies[1:] {
		v := m.replies[0]
		v.caller.link.Heard, v.caller.link.ReplyTime = m.now(), m.now()-v.sent
		if v.Delayed {
			v.caller.Delayed(m.now(), 1)
		}
		v.caller.Served(m.now(), v.ticket)
	}
	for _, c := range m.callers {
		c.poll()
	}
}

func (c *caller) poll() {
	now := c.m.now()
	for ; len(c.located) > 0 && now-c.located[0] >= c.m.lag; c.located = c.located[1:] {
		c.link.Heard, c.link.ReplyTime = now, now-c.located[0]
		c.Leader(now, 1, 3, 1)
	}
	settings := cluster.Settings{ElectionTimeout: c.m.w.ElectionTimeout, SuspectAfter: 20 * time.Millisecond}
	if view, changed := c.monitor.Poll(now, settings, []settle.Link{c.link}); changed {
		c.SetView(now, view)
	}
	if due := c.Due(); due != 0 && now >= due {
		c.Tick(now)
	}
}
