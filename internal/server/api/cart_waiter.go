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
	largeLooks turns       // its connection's
	small      *cart.Watch // nil until the record is known to be small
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
	for began := time.Now(); ; {
		state := w.look()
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

// look first asks for the record's size, since a proxy fetches a value even if the read has no room for it.
func (w *cartWaiter) look() cart.State {
	if w.small == nil {
		r := w.request(command.NewQuery(nil, command.Facts), markRoom, cart.ListOf(w.name).Record(w.name))
		w.run([]*request.Request{r})
		switch record := r.Items.First(); {
		case front.ReadFailure(r) != "" || record.Version == 0:
			return cart.Pending
		case record.Size > smallRecord:
			return w.lookAtLarge()
		}
		w.small = cart.NewWatch(w.name, "")
	}
	manyParts := false
	state := w.small.Look(func(keys [][]string) [][]string {
		manyParts = len(keys) > 1+cart.FewParts
		if manyParts {
			return nil
		}
		return w.read(keys, 2*smallRecord)
	})
	if manyParts {
		return w.lookAtLarge()
	}
	return state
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

// request returns the read of some keys of one slot, by a query that has none yet.
func (w *cartWaiter) request(q command.Query, room int, keys ...string) *request.Request {
	for _, key := range keys {
		q = q.With([]byte(key))
	}
	q.SetLimit(room)
	slot := cluster.Slot([]byte(keys[0]))
	return &request.Request{Kind: request.Read, Group: cluster.GroupOf(slot, w.server.Groups), Slot: int16(slot), Query: q}
}

func (w *cartWaiter) run(reqs []*request.Request) {
	done := make(awaited, len(reqs))
	for _, r := range reqs {
		r.Owner = done
	}
	w.server.backend.Submit(reqs)
	for range reqs {
		<-done
	}
}

// read is a [cart.Reader] that has so much room for the record. It fetches no note, since each is as large as that.
func (w *cartWaiter) read(keys [][]string, recordRoom int) (values [][]string) {
	reqs := []*request.Request{w.request(command.NewQuery(nil, command.Values), recordRoom, keys[0]...)}
	for _, list := range keys[1:] {
		reqs = append(reqs, w.request(command.NewMixed(nil, 1), markRoom, list...))
	}
	w.run(reqs)
	if front.ReadFailure(reqs[0]) != "" {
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
