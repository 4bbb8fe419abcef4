package kv

// timers is a min-heap of the records that have a deadline. Holds mostly last
// equally long, so a new timer seldom rises; and most timers are leaves, so
// cancelling one seldom sinks another far.
//
//  1. No timer is due before its parent.
//  2. Timer i names a record whose timer field is i.
type timers struct {
	heap    array
	records *slabs
	first   timer // a copy of timer 0, if there is one; every write looks at it
}

type timer struct {
	deadline int64
	ref      ref
}

const (
	timerSize = 16
	timerPage = 16 << 10
	arity     = 4
)

func (t *timers) get(i uint32) timer {
	b := t.heap.at(i)
	return timer{int64(le.Uint64(b)), ref(le.Uint64(b[8:]))}
}

func (t *timers) set(i uint32, x timer) {
	b := t.heap.at(i)
	le.PutUint64(b, uint64(x.deadline))
	le.PutUint64(b[8:], uint64(x.ref))
	t.records.at(x.ref).setTimer(i)
	if i == 0 {
		t.first = x
	}
}

func (t *timers) add(x timer) { t.settle(t.heap.push(), x) }

func (t *timers) remove(i uint32) {
	last := t.get(t.heap.len - 1)
	t.heap.remove(t.heap.len - 1)
	if i < t.heap.len {
		t.settle(i, last)
	}
}

// settle replaces timer i by x, and moves x up or down to where it belongs.
func (t *timers) settle(i uint32, x timer) {
	for i > 0 {
		parent := t.get((i - 1) / arity)
		if parent.deadline <= x.deadline {
			break
		}
		t.set(i, parent)
		i = (i - 1) / arity
	}
	for {
		at, earliest := i, x
		for c, end := t.children(i); c < end; c++ {
			if child := t.get(c); child.deadline < earliest.deadline {
				at, earliest = c, child
			}
		}
		t.set(i, earliest)
		if at == i {
			return
		}
		i = at
	}
}

func (t *timers) children(i uint32) (first, end uint32) {
	return arity*i + 1, min(arity*i+1+arity, t.heap.len)
}

// due returns a record whose deadline has come, or 0.
func (t *timers) due(now int64) ref {
	if t.heap.len == 0 || t.first.deadline > now {
		return 0
	}
	return t.first.ref
}

// dueKeys counts the keys that are due and not hidden, from timer i down.
func (t *timers) dueKeys(i uint32, now int64) (due int64) {
	if i >= t.heap.len || t.get(i).deadline > now {
		return 0
	}
	if !t.records.at(t.get(i).ref).keyType().Hidden() {
		due++
	}
	for c, end := t.children(i); c < end; c++ {
		due += t.dueKeys(c, now)
	}
	return due
}

// eachDue visits the timers that are due, from timer i down.
func (t *timers) eachDue(i uint32, now int64, visit func(timer)) {
	if t.get(i).deadline > now {
		return
	}
	visit(t.get(i))
	for c, end := t.children(i); c < end; c++ {
		t.eachDue(c, now, visit)
	}
}

// survey counts the timers that are due, and finds the earliest deadline of the
// others (0 if none). Once the count reaches limit it gives up on both.
func (t *timers) survey(now int64, limit int) (due int, next int64) {
	if t.heap.len == 0 {
		return 0, 0
	}
	if t.first.deadline > now {
		return 0, t.first.deadline
	}
	var visit func(i uint32)
	visit = func(i uint32) {
		if deadline := t.get(i).deadline; deadline > now {
			if next == 0 || deadline < next {
				next = deadline
			}
			return
		}
		due++
		for c, end := t.children(i); c < end && due < limit; c++ {
			visit(c)
		}
	}
	visit(0)
	return due, next
}
