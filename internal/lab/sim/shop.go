package sim

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/oldcart"
	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the buyers of carts. shop_judge.go judges them.

func drawCartShape(dice *rand.Rand) shape {
	sh := drawShape(dice)
	sh.groupCount, sh.buyerGap = pick(dice, 2, 3), pick(dice, timeout/2, timeout)
	return sh
}

// playCarts sells and refunds carts through faults. At the end more begin, and every node runs out of room while they are open.
func (s *sim) playCarts() {
	s.shop = &shop{s: s, carts: map[string]*purchase{}}
	if s.chance(0.25) {
		s.playShortage()
	} else {
		s.playSpells(s.storm, s.storm, s.storm, s.interruptedSwap, s.targetedDiskLoss)
	}
	s.level = cluster.NewestLevel
	s.publish(1)
	s.await("the carts to end", s.shop.settled)

	for range 8 {
		s.shop.buy()
	}
	s.pass(s.between(0, timeout))
	for _, n := range s.nodes {
		n.short = room.Keys | room.Outcomes | room.Reserve | room.Brief
	}
	s.await("the carts to end without room", func() bool { return s.quiet() && s.shop.settled() })
	s.shop.conclude()
}

// submitStep takes a step of a cart from p's host, and hands it back in the next turn, as a node's shards do.
func (p *process) submitStep(req *request.Request) {
	p.n.s.sent.note(req.Write)
	req.Owner = stepOwner{p, req.Owner}
	p.hostCalls = append(p.hostCalls, func(h *host.Host) { h.Submit(req) })
	p.wake()
}

type stepOwner struct {
	p     *process
	owner request.Owner
}

// Finished implements [request.Owner].
func (o stepOwner) Finished(req *request.Request) {
	o.p.hostCalls = append(o.p.hostCalls, func(*host.Host) { o.owner.Finished(req) })
	o.p.wake()
}

const shopTags, shopSeats = 6, 100

func (sh *shop) groupOf(key string) cluster.GroupID {
	return cluster.GroupOf(cluster.Slot([]byte(key)), len(sh.s.groups))
}

// write sends a command once, under a new ID. It is no part of the history, since the shop has its own judge.
func (sh *shop) write(key string, then func(*call), words ...string) {
	s := sh.s
	j := &job{group: sh.groupOf(key), id: s.newID(0), write: encode(words).Write, args: words[:2], room: replyRoom}
	s.send(s.anyNode(), newCall(j, history.Resendable, 0), then)
}

// buy holds some items, and confirms them whether or not it has got them all.
func (sh *shop) buy() {
	s := sh.s
	s.serial++
	p := &purchase{name: fmt.Sprint("cart", s.serial), lasting: s.chance(0.7)}
	for _, i := range s.rand.Perm(shopTags)[:1+s.rand.IntN(4)] {
		tag := fmt.Sprintf("{shop/%d}", i)
		if s.chance(0.6) {
			p.items = append(p.items, purchased{tag: tag, key: fmt.Sprint(tag, s.rand.IntN(shopSeats))})
		}
		if len(p.items) == 0 || s.chance(0.5) {
			p.items = append(p.items, purchased{tag: tag, key: tag, units: 1 + s.rand.Int64N(3)})
		}
	}
	sh.add(p)
	sh.hold(p, func() {
		s.later(timeout, func() { sh.confirm(p) })
	})
}

func (sh *shop) hold(p *purchase, then func()) {
	s, left, ttl := sh.s, len(p.items), 24*time.Hour
	if !p.lasting {
		ttl = time.Millisecond + s.upTo(4*timeout)
	}
	ms := strconv.FormatInt(ttl.Milliseconds(), 10)
	held := func(c *call) {
		p.lasting = p.lasting && c.committed() && c.Outcome.Result.Won()
		left--
		if left == 0 {
			then()
		}
	}
	for _, it := range p.items {
		if it.units == 0 {
			sh.write(it.key, held, "SET", it.key, p.name, "NX", "PX", ms)
		} else {
			sh.write(it.key, held, "RESERVE", it.key, p.name, it.word(), "PX", ms, "LIMIT", "1000000")
		}
	}
}

// confirm may be repeated, by a gateway of either release, and after the holds have been made again.
func (sh *shop) confirm(p *purchase) {
	s := sh.s
	var items []string
	for _, it := range shuffled(s.rand, p.items) {
		items = append(items, it.key, it.word())
	}
	p.mayHaveBegun++
	if s.level < cluster.CartLevel || s.chance(0.2) {
		sh.stepAsOldGateway(p, append([]string{p.list(), "open", p.name}, items...))
	} else {
		sh.write(p.list(), func(c *call) {
			if c.Outcome.Status == outcome.NotApplied {
				p.mayHaveBegun--
			}
			sh.wait(p)
		}, append([]string{"CART", "CONFIRM", p.name, "DATA", "paid by " + p.name}, items...)...)
		sh.maybeCancel()
	}
	switch {
	case s.chance(0.15):
		s.later(8*timeout, func() { sh.confirm(p) })
	case s.chance(0.15):
		s.later(8*timeout, func() { sh.hold(p, func() {}) })
	}
	for s.chance(0.35) {
		s.later(8*timeout, func() { sh.refund(p) })
	}
}

// maybeCancel races the last write against its cancellation.
func (sh *shop) maybeCancel() {
	s := sh.s
	if j := s.calls[len(s.calls)-1].job; s.chance(0.1) {
		s.send(s.anyNode(), newCall(j, history.Cancel, 0), nil)
	}
}

// stepAsOldGateway goes on until the cart has a result, a step fails, or the gateway dies.
func (sh *shop) stepAsOldGateway(p *purchase, step []string) {
	s := sh.s
	sh.write(step[0], func(c *call) {
		reply := c.Reply()
		switch {
		case !c.committed() || c.LacksResponse() || s.chance(0.1):
		case reply.Kind == value.Bytes:
			s.mark("cart.answered-old-gateway")
			sh.judgeAnswer(p, string(reply.Body), false)
		case reply.Kind == value.Array:
			var next []string
			for word := range reply.Elements() {
				next = append(next, string(word.Body))
			}
			s.later(timeout, func() { sh.stepAsOldGateway(p, next) })
		}
	}, append([]string{"EVAL", string(compiled(oldcart.Script)), "1"}, step...)...)
}

func (sh *shop) refund(p *purchase) {
	if sh.s.level < cluster.CartLevel {
		return
	}
	p.mayBeRefunded = true
	sh.write(p.list(), func(c *call) {
		p.refundPromised = p.refundPromised || c.committed() && !c.Outcome.Result.Failed()
		sh.wait(p)
	}, "CART", "REFUND", p.name)
}

// wait runs a [cart.Watch] for a few looks, as a coroutine. Each of its reads goes to another node, at another time.
func (sh *shop) wait(p *purchase) {
	s, afterRefund := sh.s, p.refundPromised
	var values [][]string
	next, _ := iter.Pull(func(yield func([][]string) bool) {
		watch := cart.NewWatch(p.name, "")
		state := cart.Pending
		for looks := 0; looks < 6 && state == cart.Pending; looks++ {
			state = watch.Look(func(keys [][]string) [][]string {
				yield(keys)
				return values
			})
		}
		sh.judgeAnswer(p, string(state), afterRefund)
	})
	var resume func()
	resume = func() {
		keys, _ := next()
		values = make([][]string, len(keys))
		left := len(keys)
		for i, list := range keys {
			j := read(sh.groupOf(list[0]), list...)
			j.key = ""
			s.later(timeout/4, func() {
				s.send(s.anyNode(), newCall(j, history.Plain, 0), func(c *call) {
					for it := range c.Items.All() {
						values[i] = append(values[i], string(it.Value))
					}
					left--
					if left > 0 {
						return
					}
					if slices.ContainsFunc(values, func(v []string) bool { return v == nil }) {
						values = nil
					}
					resume()
				})
			})
		}
	}
	resume()
}
