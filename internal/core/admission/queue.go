// Package admission decides when a node takes a request. It is a safety net:
// below the node's capacity, every request is taken at once.
//
// A node takes a request if its group has lately served that many (see rate), or
// if the node's [Burst] has room. The rest waits in a [Queue], where it costs nothing
// but memory, and connections are served from there in turn. A request that waited
// long is marked as delayed, which tells its sender to keep fewer outstanding. So the
// wait ends up at the sender, where a request can be given up for free.
//
// Each group has one queue for reads and one for writes. A hot or stalled group
// therefore delays no other, and a slow disk delays no read.
package admission

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
)

const (
	// WaitTarget is the wait after which a request is marked as delayed.
	WaitTarget = 20 * time.Millisecond

	// A queue that has marked a request within overloadMemory is overloaded.
	overloadMemory = time.Second

	// quantum is the cost that a connection is served in one turn.
	quantum = 16 * writeCost

	// writeCost is the work in a write, counted in reads.
	writeCost = 4

	// maxRoom bounds the bytes that the taken requests name for their responses. It is what
	// an origin may have at the leader, so more would wait a round and delay all behind them.
	maxRoom = 12 << 20
)

// A Queue holds one group's reads, or its writes, until the node takes them.
//
// Invariants:
//  1. The requests of one source are taken in the order of their arrival.
//  2. Each flow is in flows, and in either turns or parked, and its first entry holds a request.
type Queue struct {
	w        *world.World
	rate     rate
	inFlight int           // the cost of the requests that are taken and not done
	room     int           // the bytes that they name for their responses
	marked   time.Duration // when a request was last marked
	extra    int           // what the burst is raised by; 0 outside of AfterElection

	flows  map[int64]*flow
	turns  []*flow // the first is being served
	parked []*flow // they wait until room is below maxRoom, and the others pass them
	len    int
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
	marks   int     // so many of the entries have been made up for by a mark
	credit  int     // the cost that is left of its turn
	parked  bool    // it is in parked, and not in turns
}

// New returns an empty queue.
func New(w *world.World) Queue { return Queue{w: w, flows: map[int64]*flow{}, marked: world.Never} }

// Cost is the work in r, counted in small reads.
func Cost(r *request.Request) int {
	if r.Kind == request.Read {
		return 1 + len(r.Query)/128
	}
	width := 1 + len(r.Parts)
	if len(r.Write) > 0 && r.Write.Kind() == command.Sequence { // a proxy's has no Parts
		width = int(r.Write.Width())
	}
	return writeCost * (width + len(r.Write)/1024)
}

// Len returns the number of waiting requests.
func (q *Queue) Len() int { return q.len }

// Ready reports whether Next has work to do. It is false once Next has returned nothing.
func (q *Queue) Ready() bool { return (len(q.turns) > 0 || q.mayUnpark()) && q.hasRoom() }

func (q *Queue) mayUnpark() bool { return len(q.parked) > 0 && q.room < maxRoom }

func (q *Queue) fits(r *request.Request) bool { return r.ResponseRoom == 0 || q.room < maxRoom }

// LastServed returns when a request was last served.
func (q *Queue) LastServed() time.Duration { return q.rate.servedAt }

func (q *Queue) hasRoom() bool {
	burst, load := Burst(&q.w.Settings), &q.w.Load
	shown, allowance := int(q.rate.peak), burst/allowancePart
	if q.w.Since(q.marked) >= overloadMemory {
		return q.inFlight < shown+allowance || load.InFlight+load.Reserved < burst+q.extra
	}
	total := load.InFlight + load.Elsewhere
	if total >= burst {
		shown = int(q.rate.served) / 2 // the node has work enough, so more would only lengthen its turns
	}
	return q.inFlight < shown+allowance || total < burst/overloadedPart
}

// TakesAtOnce reports whether Offer would take r.
func (q *Queue) TakesAtOnce(r *request.Request) bool { return q.len == 0 && q.hasRoom() && q.fits(r) }

// Offer reports whether r is taken at once. If not, r waits.
func (q *Queue) Offer(r *request.Request) (taken bool) {
	if q.TakesAtOnce(r) {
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
func (q *Queue) Take(r *request.Request) {
	q.w.Load.Taken++
	q.room += int(r.ResponseRoom)
	q.charge(Cost(r))
}

func (q *Queue) charge(cost int) {
	q.inFlight += cost
	q.w.Load.InFlight += cost
}

// Next takes a waiting request, if there is room for one.
func (q *Queue) Next() (e Entry, ok bool) {
	f := q.nextFlow()
	if f == nil {
		return e, false
	}
	e = q.remove(f, 0)
	f.credit -= Cost(e.Request)
	if q.trim(f) {
		q.turns = q.turns[1:]
	}
	q.Take(e.Request)
	return e, true
}

// AfterElection calls admit with a larger burst, for the writes that have waited for a leader. They are
// due within two timeouts, which is too few rounds for a small burst. It changes nothing in an overload.
func (q *Queue) AfterElection(admit func()) {
	q.extra = max(failoverBurst-Burst(&q.w.Settings), 0)
	admit()
	q.extra = 0
}

// nextFlow returns the flow that is to be served, which is then the first in turns, or nil.
func (q *Queue) nextFlow() *flow {
	if !q.Ready() {
		return nil
	}
	if q.mayUnpark() { // the one that has been parked longest has the first right to the room
		last := len(q.turns)
		q.parked[0].parked = false
		q.turns, q.parked = append(q.turns, q.parked[0]), q.parked[1:]
		q.turns[0], q.turns[last] = q.turns[last], q.turns[0]
	}
	for len(q.turns) > 0 {
		switch f := q.turns[0]; {
		case f.credit <= 0:
			f.credit += quantum
			q.turns = append(q.turns[1:], f)
		case !q.fits(f.entries[0].Request):
			f.parked = true
			q.turns, q.parked = q.turns[1:], append(q.parked, f)
		default:
			return f
		}
	}
	return nil
}

// Done ends a request that was taken. It counts as served if the group did
// its work, and not if it was refused or given up.
func (q *Queue) Done(r *request.Request, served bool) {
	c := Cost(r)
	if served {
		q.rate.serve(q.w, c)
	}
	if served && q.len > 0 && q.delays(r.Source) {
		f := q.flows[r.Source]
		f.marks++
		if !f.parked { // a wait for room shows no overload
			q.marked = q.w.Now.Running
		}
		r.MarkDelayed()
	}
	q.w.Load.Taken--
	q.room -= int(r.ResponseRoom)
	q.charge(-c)
}

// delays reports whether source has too much waiting. One turn's worth is its fair
// share, however long other sources make it wait. It gets one mark for each request beyond that: when
// a stalled disk answers everything at once, a mark on each answer would close its window altogether.
func (q *Queue) delays(source int64) bool {
	f := q.flows[source]
	return f != nil && len(f.entries)-f.marks > quantum/writeCost && q.w.Since(f.entries[0].Arrived) > WaitTarget
}

// All yields the waiting requests, in no particular order.
func (q *Queue) All(yield func(*request.Request) bool) {
	for _, f := range q.flows {
		for _, e := range f.entries {
			if e.Request != nil && !yield(e.Request) {
				return
			}
		}
	}
}

// RemoveAll removes and returns the waiting requests that had arrived by t.
func (q *Queue) RemoveAll(t time.Duration) []Entry { return q.removeOld(t, nil) }

// RemoveSources removes and returns the waiting requests of the given sources.
func (q *Queue) RemoveSources(sources map[int64]bool) (removed []Entry) {
	q.dropFlows(func(f *flow) bool {
		if !sources[f.source] {
			return false
		}
		for i := range f.entries {
			if f.entries[i].Request != nil {
				removed = append(removed, q.remove(f, i))
			}
		}
		return q.trim(f)
	})
	return removed
}

// RemoveFailFast removes and returns the waiting FAILFAST writes that had arrived by t.
func (q *Queue) RemoveFailFast(t time.Duration) []Entry {
	return q.removeOld(t, func(r *request.Request) bool { return r.FailFast })
}

// removeOld removes the requests that had arrived by t and pass filter, if there is one.
func (q *Queue) removeOld(t time.Duration, filter func(*request.Request) bool) []Entry {
	var removed []Entry
	q.dropFlows(func(f *flow) bool {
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

// dropFlows calls visit with each flow, and takes those out of line for which it returns true.
// A parked flow that no longer begins with a request for room has its turns again.
func (q *Queue) dropFlows(visit func(*flow) bool) {
	q.turns, q.parked = slices.DeleteFunc(q.turns, visit), slices.DeleteFunc(q.parked, visit)
	q.parked = slices.DeleteFunc(q.parked, func(f *flow) bool {
		f.parked = f.entries[0].Request.ResponseRoom != 0
		if !f.parked {
			q.turns = append(q.turns, f)
		}
		return !f.parked
	})
}

// remove ends the wait of f's i-th entry, and returns it.
func (q *Queue) remove(f *flow, i int) Entry {
	e := f.entries[i]
	f.entries[i].Request, f.marks = nil, max(f.marks-1, 0)
	q.len--
	q.w.Load.Waiting--
	q.w.Tally.AdmissionWait.Observe(q.w.Since(e.Arrived))
	return e
}

// trim drops the removed entries at the front of f. If that empties f, it forgets
// f and returns true; the caller must then take f out of line.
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
