package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/oldcart"
)

const (
	cartTag    = 'c'
	cartTags   = 12
	cartBuyers = 4 // for each Go client
)

// sellCarts has buyers confirm carts. The cluster finishes those that they abandon.
func (r *Recorder) sellCarts(ctx context.Context, c *client.Client) {
	var buyers sync.WaitGroup
	defer buyers.Wait()
	for range cartBuyers {
		buyers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(rand.N(100 * time.Millisecond)) {
				r.buy(ctx, c)
			}
		})
	}
}

// buy holds seats that other buyers want too, and units. Some holds expire while two gateways confirm them, and either may stop midway.
func (r *Recorder) buy(ctx context.Context, c *client.Client) {
	cart := &record.Cart{Name: r.run + r.token(), Units: map[string]int64{}, Held: rand.N(2) == 0}
	ttl, decided := holdTime, true
	if !cart.Held {
		ttl = time.Millisecond << rand.N(8)
	}
	note := func(o client.Outcome) {
		decided = decided && o.Status != client.Unknown
		cart.Held, cart.Lacking = cart.Held && o.Won(), cart.Lacking || !o.Won()
	}
	for _, i := range rand.Perm(cartTags)[:3] {
		tag := r.tag(cartTag, i)
		seat := fmt.Sprint(tag, time.Now().UnixMilli()/8)
		cart.Seats = append(cart.Seats, seat)
		note(c.Hold(ctx, seat, cart.Name, ttl))
		if units := rand.Int64N(3); units > 0 {
			cart.Units[tag] = units
			note(c.ReserveWithin(ctx, tag, cart.Name, units, ttl, 1<<30))
		}
	}
	if !decided {
		return
	}
	r.mu.Lock()
	r.carts = append(r.carts, cart)
	r.mu.Unlock()
	var gateways sync.WaitGroup
	for range 1 + rand.N(2) {
		gateways.Go(func() {
			life, end := context.WithTimeout(ctx, time.Millisecond<<rand.N(10))
			defer end()
			r.confirm(life, c, cart)
		})
	}
	gateways.Wait()
}

func (r *Recorder) confirm(ctx context.Context, c *client.Client, cart *record.Cart) {
	state, err := c.ConfirmCart(ctx, client.Cart{Name: cart.Name, Seats: cart.Seats, Units: cart.Units})
	if reply, _ := errors.AsType[client.ServerError](err); reply.Code() == "ERR" { // an upgrade is not finalized
		state = confirmAsOldGateway(ctx, c, cart)
	}
	r.noteCart(cart.Name, state)
}

func confirmAsOldGateway(ctx context.Context, c *client.Client, cart *record.Cart) client.CartState {
	sum := 0
	for _, b := range []byte(cart.Name) {
		sum += int(b)
	}
	step := []string{fmt.Sprintf("{carts:%d}", sum%16), "open", cart.Name}
	for _, seat := range cart.Seats {
		step = append(step, seat, "seat")
	}
	for pool, units := range cart.Units {
		step = append(step, pool, fmt.Sprint(units))
	}
	for len(step) > 0 {
		o := c.Eval(ctx, client.Script(oldcart.Script), step[:1], step[1:])
		if !o.Won() {
			break
		} else if o.Result.Kind == client.KindBytes {
			return client.CartState(o.Reply().Body)
		}
		step = nil
		for word := range o.Reply().Elements() {
			step = append(step, string(word.Body))
		}
	}
	return client.Pending
}

func (r *Recorder) noteCart(name string, state client.CartState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, cart := range slices.Backward(r.carts) {
		if cart.Name == name && state != client.Pending {
			cart.Answers = append(cart.Answers, string(state))
			return
		}
	}
}

// takeStock confirms the carts that have no result yet, and some that have, and reads all their keys.
func (r *Recorder) takeStock() error {
	if len(r.carts) == 0 {
		return nil
	}
	ctx, end := context.WithTimeout(context.Background(), time.Minute)
	defer end()
	c, err := r.dialGo(ctx, client.Options{Timeout: 10 * time.Second, Patient: true})
	if err != nil {
		return err
	}
	defer c.Close()
	var gateways sync.WaitGroup
	for carts := range slices.Chunk(r.carts, 100) {
		gateways.Go(func() {
			for _, cart := range carts {
				if len(r.record.Losses) == 0 && (len(cart.Answers) == 0 || rand.N(10) == 0) { // after a loss, new IDs get EXPIRED
					r.confirm(ctx, c, cart)
				}
			}
		})
	}
	gateways.Wait()
	sale := record.CartSale{Carts: r.carts, Seats: map[string]string{}, Sold: map[string]int64{}}
	for i := range cartTags {
		tag := r.tag(cartTag, i)
		for page, err := range c.List(ctx, client.Tag(record.Tag(tag))) {
			if err != nil {
				return err
			}
			for _, key := range page.Changes {
				sale.Seats[key.Key] = string(key.Value)
			}
		}
		pool, err := c.Pool(ctx, tag)
		if err != nil {
			return err
		}
		sale.Sold[tag] = pool.Sold
	}
	r.record.CartSales = append(r.record.CartSales, sale)
	return nil
}
