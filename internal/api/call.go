package api

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/prefetch"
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

	queued      bool
	nextInQueue *call
	nextInSlot  *call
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

// Finished implements [request.Owner]. Of a burst of calls only the first wakes anybody.
func (k *call) Finished(*request.Request) {
	if len(k.reqs) > 1 && k.waiting.Add(-1) > 0 {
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
	k := pooled(class)
	if class == 0 {
		k = c.upcoming.exchange(k)
	}
	k.conn, k.class, k.form, k.slot, k.reqs = c, class, f, noSlot, k.one[:]
	return k
}

func pooled(class int) *call {
	if k, ok := callPools[class].Get().(*call); ok {
		return k
	}
	return new(call)
}

// upcoming is the small calls that a connection will use next. One from the pool
// has left the cache, so it is taken early and prefetched.
type upcoming [2]*call

// exchange returns the first of them, and puts k last.
func (u *upcoming) exchange(k *call) *call {
	first := u[0]
	if u[0], u[1] = u[1], k; first == nil {
		return u.exchange(pooled(0))
	}
	prefetch.Object(k)
	prefetch.Room(u[0].buf[:0:min(cap(u[0].buf), 64)])
	return first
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
type finishedList struct {
	mu    sync.Mutex
	calls []*call
}

// push reports whether the list was empty.
func (l *finishedList) push(k *call) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.calls = append(l.calls, k)
	return len(l.calls) == 1
}

// swap empties the list, which takes over the memory of an earlier result.
func (l *finishedList) swap(used []*call) []*call {
	clear(used)
	l.mu.Lock()
	defer l.mu.Unlock()
	calls := l.calls
	l.calls = used[:0]
	return calls
}
