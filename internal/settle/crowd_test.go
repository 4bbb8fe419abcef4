package settle

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A crowd is thousands of clients with the real Monitor and Group, and five nodes that share their cores.
// They visit the connections that have input in turn, and answer all that each has sent. Nothing fails.
type crowd struct {
	now      Time
	rand     *rand.Rand
	turn     time.Duration // as the nodes name it
	cores    time.Duration
	members  []*member
	waiting  []*socket
	dials    []*socket // that have yet to be accepted
	accepted int       // of those that wait
	busy     Time      // the cores are, until then
	crowdTally
}

type crowdTally struct {
	served, extra int // requests; and pings, LOCATEs, questions and copies that were sent
	slowest       time.Duration
}

// What a core spends, about as on the small nodes of journal/bugs/surge-5-a-surge-became-a-collapse.md.
const (
	dialTime    = time.Millisecond
	visitTime   = 150 * time.Microsecond
	commandTime = 15 * time.Microsecond
)

const acceptBatch = 5 * 64 // of all nodes together

// A member is one client of a crowd.
type member struct {
	*Group[bool] // whether the request has been sent
	crowd        *crowd
	monitor      *Monitor
	sockets      [5]socket
	links        [5]Link
	open         int
	located      []cluster.NodeID
	turnTaken    Time
}

// A socket is a connection, and what the node has yet to read from it.
type socket struct {
	member   *member
	link     *Link
	dialled  bool
	input    []func() (served bool)
	since    Time
	locating bool
}

func newCrowd(clients int, cores, turn time.Duration) *crowd {
	c := &crowd{now: time.Hour, rand: rand.New(rand.NewPCG(1, 2)), cores: cores, turn: turn}
	for n := range clients {
		m := &member{crowd: c}
		m.monitor = NewMonitor(func(node cluster.NodeID) { m.sendExtra(node, func() bool { return false }) })
		m.Group = New(Config{ElectionTimeout: electionTimeout, MaxPending: 1 << 20, Seed: c.rand.Uint64(), TakeTurn: m.takeTurn}, []cluster.NodeID{1, 2, 3, 4, 5}, Driver[bool](m))
		m.Leader(c.now, 1, 3, 1)
		for i := range m.sockets {
			m.links[i] = Link{Node: cluster.NodeID(1 + i), Turn: turn}
			m.sockets[i] = socket{member: m, link: &m.links[i], dialled: i == 0 || n%8 > 0} // most have called Connect
		}
		c.members = append(c.members, m)
	}
	return c
}

func (m *member) transmit(node cluster.NodeID, answer func() (served bool)) {
	l := &m.sockets[node-1]
	if len(l.input) == 0 {
		l.since = m.crowd.now
		m.crowd.enqueue(l)
	}
	l.input, l.link.Owes, l.link.Connecting = append(l.input, answer), true, !l.dialled
}

func (m *member) sendExtra(node cluster.NodeID, answer func() (served bool)) {
	m.crowd.extra++
	m.transmit(node, answer)
}

func (m *member) Send(t Ticket, r *Request[bool], _ uint64) {
	if r.Data {
		m.crowd.extra++
	}
	r.Data = true
	write := r.Kind == Write
	m.transmit(t.Node, func() bool {
		if write {
			m.Answer(m.crowd.now, t, committed, 0)
		} else {
			m.Served(m.crowd.now, t)
		}
		return true
	})
}

func (m *member) Ask(node cluster.NodeID, _ uint64, _ []outcome.ID, tickets []Ticket) {
	for _, t := range tickets {
		m.sendExtra(node, func() bool { m.Answer(m.crowd.now, t, committed, 0); return true })
	}
}

// Locate does as the engine's locator: it has one question out, and asks no node that it has lately heard.
func (m *member) Locate(node cluster.NodeID) {
	switch l, c := &m.sockets[node-1], m.crowd; {
	case c.now-l.link.Heard < electionTimeout+c.turn:
		m.located = append(m.located, node)
	case !l.locating:
		l.locating = true
		m.sendExtra(node, func() bool { l.locating, m.located = false, append(m.located, node); return false })
	}
}

func (m *member) takeTurn(now Time) bool {
	if now-m.turnTaken < m.crowd.turn {
		return false
	}
	m.turnTaken = now
	return true
}

func (*member) EndsHold(*Request[bool]) bool { return false }

func (m *member) Finish(r *Request[bool]) {
	c := m.crowd
	m.open, c.slowest = m.open-1, max(c.slowest, c.now-r.Started)
	if r.Outcome.Status == outcome.Committed {
		c.served++
	}
}

func (m *member) call() {
	r := m.NewRequest()
	r.Kind, r.Deadline, r.Data = Read, m.crowd.now+10*time.Second, false
	if m.crowd.rand.IntN(6) == 0 {
		r.Kind, r.Fresh = Write, true
	}
	m.open++
	m.Submit(m.crowd.now, r)
}

func (m *member) poll(now Time) {
	if view, changed := m.monitor.Poll(now, settings, m.links[:]); changed {
		m.SetView(now, view)
	}
	if due := m.Due(); due != 0 && now >= due {
		m.Tick(now)
	}
	located := m.located
	m.located = nil
	for _, node := range located {
		m.Leader(now, node, 3, 1)
	}
}

// enqueue leaves a new connection in the kernel's queue, if the node has accepted its batch.
func (c *crowd) enqueue(l *socket) {
	switch {
	case l.dialled:
	case c.accepted < acceptBatch:
		c.accepted++
	default:
		c.dials = append(c.dials, l)
		return
	}
	c.waiting = append(c.waiting, l)
}

func (c *crowd) visit(l *socket) {
	input, served := l.input, false
	c.busy += (visitTime + time.Duration(len(input))*commandTime) / c.cores
	if !l.dialled {
		c.busy += dialTime / c.cores
		c.accepted--
	}
	if !l.dialled && len(c.dials) > 0 {
		c.enqueue(c.dials[0])
		c.dials = c.dials[1:]
	}
	l.input, l.dialled = nil, true
	l.link.Owes, l.link.Connecting, l.link.Heard, l.link.ReplyTime = false, false, c.now, c.now-l.since
	for _, answer := range input {
		served = answer() || served
	}
	l.link.Pong = !served
}

// run has each client keep so many calls open, and makes so many more in each poll, at random clients.
func (c *crowd) run(d time.Duration, each, more int) crowdTally {
	c.crowdTally = crowdTally{}
	for end := c.now + d; c.now < end; c.now += PollInterval {
		for c.busy = max(c.busy, c.now-PollInterval); c.busy < c.now && len(c.waiting) > 0; c.waiting = c.waiting[1:] {
			c.visit(c.waiting[0])
		}
		for range more {
			c.members[c.rand.IntN(len(c.members))].call()
		}
		for _, m := range c.members {
			for m.open < each {
				m.call()
			}
			if m.open > 0 {
				m.poll(c.now)
			}
		}
	}
	return c.crowdTally
}

// surge returns the share of the capacity that was served once a surge was under way, what else was sent in a second of it, and the calm from 2 s after it.
func (c *crowd) surge() (percent, extra int, after crowdTally) {
	const each, calm, length = 4, 3, 4 * time.Second
	capacity := c.cores * each * length / (visitTime + each*commandTime)
	c.run(time.Second/2, 0, calm)
	c.run(length, each, 0)
	during := c.run(length, each, 0)
	c.run(2*time.Second, 0, calm)
	return 100 * during.served / int(capacity), during.extra / int(length/time.Second), c.run(time.Second/2, 0, calm)
}

func TestACrowdIsServedInASurgeAndIsWellAfterIt(t *testing.T) {
	long(t)
	for clients, cores := range map[int]time.Duration{470: 1, 2000: 1, 6000: 3} {
		t.Run(fmt.Sprint(clients, " clients"), func(t *testing.T) {
			t.Parallel()
			percent, extra, after := newCrowd(clients, cores, flow.Turn(clients)).surge()
			if percent < 80 || after.served < 400 || after.slowest > electionTimeout/4 {
				t.Errorf("%d%% of the capacity was served, beside %d other commands a second; afterwards: %+v", percent, extra, after)
			}
		})
	}
}

func TestACrowdThatHasNotConnectedIsServedInASurge(t *testing.T) {
	long(t)
	open := mark.OpenBug(t, "surge-6", "of the capacity was served")
	c := newCrowd(2000, 1, flow.Turn(2000))
	for _, m := range c.members {
		for i := 1; i < len(m.sockets); i++ {
			m.sockets[i].dialled = false
		}
	}
	if percent, _, _ := c.surge(); percent < 80 {
		open.Errorf("%d%% of the capacity was served", percent)
	}
}

// This shows that the model has what made the real system collapse.
func TestACrowdThatDoesNotKnowItsSizeCollapses(t *testing.T) {
	long(t)
	if percent, extra, after := newCrowd(2000, 1, 0).surge(); percent > 50 {
		t.Errorf("%d%% of the capacity was served, beside %d other commands a second; afterwards: %+v", percent, extra, after)
	}
}
