package engine

import (
	"context"
	"reflect"
	"runtime"
	"time"

	"github.com/tallyhoe/verdict/internal/settle"
)

// This file makes callers wait at MaxPending if they come to settle a write: with a resumed
// write, Cancel or Fate. A refusal would leave that write unknown, and a queue would have no bound.

// SubmitSettling is [Client.Submit] for such a request.
func (c *Client) SubmitSettling(ctx context.Context, slot int, now settle.Time, refuse error, fill func(*Request)) Handle {
	g := c.groupOf(slot)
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
	case g.logic.OverfullOfSettling() || g.client.overfull():
		return !isInside((*group).unlock) && !isInside((*receiver).finishDirect)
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
		g.lock(g.client.Now(), ErrOverloaded)
		if err != nil || g.hasRoom() { // as after Close
			g.waiters--
			return err
		}
	}
}

// wakeWaiter ends every event, also that of a waiter, which so wakes the next. The lock is held.
func (g *group) wakeWaiter() {
	if g.waiters > 0 && g.hasRoom() {
		g.signalRoom()
	}
}

// hasRoom reports whether a waiter may go on. The lock is held.
func (g *group) hasRoom() bool { return !g.logic.FullOfSettling() && !g.client.overfull() }

// signalRoom has one waiter look again. It needs no lock.
func (g *group) signalRoom() {
	select {
	case g.room <- struct{}{}:
	default:
	}
}

// overfull reports whether all groups must take no more from their callers. The callbacks of
// groups that serve can fill one that does not, and can be neither refused nor made to wait.
// So that one may use the other groups' room too, but then the callbacks must stop coming.
func (c *Client) overfull() bool { return c.settling.Load() > c.maxSettling }

// countSettling brings the client's total up to date, at the end of every event. The lock is held.
func (g *group) countSettling() {
	c, change := g.client, int64(g.logic.Settling()-g.settling)
	if change == 0 {
		return
	}
	g.settling = g.logic.Settling()
	total := c.settling.Add(change)
	if wasOverfull := total-change > c.maxSettling; wasOverfull && total <= c.maxSettling {
		for _, other := range c.groups {
			other.signalRoom()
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
