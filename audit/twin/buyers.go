package twin

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const cartTags, outboxes = 8, 16

func cartKey(name string) string {
	sum := 0
	for _, b := range []byte(name) {
		sum += int(b)
	}
	return fmt.Sprintf("{carts:%d}", sum%outboxes)
}

// decide sends a write under one ID until it has a verdict. It returns the result, and whether the write committed.
func (l *Load) decide(cl client, key string, command []string) (result any, ok bool) {
	c := &Call{ID: newID(), Once: rand.N(2) == 0, Commands: [][]string{command}}
	for first := true; first || l.patient.Err() == nil; first = false {
		door := cl.at(l.doors(), patience())
		reply := door.do(c.wire(key)...)
		switch a := answerTo(c, c.Once, door.addr, reply); a.Status {
		case committed, replied:
			if _, failed := a.Result.(Error); !failed || a.Status == committed {
				return a.Result, true
			}
			c.Once = false
		case notApplied:
			return nil, false
		}
		time.Sleep(20 * time.Millisecond)
	}
	l.fail(fmt.Errorf("%q got no verdict", command))
	return nil, false
}

// ask reads until it is served.
func (l *Load) ask(cl client, doors func() []string, command []string) any {
	var reply any
	for ; l.patient.Err() == nil; time.Sleep(20 * time.Millisecond) {
		reply = cl.at(doors(), 2*time.Second).do(command)
		if e, failed := reply.(Error); !failed || slices.Contains([]string{"BADCART", "TORN", "NOGROUP", "WRONGTYPE"}, e.code()) {
			return reply
		}
	}
	l.fail(fmt.Errorf("%q was not served: %v", command, reply))
	return lost
}

// buy holds seats that others want too, and units, in three tags. Some holds expire as it confirms them.
// It may leave the cart to the cluster, or have two gateways refund it, before or after it is sold.
func (l *Load) buy(cl client) {
	c := &Cart{Name: fmt.Sprint("cart", l.serial.Add(1)), Units: map[string]int64{}, Held: rand.N(3) > 0}
	ttl, confirm := 86400000, words("CART CONFIRM %s DATA data-%[1]s", c.Name)
	if !c.Held {
		ttl = 8 << rand.N(7)
	}
	for _, i := range rand.Perm(cartTags)[:3] {
		row := fmt.Sprintf("{show%d}:%dA:", i, time.Now().Unix())
		result, _ := l.decide(cl, row, words("HOLDBEST {show%d}: %s 2 PX %d %s1-12", i, c.Name, ttl, row[len("{show0}:"):]))
		seats := elements(result)
		if seats == nil {
			seats, c.Lacking = []any{row + "1"}, true
		}
		for _, seat := range seats {
			c.Seats, confirm = append(c.Seats, fmt.Sprint(seat)), append(confirm, fmt.Sprint(seat), "seat")
		}
		if pool, units := fmt.Sprintf("{show%d}:pool", i), rand.Int64N(3); units > 0 {
			result, _ := l.decide(cl, pool, words("RESERVE %s %s %d PX %d LIMIT 1000000000", pool, c.Name, units, ttl))
			c.Units[pool], c.Lacking = units, c.Lacking || result != int64(1)
			confirm = append(confirm, pool, fmt.Sprint(units))
		}
	}
	c.Held, c.Sent = c.Held && !c.Lacking, now()
	result, _ := l.decide(cl, cartKey(c.Name), confirm)
	c.Begun = result == "OK"
	if c.Begun && rand.N(3) > 0 {
		l.await(cl, c, true)
	}
	if c.Begun && rand.N(2) == 0 {
		l.refund(c)
		l.await(cl, c, false)
	}
	l.note(func(r *Record) { r.Sale.Carts = append(r.Sale.Carts, c) })
}

// await notes the cart's result. Before any refund it also reads the seats of a sold one.
func (l *Load) await(cl client, c *Cart, readSeats bool) {
	result, _ := cl.at(l.doors(), 2*time.Second).do(words("CART WAIT %s 1000", c.Name)).(string)
	if result == "" || result == "pending" {
		return
	}
	told := Told{Result: result, At: now()}
	if result == "sold" && readSeats {
		told.Seats = []any{l.ask(cl, l.doors, []string{"GET", pick(c.Seats...)})}
	}
	c.Told = append(c.Told, told)
}

func (l *Load) refund(c *Cart) {
	var gateways sync.WaitGroup
	for range 1 + rand.N(2) {
		gateways.Go(func() {
			cl := client{}
			defer cl.close()
			if result, _ := l.decide(cl, cartKey(c.Name), words("CART REFUND %s", c.Name)); result == int64(1) {
				l.note(func(*Record) { c.Refunds++ })
			}
		})
	}
	gateways.Wait()
}

// work reads an outbox as a payment worker does. After ctx has ended, it reads the rest.
func (l *Load) work(ctx context.Context, n int) {
	cl, key := client{}, fmt.Sprintf("{carts:%d}:outbox", n)
	defer cl.close()
	for l.patient.Err() == nil {
		ending := ctx.Err() != nil
		result, ok := l.decide(cl, key, words("XREADGROUP GROUP pay worker BLOCK 500 STREAMS %s >", key))
		if _, failed := result.(Error); failed {
			l.decide(cl, key, words("XGROUP CREATE %s pay 0 MKSTREAM", key))
		}
		if ok && result == nil && ending {
			return
		}
		for _, stream := range elements(result) {
			for _, entry := range elements(elements(stream)[1]) {
				id, fields := elements(entry)[0], elements(elements(entry)[1])
				cart, result := fmt.Sprint(fields[1]), fmt.Sprint(fields[3])
				l.note(func(r *Record) { r.Sale.Outbox[cart] = append(r.Sale.Outbox[cart], result) })
				l.decide(cl, key, words("XACK %s pay %s", key, id))
			}
		}
	}
}

// takeStock waits until no cart is under way, and reads them all.
func (l *Load) takeStock(doors func() []string) *Stock {
	cl := client{}
	defer cl.close()
	for n := range outboxes {
		for l.ask(cl, doors, words("ZCARD {carts:%d}:unfinished", n)) != int64(0) && l.patient.Err() == nil {
			time.Sleep(50 * time.Millisecond)
		}
	}
	s := &Stock{Results: map[string]string{}, Data: map[string]string{}, Seats: map[string]string{}, Sold: map[string]int64{}}
	inParallel(l.record.Sale.Carts, func(cl client, c *Cart) {
		read := func(into map[string]string, key string, command ...string) {
			value, _ := l.ask(cl, doors, command).(string)
			l.note(func(*Record) { into[key] = value })
		}
		if read(s.Data, c.Name, "CART", "DATA", c.Name); l.ask(cl, doors, words("EXISTS %s:order:%s", cartKey(c.Name), c.Name)) == int64(1) {
			read(s.Results, c.Name, "CART", "WAIT", c.Name, "1000")
		}
		for _, seat := range c.Seats {
			read(s.Seats, seat, "GET", seat)
		}
	})
	for i := range cartTags {
		pool := fmt.Sprintf("{show%d}:pool", i)
		s.Sold[pool] = 0
		if counts := elements(l.ask(cl, doors, []string{"POOL", pool})); counts != nil {
			s.Sold[pool], _ = counts[1].(int64)
		}
	}
	return s
}
