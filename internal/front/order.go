package front

import (
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
)

const (
	// maxSequence is what the calls of one sequence may cost.
	maxSequence = command.MaxParts * CallCost

	// MaxBacklog is what a connection's calls that had to wait may weigh: a few
	// rounds' worth, so that it is never owed replies for long. Each weighs its
	// cost, unless no sequence can take it and it may need a round of its own.
	MaxBacklog  = 4 * maxSequence
	aloneWeight = MaxBacklog / 64
)

// A slotOrder makes an ordinary connection's commands on one slot take effect in
// the order sent. The Cluster keeps writes in order, and reads, and FATE
// questions, and the parts of a sequence. So a slot's calls go in rounds of one of
// those four sorts, and each round waits for the last.
type slotOrder struct {
	queues  slotQueues
	backlog int // the weight of the calls in them
}

// A slotQueue is the calls on one slot whose replies are not final, oldest first.
//
// Invariants:
//  1. The running calls are of one round, and no call before them is held.
//  2. If open, every call has been started, and they are of one kind and not truncated.
//  3. If nothing is running, the head is truncated.
type slotQueue struct {
	head, tail *Call
	running    int32
	open       bool

	// wasted is the cost of the calls that sequences have skipped, less that of
	// the calls since. The next sequence is shorter by as much.
	wasted int
}

// A round is the first n calls from head on, which may now run.
type round struct {
	head     *Call
	n        int32
	sequence bool
}

func (l round) calls(yield func(*Call) bool) {
	for k := l.head; l.n > 0 && yield(k); l.n-- {
		k = k.nextInSlot
	}
}

// slotQueues has the queues that are not empty. Most connections have only one, and then touch no map.
type slotQueues struct {
	first     slotQueue
	firstSlot int
	others    map[int]slotQueue
}

func (q *slotQueues) get(slot int) slotQueue {
	if q.isFirst(slot) {
		return q.first
	}
	return q.others[slot]
}

func (q *slotQueues) isFirst(slot int) bool { return q.first.head != nil && q.firstSlot == slot }

// put replaces a slot's queue, or removes it if l is empty.
func (q *slotQueues) put(slot int, l slotQueue) {
	switch {
	case q.isFirst(slot), q.first.head == nil && len(q.others) == 0:
		q.first, q.firstSlot = l, slot
	case l.head == nil:
		delete(q.others, slot)
	case q.others == nil:
		q.others = map[int]slotQueue{slot: l}
	default:
		q.others[slot] = l
	}
}

func (o *slotOrder) hasRoom() bool { return o.backlog < MaxBacklog }

// enter puts k at the end of its queue, and reports whether it may run now.
func (o *slotOrder) enter(k *Call) bool {
	l := o.queues.get(k.Slot)
	if l.head != nil {
		l.open = l.open && l.tail.isLike(k)
		l.tail.nextInSlot, l.tail = k, k
	} else {
		l = slotQueue{head: k, tail: k, open: true}
	}
	if l.open {
		l.running++
	} else {
		k.weight = k.cost
		if !k.fitsSequence() {
			k.weight += aloneWeight
		}
		o.backlog += k.weight
	}
	o.queues.put(k.Slot, l)
	return l.open
}

// leave notes that k is answered, truncated or held again. It marks the calls that
// this makes ready, and returns those that it sets free.
func (o *slotOrder) leave(k *Call) (next round) {
	l := o.queues.get(k.Slot)
	l.running--
	l.open = l.open && k.state != truncated
	if k.state == held {
		l.wasted = min(l.wasted+k.cost, maxSequence)
	} else {
		l.wasted = max(l.wasted-k.cost, 0)
	}
	for ; l.head != nil && l.head.state == answered; l.head = l.head.nextInSlot {
		l.head.state = ready
		o.backlog -= l.head.weight
	}
	if l.head == nil {
		o.queues.put(k.Slot, slotQueue{})
		return next
	}
	if l.running == 0 && l.head.state != truncated {
		next = l.releaseSequence()
		if next.n == 0 {
			next = l.releaseAlike()
		}
	}
	o.queues.put(k.Slot, l)
	return next
}

func (o *slotOrder) isStill(slot int) bool { return o.queues.get(slot).running == 0 }

// repeat returns the truncated head of a queue that is still. The reads
// behind it run again too, lest they show an older state than it does.
func (o *slotOrder) repeat(k *Call) round {
	l := o.queues.get(k.Slot)
	k.state = held
	next := l.releaseAlike()
	o.queues.put(k.Slot, l)
	return next
}

// releaseAlike releases the calls at the head, as far as they are of one kind.
func (l *slotQueue) releaseAlike() round {
	k := l.head
	for ; k != nil && k.isLike(l.head) && k.state != truncated; k = k.nextInSlot {
		l.running++
	}
	l.open = k == nil
	return round{head: l.head, n: l.running}
}

// releaseSequence releases the calls at the head as a sequence, if that saves two
// rounds or more: every replica must perform its reads. The call at which the
// last sequence ended would end this one too, so that goes the ordinary way.
func (l *slotQueue) releaseSequence() round {
	if l.head.Request().Skipped {
		return round{}
	}
	var n, turns int32
	room, last := maxSequence-l.wasted, l.head
	for k := l.head; k != nil && k.fitsSequence() && k.cost <= room; k = k.nextInSlot {
		if k.kind() != last.kind() {
			turns++
		}
		n, room, last = n+1, room-k.cost, k
	}
	if turns < 2 {
		return round{}
	}
	l.running, l.open = n, false
	return round{head: l.head, n: n, sequence: true}
}

// fitsSequence reports whether k is a read, or a write that may be tried again and is no EXEC or WATCH.
func (k *Call) fitsSequence() bool {
	r := k.Request()
	return r.Kind == request.Read || r.Kind == request.Write && !r.FailFast && !k.unleased && r.Since == 0 && r.Write.CanBePart()
}
