package api

import (
	"container/heap"
	"slices"
	"sync"
	"time"

	buffers "github.com/tallyhoe/verdict/internal/sys/heap"
)

// Go's scheduler has no priorities, and looks at the network only when a processor is idle, or
// every 10 ms. So connections that are all busy with large commands or replies would keep the
// node's loop and its peers' pings waiting, and the node would seem to have failed.
// Such work therefore needs one of a few cores, and the others stay free. Small work never waits for one.

const (
	// smallWork is the size below which a command or a reply is not counted.
	smallWork = 2 << 10
	// freeWork is how many counted bytes a connection may handle at a stretch without a core.
	freeWork = 16 << 10
	// coreTurn is after how many bytes it lets the next connection have the core.
	coreTurn = 256 << 10

	restEvery = 4 * time.Millisecond
	restFor   = 200 * time.Microsecond
)

// cores are shared among connections by fair queuing. So one that has little
// to do does not wait for all those that have much.
type cores struct {
	mu      sync.Mutex
	free    int
	waiting coreQueue
	now     int64 // the rank that was served last

	// With one or two processors, none is sure to be idle. The one core then rests now and then.
	rests         bool
	rested, given time.Time
}

// setUp leaves a quarter of the processors to the collector and the node's tasks, and one more idle.
func (cs *cores) setUp(processors int) {
	spare := processors - max(processors/4, 1) - 1
	cs.free, cs.rests = max(spare, 1), spare < 1
}

// take waits for a core, for work on size bytes.
func (cs *cores) take(size int) {
	cs.mu.Lock()
	if cs.free > 0 {
		cs.free--
		if cs.rests && time.Since(cs.given) >= time.Millisecond {
			cs.rested = time.Now()
		}
		cs.mu.Unlock()
		return
	}
	w := coreWaiter{cs.now + int64(size), make(chan struct{})}
	heap.Push(&cs.waiting, w)
	cs.mu.Unlock()
	<-w.granted
}

func (cs *cores) give() {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.rests {
		cs.given = time.Now()
		if cs.given.Sub(cs.rested) >= restEvery {
			time.AfterFunc(restFor, cs.endRest)
			return
		}
	}
	cs.passOn()
}

func (cs *cores) endRest() {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.rested = time.Now()
	cs.passOn()
}

func (cs *cores) passOn() {
	if len(cs.waiting) == 0 {
		cs.free++
		return
	}
	w := heap.Pop(&cs.waiting).(coreWaiter)
	cs.now = w.rank
	close(w.granted)
}

type coreWaiter struct {
	rank    int64
	granted chan struct{}
}

// A coreQueue is a heap, with the lowest rank first.
type coreQueue []coreWaiter

func (q coreQueue) Len() int           { return len(q) }
func (q coreQueue) Less(i, j int) bool { return q[i].rank < q[j].rank }
func (q coreQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *coreQueue) Push(w any)        { *q = append(*q, w.(coreWaiter)) }

func (q *coreQueue) Pop() any {
	w := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return w
}

// A workMutex is a connection's mutex. Its holder may also have a core, until
// it unlocks. A connection waits for nothing else while it is locked, so no core is held idle.
type workMutex struct {
	sync.Mutex
	cores   *cores
	hasCore bool
	worked  int // counted bytes, since it was locked or last got a core
}

// work must come before the holder handles a command or a reply of the given size.
func (m *workMutex) work(size int) {
	if size < smallWork {
		return
	}
	m.worked += size
	if m.worked < freeWork || m.hasCore && m.worked < coreTurn {
		return
	}
	if m.hasCore {
		m.cores.give()
	}
	m.cores.take(m.worked)
	m.hasCore, m.worked = true, size
}

func (m *workMutex) Unlock() {
	if m.hasCore {
		m.cores.give()
	}
	m.hasCore, m.worked = false, 0
	m.Mutex.Unlock()
}

// copyStep is the most that is copied at once. Nothing can interrupt a
// copy, so while the collector waits to stop the world, all else waits for it too.
const copyStep = 256 << 10

func appendInSteps(dst, src []byte) []byte {
	for step := range slices.Chunk(src, copyStep) {
		dst = append(dst, step...)
	}
	return dst
}

// grow is [slices.Grow] for large buffers. That would copy and clear them without a pause.
func grow(buf []byte, n int) []byte {
	need := len(buf) + n
	if need <= cap(buf) || need <= copyStep {
		return slices.Grow(buf, n)
	}
	size := max(need, cap(buf)+cap(buf)/4)
	if n > largeReply {
		return appendInSteps(buffers.Buffer(size), buf)
	}
	return appendInSteps(make([]byte, 0, size), buf)
}
