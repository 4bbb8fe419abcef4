package client

import (
	"context"
	"reflect"
	"runtime"
	"time"

	"github.com/tallyhoe/verdict/internal/settle"
)

// This file makes callers wait at MaxPending if they come to settle a write: with a resumed
// write, Cancel or Fate. A refusal would leave that write unknown, and a queue would have no bound.

// submitSettling is submit for such a request.
func (g *group) submitSettling(ctx context.Context, now settle.Time, refuse error, fill func(*request)) handle {
	g.lock(now, ErrOverloaded)
	began := g.now
	if refuse == nil && !g.closed && g.mustWait() {
		refuse = g.awaitRoom(ctx)
	}
	return g.submitLocked(began, refuse, fill)
}

// mustWait reports whether this goroutine has to wait for room. The lock is held.
//
// One that runs the callbacks of an event never does, since it may be the one that reads the
// replies that would make room. A callback inside a Start has its caller's goroutine. It waits
// at twice the bound, or a caller who resumes each refused write could queue any number.
func (g *group) mustWait() bool {
	switch {
	case g.logic.OverfullOfSettling():
		return !isInside((*group).unlock)
	case g.waiters > 0 || g.logic.FullOfSettling():
		return !isInside(callBack)
	}
	return false
}

// awaitRoom returns nil once there is room, or else why it gave up. It releases the lock
// meanwhile. The request is not the logic's yet, so it takes no memory but its caller's.
func (g *group) awaitRoom(ctx context.Context) (err error) {
	timeout := time.NewTimer(g.client.opts.Timeout)
	defer timeout.Stop()
	g.waiters++
	for {
		g.mu.Unlock()
		select {
		case <-g.room:
		case <-timeout.C:
			err = ErrTimeout
		case <-ctx.Done():
			err = ctx.Err()
		}
		g.lock(g.client.now(), ErrOverloaded)
		if err != nil || !g.logic.FullOfSettling() { // as after Close
			g.waiters--
			return err
		}
	}
}

// wakeWaiter ends every event, also that of a waiter, which so wakes the next. The lock is held.
func (g *group) wakeWaiter() {
	if g.waiters > 0 && !g.logic.FullOfSettling() {
		select {
		case g.room <- struct{}{}:
		default:
		}
	}
}

// isInside reports whether this goroutine is in a call of function, for any Client.
// Go has no state for a goroutine but its stack, which is read only when a group is full.
func isInside(function any) bool {
	name := runtime.FuncForPC(reflect.ValueOf(function).Pointer()).Name()
	var pcs [32]uintptr
	for skip := 0; ; skip += len(pcs) {
		n := runtime.Callers(skip, pcs[:])
		for _, pc := range pcs[:n] {
			if runtime.FuncForPC(pc-1).Name() == name {
				return true
			}
		}
		if n < len(pcs) {
			return false
		}
	}
}
