package api

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/sys/heap"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

// Go's scheduler has no priorities, and looks at the network only when a processor is idle, or
// every 10 ms. So connections that are all busy with large commands or replies would keep the
// node's loops and its peers' pings waiting, and the node would seem to have failed.
// Such work therefore leaves its loop, and needs one of a few cores, and the others stay free. Small work never waits for one.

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

// cores are shared among connections in two orders, each of which gets half of the bytes. Fair queuing
// lets nobody starve, but would make little work wait for all of a burst of large work that has
// begun. So the other half goes to the smallest work.
type cores struct {
	mu      sync.Mutex
	free    int
	waiting []*coreWaiter // a pass over them costs less than the work of one
	now     int64         // the rank that was served last
	lead    int64         // bytes that the smallest have had beyond their half

	// With one or two processors, none is sure to be idle. The one core then rests now and then,
	// and the node is told whenever work queues for it.
	queued        atomic.Pointer[func()]
	rests         bool
	rested, given time.Time
}

// setUp leaves a quarter of the processors to the collector and the node's tasks, and one more idle.
func (cs *cores) setUp(processors int) {
	spare := processors - max(processors/4, 1) - 1
	cs.free, cs.rests = max(spare, 1), spare < 1
}

// take waits for a core, for work on size bytes.
func (cs *cores) take(size int) { cs.takeForPiece(size, size) }

// takeForPiece is take for a piece of a larger whole, which must not pass for little work.
func (cs *cores) takeForPiece(size, whole int) {
	cs.mu.Lock()
	if cs.free > 0 {
		cs.free--
		if cs.rests && time.Since(cs.given) >= time.Millisecond {
			cs.rested = time.Now()
		}
		cs.mu.Unlock()
		return
	}
	w := &coreWaiter{size: int64(size), whole: int64(whole), rank: cs.now + int64(size), granted: make(chan struct{})}
	cs.waiting = append(cs.waiting, w)
	cs.mu.Unlock()
	cs.warn()
	<-w.granted
	cs.warn()
}

func (cs *cores) warn() {
	if queued := cs.queued.Load(); queued != nil && cs.rests {
		(*queued)()
	}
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
		cs.free, cs.lead = cs.free+1, 0
		return
	}
	var w *coreWaiter
	if cs.lead < 0 {
		w = slices.MinFunc(cs.waiting, func(a, b *coreWaiter) int { return cmp.Compare(a.whole, b.whole) })
		cs.lead += w.size
	} else {
		w = slices.MinFunc(cs.waiting, func(a, b *coreWaiter) int { return cmp.Compare(a.rank, b.rank) })
		cs.now, cs.lead = w.rank, cs.lead-w.size
	}
	cs.waiting = slices.DeleteFunc(cs.waiting, func(other *coreWaiter) bool { return other == w })
	close(w.granted)
}

type coreWaiter struct {
	size, whole, rank int64
	granted           chan struct{}
}

// A workMutex is a connection's mutex. Its holder may also have a core, until
// it unlocks. A connection waits for nothing else while it is locked, so no core is held idle.
type workMutex struct {
	sync.Mutex
	cores   *cores
	holder  *reactor.Task // nil if that is none of the connection's tasks
	hasCore bool
	worked  int // counted bytes, since it was locked or last got a core
}

// lockFor locks m for one of the connection's tasks. The other may be waiting for a core, and no loop is to wait for that.
func (m *workMutex) lockFor(t *reactor.Task) {
	if !m.TryLock() {
		t.Leave()
		m.Lock()
	}
	m.holder = t
}

// work must come before the holder handles a command or a reply of the given size.
func (m *workMutex) work(size int) (hasCore bool) {
	if size < smallWork {
		return m.hasCore
	}
	m.worked += size
	if m.worked < freeWork || m.hasCore && m.worked < coreTurn {
		return m.hasCore
	}
	if m.hasCore {
		m.cores.give()
	}
	if m.holder != nil {
		m.holder.Leave()
	}
	m.cores.take(m.worked)
	m.hasCore, m.worked = true, size
	return true
}

func (m *workMutex) Unlock() {
	if m.hasCore {
		m.cores.give()
	}
	m.hasCore, m.worked, m.holder = false, 0, nil
	m.Mutex.Unlock()
}

// grow is [slices.Grow] for large buffers. That would copy and clear them without a pause.
func grow(buf []byte, n int) []byte {
	need := len(buf) + n
	if need <= cap(buf) || need <= front.CopyStep {
		return slices.Grow(buf, n)
	}
	size := max(need, cap(buf)+cap(buf)/4)
	if n > front.LargeReply {
		return front.AppendInSteps(heap.Buffer(size), buf)
	}
	return front.AppendInSteps(make([]byte, 0, size), buf)
}
