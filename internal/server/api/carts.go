package api

import (
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

const cartRefund = "cart|refund"

func cartSpec() *spec {
	row := syntax.Cart
	return &spec{name: row.Name, arity: -2, role: auth.Writer, keys: row.Keys, subs: []*spec{
		{name: "cart|confirm", arity: -3, role: auth.Writer, keys: row.Keys, row: row, txn: row.Write},
		{name: cartRefund, arity: 3, role: auth.Writer, keys: row.Keys, row: row, txn: row.Write},
		{name: "cart|wait", arity: 4, role: auth.Reader, keys: row.Keys, row: row, run: cartWait},
		{name: "cart|data", arity: 3, role: auth.Reader, keys: row.Keys, row: row, run: cartData},
	}}
}

// keysOfCart is for COMMAND GETKEYS, by which cluster clients choose a node.
func keysOfCart(args [][]byte) [][]byte {
	name := string(args[2])
	return [][]byte{[]byte(cart.ListOf(name).Record(name))}
}

func (c *conn) routeCart(word []byte) (name string, err error) {
	if len(word) > cart.MaxName || !cart.ValidName(string(word)) {
		return "", syntax.ErrCartName
	}
	return string(word), c.needNode()
}

// CART DATA name
func cartData(c *conn, args [][]byte) error {
	name, err := c.routeCart(args[2])
	if err != nil {
		return err
	}
	get := named([]byte("get"))
	return get.run(c, [][]byte{[]byte(get.name), []byte(cart.ListOf(name).Data(name))})
}

// CART WAIT name ms runs on a goroutine of its own, so later commands do not wait for it.
func cartWait(c *conn, args [][]byte) error {
	name, err := c.routeCart(args[2])
	if err != nil {
		return err
	}
	ms, err := parseBelow(args[3], 1<<62)
	if err != nil {
		return err
	}
	if err := c.Claim(cartWaitCost, front.ForCommands); err != nil {
		return err
	}
	if c.refundedCart { // it must not say "sold" ahead of that
		c.refundedCart = false
		c.Barrier()
	}
	k := c.NewCall(0, front.BufferForm)
	k.Block, k.Reserve = time.Duration(min(ms, maxBlock.Milliseconds()))*time.Millisecond, cartWaitCost
	block, unblock := k.Block, c.unblock
	c.StartAside(k)
	go func() {
		state := c.server.awaitCart(name, block, unblock)
		if c.Revoked.Load() {
			k.Buf = wording.AppendFailure(k.Buf, front.ErrRevoked)
		} else if state == cart.Torn {
			k.Buf = wording.AppendFailure(k.Buf, syntax.ErrTorn)
		} else {
			k.Buf = resp.AppendBulk(k.Buf, string(state))
		}
		k.Finished(nil)
	}()
	return nil
}

// cartWaitCost is about the bytes of its goroutine, and of the reads of a usual cart.
const cartWaitCost = 8 << 10

// awaitCart looks at least once. It goes on until the cart has a result, or block has passed.
func (s *Server) awaitCart(name string, block time.Duration, unblock <-chan struct{}) cart.State {
	watch, began := cart.NewWatch(name, ""), time.Now()
	for {
		state := watch.Look(s.readSideBySide)
		waited := time.Since(began)
		if state != cart.Pending || waited >= block || s.Stopping.Load() {
			return state
		}
		select {
		case <-time.After(min(cart.Pause(waited), block-waited)):
		case <-unblock:
			return state
		}
	}
}

// readSideBySide is a [cart.Reader].
func (s *Server) readSideBySide(keys [][]string) (values [][]string) {
	done, reqs := make(awaited, len(keys)), make([]*request.Request, len(keys))
	for i, list := range keys {
		q := command.NewQuery(nil, command.Values)
		for _, key := range list {
			q = q.With([]byte(key))
		}
		q.SetLimit(2 * cart.MaxParts)
		reqs[i] = &request.Request{Kind: request.Read, Group: cluster.GroupOf(cluster.Slot([]byte(list[0])), s.Groups), Slot: front.NoSlot, Owner: done, Query: q}
	}
	s.backend.Submit(reqs)
	for range reqs {
		<-done
	}
	values = make([][]string, len(keys))
	for i, r := range reqs {
		if front.ReadFailure(r) != "" {
			return nil
		}
		for it := range r.Items.All() {
			values[i] = append(values[i], string(it.Value))
		}
	}
	return values
}
