// Package admission decides when a node takes a request.
//
// A node takes only what it can answer soon (see limit). The rest waits in a
// [Queue], where it costs nothing but memory, and connections are served from
// there in turn. A request that waited long is marked as delayed, which tells its
// sender to keep fewer outstanding. So the wait ends up at the sender, where a
// request can be given up for free.
//
// Each group has one queue for reads and one for writes. A hot or stalled group
// therefore delays no other, and a slow disk delays no read.
package admission

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/request"
)

const (
	// WaitTarget is the wait after which a request is marked as delayed.
	WaitTarget = 20 * time.Millisecond

	// A queue that has marked a request within overloadMemory is overloaded, whatever else has happened.
	overloadMemory = time.Second

	// quantum is the cost that a connection is served in one turn.
	quantum = 16
)

// A Queue holds one group's reads, or its writes, until the node takes them.
//
// Invariants:
//  1. The requests of one source are taken in the order of their arrival.
//  2. Each flow is in flows and in turns, and its first entry holds a request.
type Queue struct {
	w        *world.World
	limit    limit
	inFlight int // the cost of the requests that are taken and not done
	stalled  bool
	marked   time.Duration // when a request was last marked

	flows map[int64]*flow
	turns []*flow // the first is being served
	len   int
}

// An Entry is a request and the time of its arrival.
type Entry struct {
	Request *request.Request
	Arrived time.Duration
}

// A flow is the waiting requests of one source, oldest first.
type flow struct {
	source  int64
	entries []Entry // one that has been removed has no request
	checked int     // so many at the front are known to stay when FAILFAST writes are removed
	credit  int     // the cost that is left of its turn
}

// New returns an empty queue. The target is ReadTarget or WriteTarget.
func New(w *world.World, target time.Duration) Queue {
	return Queue{w: w, limit: limit{target: target}, flows: map[int64]*flow{}, marked: world.Never}
}

// cost is the work in r, counted in small requests.
func cost(r *request.Request) int {
	return 1 + len(r.Parts) + len(r.Write)/1024 + len(r.Query)/128
}

// Len returns the number of waiting requests.
func (q *Queue) Len() int { return q.len }

// Ready reports whether Next would return a request.
func (q *Queue) Ready() bool { return q.len > 0 && q.hasRoom() }

// LastServed returns when a request was last served.
func (q *Queue) LastServed() time.Duration { return q.limit.servedAt }

// SetStalled says whether the group has a leader but has long served nothing.
// It holds until the next call, or until a request is served.
func (q *Queue) SetStalled(stalled bool) { q.stalled = stalled }

// inBacklog reports whether what waits is probably the backlog of a failover. That drains
// by itself, and later if its senders slow down. And it may come to a node that
// has served none of the group's requests, and so has no limit to go by.
func (q *Queue) inBacklog() bool {
	return q.w.Now.Running < q.w.Load.BacklogUntil && q.w.Since(q.marked) >= overloadMemory && !q.afterOutage()
}

// afterOutage reports whether the next request has waited longer than a failover takes. Far more
// may then wait than any burst, and the requests that are already taken need the node first.
func (q *Queue) afterOutage() bool {
	return q.len > 0 && q.w.Since(q.turns[0].entries[0].Arrived) > 2*q.w.ElectionTimeout
}

func (q *Queue) hasRoom() bool {
	load := &q.w.Load
	if q.inFlight < q.limit.value() || load.InFlight+load.Reserved < Burst {
		return true
	}
	if q.inBacklog() && load.InFlight+load.Elsewhere < backlogBurst {
		return true
	}
	return q.stalled && load.InFlight+load.Elsewhere < int((q.w.ElectionTimeout-slowestElection)/slowestDecision)
}

// Offer reports whether r is taken at once. If not, r waits.
func (q *Queue) Offer(r *request.Request) (taken bool) {
	if q.len == 0 && q.hasRoom() {
		q.Take(r)
		return true
	}
	f := q.flows[r.Source]
	if f == nil {
		f = &flow{source: r.Source, credit: quantum}
		q.flows[r.Source] = f
		q.turns = append(q.turns, f)
	}
	f.entries = append(f.entries, Entry{r, q.w.Now.Running})
	q.len++
	q.w.Load.Waiting++
	return false
}

// Take counts r as taken, whatever the limit is.
func (q *Queue) Take(r *request.Request) { q.charge(cost(r)) }

func (q *Queue) charge(cost int) {
	before := max(q.inFlight-allowance, 0)
	q.inFlight += cost
	q.w.Load.InFlight += max(q.inFlight-allowance, 0) - before
}

// Next takes a waiting request, if there is room for one.
func (q *Queue) Next() (e Entry, ok bool) {
	if !q.Ready() {
		return e, false
	}
	f := q.turns[0]
	for ; f.credit <= 0; f = q.turns[0] {
		f.credit += quantum
		q.turns = append(q.turns[1:], f)
	}
	e = q.remove(f, 0)
	f.credit -= cost(e.Request)
	if q.trim(f) {
		q.turns = q.turns[1:]
	}
	q.Take(e.Request)
	return e, true
}

// Done ends a request that was taken at the given time. It counts as served if
// the group did its work, and not if it was refused or given up.
func (q *Queue) Done(r *request.Request, taken time.Duration, served bool) {
	load, c := &q.w.Load, cost(r)
	if served {
		q.stalled = false
		q.limit.sample(q.w.Since(taken), load.InFlight+load.Elsewhere < lightLoad)
		q.limit.serve(q.w.Now.Running, q.w.ElectionTimeout, c)
	}
	if q.len > 0 && !q.inBacklog() && q.delays(r.Source) {
		q.marked = q.w.Now.Running
		r.MarkDelayed()
	}
	q.charge(-c)
}

// delays reports whether source has too much waiting. One turn's worth is its fair
// share, however long other sources make it wait.
func (q *Queue) delays(source int64) bool {
	f := q.flows[source]
	return f != nil && len(f.entries) > quantum && q.w.Since(f.entries[0].Arrived) > WaitTarget
}

// RemoveAll removes and returns the waiting requests that had arrived by t.
func (q *Queue) RemoveAll(t time.Duration) []Entry { return q.removeOld(t, nil) }

// RemoveFailFast removes and returns the waiting FAILFAST writes that had arrived by t
// and are refusable. One that is not keeps its place, and is not looked at again.
func (q *Queue) RemoveFailFast(t time.Duration, refusable func(*request.Request) bool) []Entry {
	return q.removeOld(t, func(r *request.Request) bool { return r.FailFast && refusable(r) })
}

// removeOld removes the requests that had arrived by t and pass filter, if there is one.
func (q *Queue) removeOld(t time.Duration, filter func(*request.Request) bool) []Entry {
	var removed []Entry
	q.turns = slices.DeleteFunc(q.turns, func(f *flow) bool {
		i := 0
		if filter != nil {
			i = f.checked
		}
		for ; i < len(f.entries) && f.entries[i].Arrived <= t; i++ {
			if r := f.entries[i].Request; r != nil && (filter == nil || filter(r)) {
				removed = append(removed, q.remove(f, i))
			}
		}
		f.checked = max(f.checked, i)
		return q.trim(f)
	})
	return removed
}

// remove ends the wait of f's i-th entry, and returns it.
func (q *Queue) remove(f *flow, i int) Entry {
	e := f.entries[i]
	f.entries[i].Request = nil
	q.len--
	q.w.Load.Waiting--
	q.w.Tally.AdmissionWait.Observe(q.w.Since(e.Arrived))
	return e
}

// trim drops the removed entries at the front of f. If that empties f, it forgets
// f and returns true; the caller must then take f out of turns.
func (q *Queue) trim(f *flow) (empty bool) {
	for len(f.entries) > 0 && f.entries[0].Request == nil {
		f.entries = f.entries[1:]
		f.checked = max(f.checked-1, 0)
	}
	if len(f.entries) == 0 {
		delete(q.flows, f.source)
	}
	return len(f.entries) == 0
}
