package api

// A slotOrder makes an ordinary connection's commands on one slot take effect
// in the order sent. The Backend keeps writes in order, and reads, so a run of
// either kind goes at once and the next run waits for it.
type slotOrder map[int]line

// A line is the calls on one slot whose replies are not final, oldest first.
//
// Invariants:
//  1. The running calls are of one kind, and no call before them is of the other.
//  2. If open, every call has been started and none is cramped.
//  3. If nothing is running, the head is cramped.
type line struct {
	head, tail *call
	running    int32
	turns      int32 // how often the kind changes along it
	open       bool
}

// maxTurns is how often a line may change between reads and writes. Each change
// waits for a round of the group, so a connection that was read further ahead
// would be owed replies for longer than a stopping node can wait.
const maxTurns = 64

// long reports whether slot's line should take no more calls for now.
func (o slotOrder) long(slot int) bool { return o[slot].turns >= maxTurns }

// enter puts k at the end of its line, and reports whether it may run now.
func (o slotOrder) enter(k *call) bool {
	l, exists := o[k.slot]
	if exists {
		if l.tail.writes() != k.writes() {
			l.open, l.turns = false, l.turns+1
		}
		l.tail.nextInSlot, l.tail = k, k
	} else {
		l = line{head: k, tail: k, open: true}
	}
	if l.open {
		l.running++
	}
	o[k.slot] = l
	return l.open
}

// leave notes that k is answered or cramped. It marks the calls that this makes
// ready, and runs those that it sets free.
func (o slotOrder) leave(k *call, run func(*call)) {
	l := o[k.slot]
	l.running--
	l.open = l.open && k.state != cramped
	for l.head != nil && l.head.state == answered {
		l.head.state = ready
		if next := l.head.nextInSlot; next != nil && next.writes() != l.head.writes() {
			l.turns--
		}
		l.head = l.head.nextInSlot
	}
	if l.head == nil {
		delete(o, k.slot)
		return
	}
	if l.running == 0 && l.head.state != cramped {
		l.release(run)
	}
	o[k.slot] = l
}

// repeat runs the cramped head of a line again, once the line is still. The
// reads behind it run again too, lest they show an older state than it does.
func (o slotOrder) repeat(k *call, run func(*call)) {
	if l := o[k.slot]; l.running == 0 {
		k.state = held
		l.release(run)
		o[k.slot] = l
	}
}

// release runs the calls at the head, as far as they are alike.
func (l *line) release(run func(*call)) {
	k := l.head
	for writes := k.writes(); k != nil && k.writes() == writes && k.state != cramped; k = k.nextInSlot {
		l.running++
		run(k)
	}
	l.open = k == nil
}
