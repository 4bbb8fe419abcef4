package api

import (
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/cluster"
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
		c.AwaitSlot(cluster.Slot([]byte(cart.ListOf(name))))
	}
	k := c.NewCall(0, front.BufferForm)
	k.Block, k.Reserve = time.Duration(min(ms, maxBlock.Milliseconds()))*time.Millisecond, cartWaitCost
	if c.largeLooks == nil {
		c.largeLooks = make(turns, largeLooksOfConn)
	}
	w := &cartWaiter{server: c.server, name: name, largeLooks: c.largeLooks}
	block, unblock := k.Block, c.unblock
	c.StartAside(k)
	go func() {
		state := w.await(block, unblock)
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
