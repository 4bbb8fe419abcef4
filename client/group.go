package client

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/cluster"
	"github.com/tallyhoe/verdict/internal/outcome"
	"github.com/tallyhoe/verdict/internal/settle"
)

type request = settle.Request[job]

// A job is the part of a request that the logic does not look at.
type job struct {
	body      []byte // the command's words, without REQ
	words     int
	versioned bool // it is a GETV
	wrote     func(Outcome)
	read      ReadFunc
}

// A group runs the logic for one consensus group on real time and real sockets.
//
// Invariants:
//  1. An event is given to logic between lock and unlock. A group's lock is taken
//     before a connection's, and never with another group's.
//  2. Callbacks run after the lock is released, on the goroutine of the event.
type group struct {
	client *Client
	id     cluster.GroupID
	key    string // any key of the group, for FATE and LOCATE

	mu     sync.Mutex
	logic  *settle.Group[job]
	epoch  uint64 // of the members last taken from the topology
	closed bool
	timer  *time.Timer
	armed  settle.Time // when the timer fires; zero if it is idle

	// These belong to the current event.
	now      settle.Time
	cause    error           // for whatever it finishes
	unsent   []settle.Ticket // what it could not send
	finished []finished
}

// finished is a callback that is ready to run.
type finished struct {
	outcome Outcome
	wrote   func(Outcome)
	read    ReadFunc
}

func newGroup(c *Client, id cluster.GroupID, members cluster.Members) *group {
	g := &group{client: c, id: id, key: keyOf(id, len(c.groups))}
	cfg := settle.Config{ElectionTimeout: c.electionTimeout, MaxPending: c.opts.MaxPending, Seed: rand.Uint64()}
	g.logic = settle.New(cfg, voters(members), (*driver)(g))
	return g
}

// keyOf finds a short key that belongs to a group.
func keyOf(id cluster.GroupID, groups int) string {
	var buf [16]byte
	for n := int64(0); ; n++ {
		if key := strconv.AppendInt(buf[:0], n, 36); cluster.GroupOf(cluster.Slot(key), groups) == id {
			return string(key)
		}
	}
}

// lock begins an event. Any request that it finishes is told the cause.
func (g *group) lock(now settle.Time, cause error) {
	g.mu.Lock()
	g.now, g.cause = max(g.now, now), cause
}

// unlock ends an event. Any read that it served is given the items.
func (g *group) unlock(items []Item) {
	for i := 0; i < len(g.unsent); i++ {
		g.logic.Unsent(g.now, g.unsent[i])
	}
	g.unsent = g.unsent[:0]
	g.arm()

	var one [1]finished // the usual case, kept off the heap
	ready := append(one[:0], g.finished...)
	clear(g.finished)
	g.finished = g.finished[:0]
	g.mu.Unlock()

	for i := range ready {
		if f := &ready[i]; f.wrote != nil {
			f.wrote(f.outcome)
		} else {
			f.read(items, f.outcome.Err)
		}
	}
}

func (g *group) arm() {
	due := g.logic.Due()
	if due == 0 || g.armed != 0 && g.armed <= due {
		return
	}
	if g.armed = due; g.timer == nil {
		g.timer = time.AfterFunc(due-g.now, g.tick)
	} else {
		g.timer.Reset(due - g.now)
	}
}

func (g *group) tick() {
	g.lock(g.client.now(), ErrTimeout)
	g.armed = 0
	g.logic.Tick(g.now)
	g.unlock(nil)
}

// A handle lets a request be abandoned.
type handle struct {
	group  *group
	ticket settle.Ticket
}

// submit starts the request that fill describes, or finishes it at once if there
// is a reason to refuse it.
func (g *group) submit(now settle.Time, refuse error, fill func(*request)) handle {
	g.lock(now, ErrOverloaded)
	r := g.logic.NewRequest()
	fill(r)
	r.Deadline = g.now + g.client.opts.Timeout
	if g.closed {
		refuse = ErrClosed
	}
	h := handle{group: g}
	if refuse != nil {
		g.cause = refuse
		g.logic.Decline(g.now, r)
	} else {
		h.ticket = g.logic.Submit(g.now, r)
	}
	g.unlock(nil)
	return h
}

func (h handle) abandon(cause error) {
	g := h.group
	g.lock(g.client.now(), cause)
	g.logic.Abandon(g.now, h.ticket)
	g.unlock(nil)
}

func (g *group) close() {
	g.lock(g.client.now(), ErrClosed)
	g.closed = true
	g.logic.AbandonAll(g.now)
	g.unlock(nil)
}

func (g *group) leader() cluster.NodeID {
	g.mu.Lock()
	defer g.mu.Unlock()
	_, leader := g.logic.Route()
	return leader
}

// A driver is a group as its logic sees it. The group's lock is held.
type driver group

func (d *driver) Send(t settle.Ticket, r *request, fence uint64) {
	x := exchange{group: (*group)(d), kind: r.Kind, ticket: t, id: r.ID}
	if r.Kind == settle.Read {
		x.items = int32(r.Data.words - 1)
		x.versioned = r.Data.versioned
	} else {
		x.group.observe(Attempted, t, r.ID, fence, Outcome{})
	}
	d.send(t.Node, x, func(dst []byte) []byte { return appendRequest(dst, r, fence) })
}

func (d *driver) Ask(node cluster.NodeID, term uint64, ids []ID, tickets []settle.Ticket) {
	q := &question{slices.Clone(ids), slices.Clone(tickets)}
	x := exchange{group: (*group)(d), kind: settle.Fate, question: q}
	for t, id := range x.tickets() {
		x.group.observe(Asked, t, id, term, Outcome{})
	}
	d.send(node, x, func(dst []byte) []byte { return appendFate(dst, d.key, term, ids) })
}

func (d *driver) Locate(node cluster.NodeID) {
	d.send(node, exchange{group: (*group)(d), kind: locate}, func(dst []byte) []byte {
		return appendCommand(dst, "LOCATE", d.key)
	})
}

func (d *driver) send(to cluster.NodeID, x exchange, encode func([]byte) []byte) {
	n := d.client.directory.Load().byID[to]
	if n == nil {
		d.client.refreshSoon()
	} else if n.send(x, encode) {
		return
	}
	for t, id := range x.tickets() {
		if x.kind != settle.Read {
			x.group.observe(Answered, t, id, 0, Outcome{Status: Unknown, ID: id, Err: errUnsent})
		}
		d.unsent = append(d.unsent, t)
	}
}

// keptBody is the largest command buffer that is worth keeping for reuse.
const keptBody = 16 << 10

func (d *driver) Finish(r *request) {
	o := publish(r.ID, r.Outcome, d.cause)
	o.Attempts, o.Refusals = r.Attempts, r.Refusals
	if r.FirstVerdict != 0 {
		o.FirstVerdict = r.FirstVerdict - r.Started
	}
	if r.Outcome.Status == outcome.Unknown {
		o.Term = r.OpenTerm()
	}
	d.finished = append(d.finished, finished{o, r.Data.wrote, r.Data.read})
	if r.Data = (job{body: r.Data.body}); cap(r.Data.body) > keptBody {
		r.Data.body = nil
	}
}

func (g *group) observe(kind EventKind, t settle.Ticket, id ID, term uint64, answer Outcome) {
	if g.client.opts.Observe == nil {
		return
	}
	e := Event{Kind: kind, ID: id, Group: int(g.id), Exchange: t.Serial(), Term: term, Answer: answer}
	if n := g.client.directory.Load().byID[t.Node]; n != nil {
		e.Node = n.name
	}
	g.client.opts.Observe(e)
}
