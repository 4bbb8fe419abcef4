package sim

import "time"

// An agenda is simulated time, and what is to happen in it. Events at one
// instant happen in the order in which they were planned.
type agenda struct {
	now     time.Duration
	events  []event // a heap; container/heap would allocate for each
	planned uint64
	still   time.Duration // when all that is under way will be over

	atInstant int // events since time last passed
}

// mostAtOneInstant ends a loop without end as a failure, before it has taken all of the machine's memory.
const mostAtOneInstant = 2_000_000

type event struct {
	at     time.Duration
	serial uint64
	do     func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.serial < other.serial
}

func (a *agenda) after(d time.Duration, do func()) {
	a.planned++
	h := append(a.events, event{a.now + max(d, 0), a.planned, do})
	for i := len(h) - 1; i > 0 && h[i].before(&h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
	a.events = h
}

// underway is after, for the end of something that has begun: a frame's journey, or a sync.
func (a *agenda) underway(d time.Duration, do func()) {
	a.still = max(a.still, a.now+d)
	a.after(d, do)
}

func (a *agenda) pop() event {
	first, n := a.events[0], len(a.events)-1
	a.events[0] = a.events[n]
	h := a.events[:n]
	for i, child := 0, 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && h[child+1].before(&h[child]) {
			child++
		}
		if !h[child].before(&h[i]) {
			break
		}
		h[i], h[child] = h[child], h[i]
	}
	a.events = h
	return first
}

// pass lets d go by.
func (a *agenda) pass(d time.Duration) { a.passUntil(d, func() bool { return false }) }

// passUntil lets time go by until done, and reports whether that took at most limit.
func (a *agenda) passUntil(limit time.Duration, done func() bool) bool {
	for end := a.now + limit; !done(); {
		if len(a.events) == 0 || a.events[0].at > end {
			a.now = end
			return false
		}
		e := a.pop()
		if a.atInstant++; e.at != a.now {
			a.atInstant = 0
		} else if a.atInstant > mostAtOneInstant {
			panic(&Failure{"liveness", a.now, "events follow each other without end, and no time passes"})
		}
		a.now = e.at
		e.do()
	}
	return true
}
