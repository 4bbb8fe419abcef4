package engine

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/settle"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// This file sends calls by their groups' shortcuts: see [settle.Shortcut]. Such a call is direct until it succeeds, or its group adopts it.

// largestDirect is the size of the largest command that may be direct.
const largestDirect = 2 << 10

// directCalls is a client's direct calls, and its groups' shortcuts. Its lock is taken after a group's, and before an outbox's.
//
// Invariants:
//  1. A call is direct only while the shortcut by which it went is open. Only a group's event opens or closes one.
//  2. A call that has been adopted is in neither list, and is never used again.
//  3. While any call is direct, the timer is armed. It then counts as a busy group.
type directCalls struct {
	mu        sync.Mutex
	count     int // each read in a bundle counts
	armed     bool
	free      []*directCall
	shortcuts []shortcut // by group

	all   []*directCall
	timer *time.Timer
}

// A shortcut fills one line of the cache.
type shortcut struct {
	settle.Shortcut
	node  *node // nil while it is closed
	calls int
}

// A directCall is what its group would need to adopt it.
type directCall struct {
	caller  Caller // nil while it is free
	sent    settle.Time
	use     uint32 // counts the calls that it has ended
	group   cluster.GroupID
	cost    int32
	joined  int32
	words   int32
	items   int32
	kind    settle.Kind
	adopted bool

	versioned, whole, ownID, once, patient bool

	body   []byte
	id     outcome.ID
	ticket settle.Ticket // once it is adopted
	small  [88]byte      // for the body of a read
}

// submitDirect sends the request that fill describes by g's shortcut, and reports whether it could.
func (c *Client) submitDirect(id cluster.GroupID, now settle.Time, fill func(*Request)) (h Handle, ok bool) {
	prefetch.Object(&c.direct.shortcuts[id])
	spare := spareRequests.Get().(*spareRequest)
	defer spare.recycle(spare.Data.Body)
	r, g := &spare.Request, c.groups[id]
	fill(r)
	r.Cost, r.Spread = costOf(r), c.opts.SpreadReads
	if !r.MayTakeShortcut() || len(r.Data.Body) > largestDirect || c.overfull() {
		return h, false
	}
	call, use, n, fence := c.enterDirect(id, now, r)
	if call == nil {
		return h, false
	}
	x := exchangeFor(g, r)
	x.direct, x.sent, x.shortcut = call, now, prefetch.At(&c.direct.shortcuts[id])
	var name groupName
	if r.Kind == settle.Write && c.directory.Load().level >= cluster.NamedGroupLevel {
		name = appendName(spare.parsed.fewBytes[:0], id)
	}
	if !n.send(x, func(dst []byte) []byte { return appendRequest(dst, r, fence, name) }) {
		g.lock(now, ErrOverloaded)
		g.unsent = append(g.unsent, g.ticketOf(&x))
		g.endStart()
	}
	return Handle{group: g, direct: call, use: use}, true
}

// enterDirect makes r a direct call, unless it returns nil. It returns where to send it, and with which fence.
func (c *Client) enterDirect(id cluster.GroupID, now settle.Time, r *Request) (call *directCall, use uint32, to *node, fence uint64) {
	d := &c.direct
	d.mu.Lock()
	defer d.mu.Unlock()
	s := &d.shortcuts[id]
	if s.node == nil || d.count+r.Joined >= settle.MostDirect {
		return nil, 0, nil, 0
	}
	if len(d.free) == 0 {
		d.all = append(d.all, new(directCall))
		d.free = append(d.free, d.all[len(d.all)-1])
	}
	call = d.free[len(d.free)-1]
	prefetch.Object(call)
	if !s.Enter(now, r.Cost) {
		return nil, 0, nil, 0
	}
	d.free, d.count, s.calls = d.free[:len(d.free)-1], d.count+1+r.Joined, s.calls+1
	call.take(r)
	call.group, call.sent = id, now
	if !d.armed {
		d.armed = true
		d.timer.Reset(c.adoptAfter())
		c.groupBusy()
	}
	return call, call.use, s.node, s.Term
}

func (call *directCall) take(r *Request) {
	job := &r.Data
	call.kind, call.id, call.ownID, call.once, call.patient = r.Kind, r.ID, r.OwnID, r.Once, r.Patient
	call.cost, call.joined, call.words, call.items = int32(r.Cost), int32(r.Joined), int32(job.Words), job.Items
	call.caller, call.versioned, call.whole = job.Caller, job.Versioned, job.Whole
	room := call.small[:0]
	if len(job.Body) > len(call.small) {
		room = (*directBodies.Get().(*[largestDirect]byte))[:0]
	}
	call.body = append(room, job.Body...)
}

// directBodies holds the memory for larger bodies. That which was used last is the likeliest to be in the cache.
var directBodies = sync.Pool{New: func() any { return new([largestDirect]byte) }}

// give fills in the request that call has been taken from.
func (call *directCall) give(r *Request) {
	r.Kind, r.ID, r.OwnID, r.Once, r.Patient = call.kind, call.id, call.ownID, call.once, call.patient
	r.Fresh, r.Cost, r.Joined = call.kind == settle.Write, int(call.cost), int(call.joined)
	r.Data = Job{
		Body: append(r.Data.Body[:0], call.body...), Words: int(call.words), Items: call.items,
		Versioned: call.versioned, Whole: call.whole, Caller: call.caller,
	}
}

// remove has call be direct no longer.
func (d *directCalls) remove(call *directCall) {
	if len(call.body) > len(call.small) {
		directBodies.Put((*[largestDirect]byte)(call.body[:largestDirect]))
	}
	call.caller, call.body = nil, nil
	d.count -= 1 + int(call.joined)
	d.shortcuts[call.group].calls--
}

// finishDirect ends a call that has succeeded, if it is still direct, and reports whether it was.
func (rc *receiver) finishDirect(x *exchange, o outcome.Outcome, err error) bool {
	c, d, call := rc.client, &rc.client.direct, x.direct
	if call == nil {
		return false
	}
	d.mu.Lock()
	if call.adopted {
		d.mu.Unlock()
		return false
	}
	caller, took := call.caller, max(rc.now-call.sent, 0)
	woken := d.shortcuts[call.group].Served(rc.now, took, int(call.cost))
	d.remove(call)
	call.use++
	d.free = append(d.free, call)
	d.mu.Unlock()

	c.noteServed(rc.now)
	if woken != nil {
		c.takeTurns(woken)
	}
	report := Report{Outcome: o, ID: x.id, Err: err, Attempts: 1, FirstVerdict: took, SlowestAttempt: settle.Attempt{Ended: took}}
	callBack([]finished{{report, caller}}, rc.items)
	return true
}

// ticketOf returns x's ticket, which a direct call first has to get. The lock is held.
func (g *group) ticketOf(x *exchange) settle.Ticket {
	if x.direct == nil {
		return x.ticket
	}
	if !x.direct.adopted { // which only the holder of the lock changes
		g.closeShortcut()
	}
	return x.direct.ticket
}

// ticketOfUse is ticketOf for a call that may have succeeded, and be another's by now. It then returns the zero Ticket.
func (g *group) ticketOfUse(call *directCall, use uint32) settle.Ticket {
	g.closeShortcut()
	d := &g.client.direct
	d.mu.Lock()
	defer d.mu.Unlock()
	if call.use != use {
		return settle.Ticket{}
	}
	return call.ticket
}

// closeShortcut has g adopt its direct calls. The lock is held. The end of the event may open another.
func (g *group) closeShortcut() {
	if g.way == (settle.Way{}) {
		return
	}
	g.way = settle.Way{}
	c, d := g.client, &g.client.direct
	d.mu.Lock()
	defer d.mu.Unlock()
	s := &d.shortcuts[g.id]
	var own []*directCall
	if s.calls > 0 {
		d.all = slices.DeleteFunc(d.all, func(call *directCall) bool {
			isOwn := call.caller != nil && call.group == g.id
			if isOwn {
				own = append(own, call)
			}
			return isOwn
		})
	}
	slices.SortFunc(own, func(a, b *directCall) int { return cmp.Compare(a.sent, b.sent) })
	for _, call := range own {
		r := g.logic.NewRequest()
		call.give(r)
		r.Deadline, g.now = call.sent+c.opts.Timeout, max(g.now, call.sent)
		call.adopted, call.ticket = true, g.logic.Adopt(g.now, call.sent, &s.Shortcut, r)
		d.remove(call)
	}
	g.logic.CloseShortcut(g.now, &s.Shortcut)
	s.node = nil
}

// reviewShortcut ends every event. Whoever observes attempts, as the proxy's leases do too, needs the group to make them.
func (g *group) reviewShortcut() {
	c := g.client
	if g.closed || c.opts.Observe != nil || c.opts.Encoded || g.logic.Way() == g.way {
		return
	}
	g.closeShortcut()
	way := g.logic.Way()
	n := c.directory.Load().byID[way.Node]
	if n == nil {
		return
	}
	g.way = way
	open := shortcut{Shortcut: g.logic.OpenShortcut(g.now, way), node: n}
	c.direct.mu.Lock()
	defer c.direct.mu.Unlock()
	c.direct.shortcuts[g.id] = open
}

func (c *Client) adoptAfter() time.Duration {
	return settle.AdoptAfter(c.electionTimeout(), c.opts.Timeout)
}

// adoptOverdue runs when the timer fires. It takes calls a little early, or it would fire for each of a stalled node's.
func (c *Client) adoptOverdue() {
	d, now, limit := &c.direct, c.Now(), c.adoptAfter()
	var groups []cluster.GroupID
	oldest := now
	d.mu.Lock()
	for _, call := range d.all {
		if call.caller != nil && now-call.sent >= limit*7/8 {
			groups = append(groups, call.group)
		} else if call.caller != nil {
			oldest = min(oldest, call.sent)
		}
	}
	if d.armed = d.count > 0; d.armed {
		d.timer.Reset(oldest + limit - now)
	} else {
		c.busyGroups.Add(-1)
	}
	d.mu.Unlock()
	slices.Sort(groups)
	for _, id := range slices.Compact(groups) {
		g := c.groups[id]
		g.lock(now, nil)
		g.closeShortcut()
		g.unlock(nil)
	}
}
