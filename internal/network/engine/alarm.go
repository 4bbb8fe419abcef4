package engine

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/settle"
)

// An alarm is the one timer for the ticks of all a client's groups. Most groups have finished their requests
// before their tick is due, and call it off. That is a store, where a timer of their own would be work for the runtime.
//
// Invariant: for each tick in due, the timer fires no later than the tick's time and grace, or ring is running and will see it.
type alarm struct {
	due  []atomic.Int64 // when each group's next tick is, or zero
	next atomic.Int64   // when the timer fires; unset while it is not armed

	mu    sync.Mutex
	timer *time.Timer
}

const unset = math.MaxInt64

// setUp comes first. The alarm calls ring on a goroutine of its own.
func (a *alarm) setUp(groups int, ring func()) {
	a.due = make([]atomic.Int64, groups)
	a.next.Store(unset)
	a.timer = time.AfterFunc(unset, ring)
}

// set notes when a group's tick is due, and has the timer fire at most grace after that.
func (a *alarm) set(g cluster.GroupID, now, due settle.Time, grace time.Duration) {
	a.due[g].Store(int64(due))
	a.ringBy(now, due+grace)
}

func (a *alarm) callOff(g cluster.GroupID) { a.due[g].Store(0) }

func (a *alarm) ringBy(now, t settle.Time) {
	if int64(t) >= a.next.Load() {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if int64(t) < a.next.Load() {
		a.next.Store(int64(t))
		a.timer.Reset(t - now)
	}
}

// take calls tick for each group whose tick is due by then, and returns the time of the first that is left, or unset.
func (a *alarm) take(then settle.Time, tick func(group int)) (next settle.Time) {
	next = unset
	for i := range a.due {
		switch due := a.due[i].Load(); {
		case due == 0:
		case due > int64(then):
			next = min(next, settle.Time(due))
		case a.due[i].CompareAndSwap(due, 0): // if not, it has been set anew
			tick(i)
		}
	}
	return next
}

// ring runs the ticks that are due. Each has a goroutine, since it may visit many requests, and run their callbacks.
func (c *Client) ring() {
	a := &c.alarm
	a.mu.Lock()
	a.next.Store(unset)
	a.mu.Unlock()
	now, grace := c.Now(), c.polls.grace()
	if next := a.take(now, func(i int) { go c.groups[i].tick() }); next != unset {
		a.ringBy(now, next+grace)
	}
}
