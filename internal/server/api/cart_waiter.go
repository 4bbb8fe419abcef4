package api

import (
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A cartWaiter is one CART WAIT. Its reads go past its connection's pipeline, so it bounds them itself:
//
//  1. A look at a small cart fits in cartWaitCost, which the connection is charged.
//  2. Any other look has a turn of its connection and one of the server, and keeps nothing afterwards.
type cartWaiter struct {
	server     *Server
	name       string
	largeLooks turns // its connection's
	tooLarge   bool  // the latest read has shown that the cart is not small
}

const (
	cartWaitCost = 12 << 10 // bytes of its goroutine, and of a look at a small cart

	// A small cart has a record of up to smallRecord bytes, and up to [cart.FewParts] parts.
	smallRecord = 1 << 10
	markRoom    = 256 // for the answer about a mark and its note

	// A large look takes up to a quarter of a megabyte.
	largeLooksOfConn   = 16
	largeLooksOfServer = 64
)

// turns bounds how many goroutines do something at once. They get their turns in order.
type turns chan struct{}

func (t turns) take() { t <- struct{}{} }
func (t turns) give() { <-t }

// await looks at least once. It goes on until the cart has a result, or block has passed.
func (w *cartWaiter) await(block time.Duration, unblock <-chan struct{}) cart.State {
	watch, began := cart.NewWatch(w.name, ""), time.Now()
	for {
		w.tooLarge = false
		state := watch.Look(w.readSmall)
		if w.tooLarge {
			state = w.lookAtLarge()
		}
		waited := time.Since(began)
		if state != cart.Pending || waited >= block || w.server.Stopping.Load() {
			return state
		}
		select {
		case <-time.After(min(cart.Pause(waited), block-waited)):
		case <-unblock:
			return state
		}
	}
}

func (w *cartWaiter) lookAtLarge() cart.State {
	w.largeLooks.take()
	defer w.largeLooks.give()
	w.server.largeLooks.take()
	defer w.server.largeLooks.give()
	if w.server.Dismissing.Load() {
		return cart.Pending
	}
	return cart.NewWatch(w.name, "").Look(func(keys [][]string) [][]string { return w.read(keys, 2*cart.MaxParts) })
}

// readSmall is a [cart.Reader] that fails for a cart that is not small.
func (w *cartWaiter) readSmall(keys [][]string) [][]string {
	if len(keys) > 1+cart.FewParts {
		w.tooLarge = true
		return nil
	}
	return w.read(keys, smallRecord)
}

// read is a [cart.Reader] that has so much room for the record. It fetches no note, since each is as large as that.
func (w *cartWaiter) read(keys [][]string, recordRoom int) (values [][]string) {
	done, reqs := make(awaited, len(keys)), make([]*request.Request, len(keys))
	for i, list := range keys {
		q, room := command.NewQuery(nil, command.Values), recordRoom
		if i > 0 {
			q, room = command.NewMixed(nil, 1), markRoom
		}
		for _, key := range list {
			q = q.With([]byte(key))
		}
		q.SetLimit(room)
		reqs[i] = &request.Request{Kind: request.Read, Group: cluster.GroupOf(cluster.Slot([]byte(list[0])), w.server.Groups), Slot: front.NoSlot, Owner: done, Query: q}
	}
	w.server.backend.Submit(reqs)
	for range reqs {
		<-done
	}
	if front.ReadFailure(reqs[0]) != "" {
		w.tooLarge = !reqs[0].Refused
		return nil
	}
	const unread = "?"
	values = make([][]string, len(keys))
	for i, r := range reqs {
		if r.Refused {
			return nil
		}
		if len(r.Items) == 0 { // the seller has stored something else in the mark's place
			values[i] = []string{unread, unread}
		}
		for it := range r.Items.All() {
			if r.Query.WantsValue(len(values[i])) || it.Version == 0 {
				values[i] = append(values[i], string(it.Value))
			} else {
				values[i] = append(values[i], unread)
			}
		}
	}
	return values
}
