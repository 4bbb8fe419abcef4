package api

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/request"
	"github.com/tallyhoe/verdict/internal/resp"
)

// A call is one command, from when it is parsed until its reply is encoded.
// While it is running, its requests belong to the Backend; all else is guarded
// by its connection's mutex.
type call struct {
	conn    *conn
	state   callState
	version resp.Version // the connection's, when the command came
	tag     int64        // its number on a tagged connection, or 0
	slot    int          // on which it must keep its turn, or noSlot
	form    form

	reqs    []request.Request // mostly one[:]
	one     [1]request.Request
	waiting atomic.Int32 // requests not finished
	buf     []byte       // the Write or Query, or the reply if the cluster has no part in it

	values  int // how many the answer holds; they may not fit in what is reserved
	reserve int // bytes set aside for the answer
	cost    int // as charged to the connection
	class   int // of the pool that it came from

	queued       bool
	nextInQueue  *call
	nextInSlot   *call
	nextFinished *call
}

const noSlot = -1

// A form appends a call's reply.
type form func(dst []byte, k *call) []byte

type callState uint8

const (
	held     callState = iota // behind a call of the other kind on its slot
	running                   // with the Backend
	cramped                   // a read whose answer did not fit; it must run again
	answered                  // but it runs again if a read before it on its slot is cramped
	ready                     // its reply is final
)

func (k *call) request() *request.Request { return &k.reqs[0] }

func (k *call) writes() bool { return k.request().Kind == request.Write }

// Finished implements [request.Owner]. It takes no lock, and of a burst of
// calls only the first wakes anybody.
func (k *call) Finished(*request.Request) {
	if k.waiting.Add(-1) > 0 {
		return
	}
	if c := k.conn; c.finished.push(k) {
		c.wakeWriter.raise()
		c.wakeReader.raise()
	}
}

// callPools keeps calls with their buffers. Class i is for those that need up
// to 1 KiB << i, so that small commands are not charged for large buffers. The
// last class is for all larger ones.
var callPools [8]sync.Pool

// newCall returns a call whose command and answer should take about size bytes.
func (c *conn) newCall(size int, f form) *call {
	class := min(bits.Len(uint(size>>10)), len(callPools)-1)
	k, _ := callPools[class].Get().(*call)
	if k == nil {
		k = new(call)
	}
	k.conn, k.class, k.form, k.slot, k.reqs = c, class, f, noSlot, k.one[:]
	return k
}

func (k *call) recycle() {
	buf, items, class := k.buf[:0], k.one[0].Items[:0], k.class
	if cap(buf)+cap(items) > 2<<10<<class {
		buf, items = nil, nil
	}
	*k = call{buf: buf}
	k.one[0].Items = items
	callPools[class].Put(k)
}

// A callQueue is a FIFO of calls.
type callQueue struct{ head, tail *call }

func (q *callQueue) push(k *call) {
	if k.queued = true; q.head == nil {
		q.head = k
	} else {
		q.tail.nextInQueue = k
	}
	q.tail = k
}

func (q *callQueue) pop() *call {
	k := q.head
	if q.head = k.nextInQueue; q.head == nil {
		q.tail = nil
	}
	return k
}

// A finishedList carries calls from the Backend's goroutines to a connection's.
type finishedList struct{ last atomic.Pointer[call] }

// push reports whether the list was empty.
func (l *finishedList) push(k *call) bool {
	for {
		last := l.last.Load()
		if k.nextFinished = last; l.last.CompareAndSwap(last, k) {
			return last == nil
		}
	}
}

// take empties the list and returns its oldest call, which leads to the others.
func (l *finishedList) take() (first *call) {
	for k := l.last.Swap(nil); k != nil; {
		k.nextFinished, first, k = first, k, k.nextFinished
	}
	return first
}
