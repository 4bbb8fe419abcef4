package load

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
)

// A request is a write under one ID, which the load follows until it has a verdict.
type request struct {
	first     *record.Call
	committed bool
	void      bool // cancelled
}

// A step is a call to make. If it has a request, its answer decides that request's next step.
type step struct {
	call    *record.Call
	request *request
}

// newID returns a UUIDv7 with the given date.
func newID(date time.Time) string {
	ms := date.UnixMilli()
	return fmt.Sprintf("%08x-%04x-7%03x-8%03x-%012x", ms>>16, ms&0xffff, rand.N(1<<12), rand.N(1<<12), rand.Int64N(1<<48))
}

// again returns another call under the request's ID.
func (q *request) again(form string, term uint64) *record.Call {
	call := &record.Call{Form: form, Term: term, ID: q.first.ID, Key: q.first.Key}
	if form != record.Fate && form != record.Cancel {
		call.Commands, call.Multi = q.first.Commands, q.first.Multi
	}
	return call
}

// repeatable reports whether a raw connection may send the request again. A watch dies
// with its EXEC, and the Go client may word a command in its own way.
func (q *request) repeatable() bool { return q.first.Watch == nil && q.first.Form != record.GoWrite }

func (r *Recorder) track(first *record.Call) *request {
	q := &request{first: first}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.requests = append(r.requests, q)
	return q
}

// attempt gives a write an ID and a form of REQ.
func (r *Recorder) attempt(call *record.Call) step {
	call.ID, call.Form = newID(time.Now()), record.FailFast
	switch rand.N(5) {
	case 0, 1:
		call.Form = record.Req
	case 2, 3:
		call.Term = r.fence(call.Key)
	}
	return step{call, r.track(call)}
}

// racedAttempt is attempt, but sometimes has another connection race it.
func (r *Recorder) racedAttempt(call *record.Call) step {
	s := r.attempt(call)
	if rand.N(15) == 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.followUps = append(r.followUps, step{call: s.request.rival()})
	}
	return s
}

// rival returns a call that may be made while the first attempt is open.
func (q *request) rival() *record.Call {
	switch {
	case rand.N(3) == 0:
	case q.first.Form == record.Req && q.repeatable():
		return q.again(record.Req, 0)
	case q.first.Term != 0:
		return q.again(record.Fate, q.first.Term)
	}
	return q.again(record.Cancel, 0)
}

// fence returns the last known term of the key's group, or sometimes the one before.
func (r *Recorder) fence(key string) uint64 {
	term := r.terms[record.Group(key, len(r.terms))].Load()
	if term > 1 && rand.N(30) == 0 {
		return term - 1
	}
	return term
}

// followUp returns what a careful gateway might do after the answer to last, or the zero step.
// It uses FAILFAST only after not-applied, when no attempt is open.
func (r *Recorder) followUp(q *request, last *record.Call) step {
	switch {
	case last.Status == record.Committed:
		q.committed = true
		if rand.N(10) == 0 {
			return step{call: q.recheck(last.Position.Term)}
		}
	case last.Detail == "cancelled" || last.Detail == "no-room" || last.Detail == "late":
		q.void = true
		if q.repeatable() {
			return step{call: q.again(record.Req, 0)}
		}
	case last.Detail == "EXPIRED":
	case last.Status == record.NotApplied:
		// Half are left alone until the end, so that a wrong answer has time to show.
		if q.repeatable() && rand.N(2) == 0 {
			return step{q.again(record.FailFast, r.fence(last.Key)), q}
		}
	case last.Term != 0 && last.Status != record.Open:
		return step{q.again(record.Fate, last.Term), q}
	case q.repeatable() && rand.N(3) > 0:
		return step{q.again(record.Req, 0), q}
	default:
		return step{q.again(record.Cancel, 0), q}
	}
	return step{}
}

// recheck returns another way to ask about a request that committed in term.
func (q *request) recheck(term uint64) *record.Call {
	switch n := rand.N(6); {
	case n == 0:
		return q.again(record.Fate, term)
	case n == 1:
		call := q.again(record.Reuse, 0)
		call.Multi, call.Commands = false, [][]string{{"APPEND", call.Key, "reusedID"}}
		return call
	case n == 2 || !q.repeatable():
		return q.again(record.Cancel, 0)
	}
	return q.again(record.Req, 0)
}
