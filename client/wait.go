package client

import (
	"bytes"
	"context"

	"github.com/tallyhoe/verdict/internal/network/engine"
)

// A waiter is what a blocking call needs. A Client keeps them for reuse, so that such a call allocates only its result.
type waiter struct {
	done    chan struct{} // gets a token when the request has finished
	command Command

	outcome Outcome // of a write

	items []Item // of a read
	one   [1]Item
	err   error
}

// keptCommand is the size of the largest command whose buffer a waiter keeps.
const keptCommand = 40 << 10

func (c *Client) newWaiter() *waiter {
	if w, ok := c.waiters.Get().(*waiter); ok {
		return w
	}
	return &waiter{done: make(chan struct{}, 1)}
}

func (c *Client) recycle(w *waiter) {
	if cap(w.command.body) <= keptCommand {
		w.outcome.body, w.items, w.one[0].Value = "", nil, nil
		c.waiters.Put(w)
	}
}

// wait returns once the request has finished. It abandons it if ctx ends first.
func (w *waiter) wait(ctx context.Context, h engine.Handle) {
	if ended := ctx.Done(); ended != nil {
		select {
		case <-w.done:
			return
		case <-ended:
			h.Abandon(ctx.Err())
		}
	}
	<-w.done
}

// A writeWaiter is a waiter for a request that has an Outcome.
type writeWaiter waiter

func (w *writeWaiter) Finished(r engine.Report, items []Item) {
	w.outcome = publishWithBody(r, items)
	w.done <- struct{}{}
}

// A readWaiter is a waiter that appends copies of a read's items to its own.
type readWaiter waiter

func (w *readWaiter) Finished(r engine.Report, items []Item) {
	for _, it := range items {
		it.Value = bytes.Clone(it.Value)
		w.items = append(w.items, it)
	}
	w.err = r.Err
	w.done <- struct{}{}
}
