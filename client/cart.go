package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// A Cart is what one buyer holds, under any number of {tag}s. Its Name is the token of all those holds.
// A name serves one purchase, and has up to 128 letters, digits and "_.-".
type Cart struct {
	Name  string
	Seats []string
	Units map[string]int64 // by pool
	Data  string           // the seller's own, such as the order; up to 16 KiB. See [Client.CartData]
}

// A CartState is what has become of a cart.
type CartState string

// Void and Refunded are final. Only [Client.RefundCart] changes Sold.
const (
	Sold     CartState = "sold"     // every seat has the value "sold:" + Name, and all units are claimed
	Void     CartState = "void"     // some hold had gone, so nothing is sold, and the others are released
	Refunded CartState = "refunded" // it was sold, and its seats and units are free again
	Pending  CartState = "pending"  // not known yet: make the call again
)

// ErrBadCart says that a cart is malformed, that its name was used for other contents, or that there is none to refund. The call changed nothing.
var ErrBadCart = errors.New("verdict: the cart is refused")

// ConfirmCart sells all of a cart, or none. Any gateway may repeat it at any time. The cluster finishes a cart that has
// begun, whatever becomes of the caller. An error is [ErrBadCart], or says why the cart is Pending.
func (c *Client) ConfirmCart(ctx context.Context, purchase Cart) (CartState, error) {
	var items []cart.Item
	for _, seat := range purchase.Seats {
		items = append(items, cart.Item{Key: seat, Units: cart.Seat})
	}
	for pool, n := range purchase.Units {
		items = append(items, cart.Item{Key: pool, Units: strconv.FormatInt(n, 10)})
	}
	parts, _ := cart.Describe(items) // the node says what is wrong
	cmd := cartCommand("CONFIRM", purchase.Name)
	cmd.word("DATA").word(purchase.Data) // also if it is empty, or a seat of that name would pass for it
	for _, it := range items {
		cmd.word(it.Key).word(it.Units)
	}
	return c.beginCart(ctx, cmd, purchase.Name, parts)
}

// RefundCart frees all the seats and units of a sold cart, once. It may be repeated like [Client.ConfirmCart].
// A cart that is still pending is refunded as soon as it is sold, and a void one stays Void.
func (c *Client) RefundCart(ctx context.Context, name string) (CartState, error) {
	return c.beginCart(ctx, cartCommand("REFUND", name), name, "")
}

// CartData returns the Data with which a cart was confirmed, or "".
func (c *Client) CartData(ctx context.Context, name string) (string, error) {
	item, err := c.Get(ctx, cart.ListOf(name).Data(name))
	return string(item.Value), err
}

// FinishCarts does nothing, and returns no carts.
//
// Deprecated: the cluster finishes carts. Their results are in its outbox; see docs/gateways.md.
func (c *Client) FinishCarts(context.Context) (map[string]CartState, error) {
	return map[string]CartState{}, nil
}

func cartCommand(verb, name string) *Command {
	cmd := new(Command).begin("CART").word(verb).word(name)
	cmd.slot, cmd.keys = cluster.Slot([]byte(cart.ListOf(name))), 1
	return cmd
}

func (c *Client) beginCart(ctx context.Context, cmd *Command, name, parts string) (CartState, error) {
	began := time.Now()
	o := c.Do(ctx, cmd)
	if reply, _ := errors.AsType[ServerError](o.Err); reply.Code() == "BADCART" {
		return "", fmt.Errorf("%w:%s", ErrBadCart, strings.TrimPrefix(string(reply), "BADCART"))
	} else if o.Err != nil {
		return Pending, fmt.Errorf("cart %s: %w", name, o.Err)
	} else if o.Status != Committed {
		return Pending, fmt.Errorf("cart %s: the write is %v", name, o)
	}
	return c.awaitCart(ctx, name, parts, began)
}

// WaitCart waits for a cart's result, for up to the client's Timeout. It changes nothing. An error says why the cart is Pending.
func (c *Client) WaitCart(ctx context.Context, name string) (CartState, error) {
	return c.awaitCart(ctx, name, "", time.Now())
}

// awaitCart does what CART WAIT does at a node. Here each read goes straight to its own group, and none holds a place in a node's window.
func (c *Client) awaitCart(ctx context.Context, name, parts string, began time.Time) (CartState, error) {
	var failure error
	read := func(keys [][]string) (values [][]string) {
		values, failure = c.readSideBySide(ctx, keys)
		return values
	}
	watch := cart.NewWatch(name, parts)
	// Two more writes must commit, and the look itself takes part of that time. See journal/402-where-a-carts-time-goes.md.
	for pause := min(time.Since(began)*3/2, cart.Pause(time.Hour)); ; pause = cart.Pause(time.Since(began)) {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return Pending, fmt.Errorf("cart %s: %w", name, ctx.Err())
		}
		if state := watch.Look(read); state == cart.Torn {
			return Pending, fmt.Errorf("cart %s: %w", name, ServerError(syntax.ErrTorn))
		} else if state != cart.Pending {
			return CartState(state), nil
		}
		if time.Since(began) >= c.engine.Timeout() || errors.Is(failure, ErrClosed) {
			return Pending, fmt.Errorf("cart %s has no result yet: %w", name, cmp.Or(failure, ErrTimeout))
		}
	}
}

// readSideBySide is a [cart.Reader], with the reason for a failure.
func (c *Client) readSideBySide(ctx context.Context, keys [][]string) ([][]string, error) {
	values, done := make([][]string, len(keys)), make(chan error, len(keys))
	for i, list := range keys {
		startRead(c, "MGET", list, nil, readCaller(func(items []Item, err error) {
			for _, it := range items {
				values[i] = append(values[i], string(it.Value))
			}
			done <- err
		}))
	}
	for range keys {
		select {
		case err := <-done:
			if err != nil {
				return nil, err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return values, nil
}
