package client

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// cartScript has the whole recipe. The packages for other languages run the same file.
//
//go:embed cart.lua
var cartScript Script

// cartLists is the number of tags over which carts' records are spread. Every language must agree on it.
const cartLists = 16

// A Cart is what one buyer holds, under any number of {tag}s. Its Name is the token of all those holds.
// A name serves one purchase, and has up to 128 letters, digits and "_.-".
type Cart struct {
	Name  string
	Seats []string
	Units map[string]int64 // by pool
}

// A CartState is what has become of a cart.
type CartState string

// Sold and Void are final.
const (
	Sold    CartState = "sold"    // every seat has the value "sold:" + Name, and all units are claimed
	Void    CartState = "void"    // some hold had gone, so nothing is sold, and the others are released
	Pending CartState = "pending" // not known yet: confirm the cart again
)

// ErrBadCart says that a cart is malformed, or that its name was used for other contents. The call changed nothing.
var ErrBadCart = errors.New("verdict: the cart is refused")

// ConfirmCart sells all of a cart, or none. Any gateway may repeat it at any time, and gets the same result.
// An error is [ErrBadCart], or says why the cart is Pending. If a gateway stops midway, [Client.FinishCarts] does the rest.
func (c *Client) ConfirmCart(ctx context.Context, cart Cart) (CartState, error) {
	sum := 0
	for _, b := range []byte(cart.Name) {
		sum += int(b)
	}
	step := []string{cartList(sum % cartLists), "open", cart.Name}
	for _, seat := range cart.Seats {
		step = append(step, seat, "seat")
	}
	for pool, n := range cart.Units {
		step = append(step, pool, strconv.FormatInt(n, 10))
	}
	return c.runCart(ctx, step)
}

// FinishCarts completes the carts that any gateway has begun to confirm, and returns their states by name.
// A few gateways should call it every second. It does no harm to a cart whose gateway is still at work.
func (c *Client) FinishCarts(ctx context.Context) (map[string]CartState, error) {
	states := map[string]CartState{}
	var failures []error
	for i := range cartLists {
		prefix := cartList(i) + ":open:"
		for page, err := range c.List(ctx, Scope{key: prefix}) {
			if err != nil {
				failures = append(failures, err)
				break
			}
			for _, open := range page.Changes {
				name := strings.TrimPrefix(open.Key, prefix)
				states[name], err = c.runCart(ctx, []string{cartList(i), "resume", name})
				failures = append(failures, err)
			}
		}
	}
	return states, errors.Join(failures...)
}

func cartList(i int) string { return "{carts:" + strconv.Itoa(i) + "}" }

// runCart runs step, which is a key and arguments, and then each step that the script names.
func (c *Client) runCart(ctx context.Context, step []string) (CartState, error) {
	for {
		o := c.Eval(ctx, cartScript, step[:1], step[1:])
		why, isBad := strings.CutPrefix(o.body, "BADCART ")
		switch {
		case isBad:
			return "", fmt.Errorf("%w: %s", ErrBadCart, why)
		case !o.Won() && o.Err != nil:
			return Pending, fmt.Errorf("cart %s: %w", step[2], o.Err)
		case o.Won() && o.Result.Kind == KindBytes:
			return CartState(o.body), nil
		case !o.Won() || o.Result.Kind != KindArray:
			return Pending, fmt.Errorf("cart %s: a step is %v, and has no reply", step[2], o)
		}
		step = nil
		for word := range o.Reply().Elements() {
			step = append(step, string(word.Body))
		}
	}
}
