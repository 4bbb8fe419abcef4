// Package carts ends the locks that a loss of writes has stranded, and names the carts that it has left half sold.
//
// A salvage or a lossy recovery leaves each group at another instant of the old history, and a cart spans groups. So does a
// backup that could not have them all at one instant. The steps of a cart notice that a mark is lost, but cannot mend it.
//
// Only a lock says who has a part's seats and units now. A sold part may since have been refunded, and an absent one
// sold to another buyer or deleted, and none of that shows in the cart's keys. So no part is changed unless it is locked,
// or the cart was refunded as a whole:
//
//  1. If the record or a part says refunded, the record says refunding again, and the cluster refunds every part that does not.
//  2. If the record or a part says sold, the record is closed as sold. So are the locks, unless a seat shows that the cart was refunded.
//  3. If the record says void, they are released.
//  4. If nothing is left of a decision, the cart gets its record back, and the cluster finishes it.
//  5. If a refund has come while the record was gone, it is made again.
//
// Every other torn cart is the operator's to settle. These are writes that the cart's own steps would make, so a repair may run at any time.
package carts

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	model "github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/network/engine"
)

//go:embed repair.lua
var repairScript string

// A Report names the carts that a repair has mended, or could not.
type Report struct {
	Sold      []string    `json:"sold,omitempty"`
	Void      []string    `json:"void,omitempty"`
	Refunded  []string    `json:"refunded,omitempty"`
	Reopened  []string    `json:"reopened,omitempty"`
	Unsettled []Unsettled `json:"unsettled,omitempty"`
}

// An Unsettled cart needs the operator, who knows what was paid and refunded.
type Unsettled struct {
	Name  string `json:"name"`
	Parts string `json:"parts,omitempty"` // as in its record; empty if that is lost, with every note that had them
}

// Repair mends the carts of a cluster with so many groups. It connects with copies of to.
func Repair(ctx context.Context, to engine.PlainConn, groups int) (r Report, err error) {
	s := store{to}
	defer s.Close()
	unfinished := s.awaitFinisher(ctx) // which may still act on what it had found before the loss
	found, err := findTorn(ctx, to, groups)
	for _, name := range slices.Sorted(maps.Keys(found.torn)) {
		if c := found.torn[name]; c == nil {
			r.Unsettled = append(r.Unsettled, Unsettled{Name: name})
		} else if failure := s.repair(ctx, c, &r); failure != nil {
			err = errors.Join(err, fmt.Errorf("cart %s: %w", name, failure))
			if refusal, _ := failure.(engine.ServerError); refusal.Code() != wrongType { // that is the fault of this cart alone
				return r, err
			}
		}
	}
	for _, name := range slices.Sorted(slices.Values(found.refunds)) { // last, since a repair may have brought the record back
		if failure := s.repeatRefund(ctx, name, &r); failure != nil {
			return r, errors.Join(err, fmt.Errorf("cart %s: %w", name, failure))
		}
	}
	if err == nil && unfinished == nil {
		unfinished = s.awaitFinisher(ctx)
	}
	return r, cmp.Or(err, unfinished)
}

// repeatRefund makes a refund that had found no record, if there is one now. Only the opening of a cart does that by itself.
func (s *store) repeatRefund(ctx context.Context, name string, r *Report) error {
	list := model.ListOf(name)
	replies, err := s.all(ctx, [][]string{{"GETRANGE", list.Record(name), "0", "0"}, {"EXISTS", list.EarlyRefund(name)}}, wrongType)
	if err != nil || len(replies[0].Body) == 0 || replies[1].N == 0 {
		return err
	}
	asked, err := s.one(ctx, "CART", "REFUND", name)
	if err != nil {
		return err
	}
	if asked.N > 0 {
		r.Refunded = append(r.Refunded, name)
	}
	_, err = s.one(ctx, "DEL", list.EarlyRefund(name))
	return err
}

// awaitFinisher waits until the cluster has finished the carts that it is at now. It gives up once none has ended for a while.
func (s *store) awaitFinisher(ctx context.Context) error {
	const patience, pause = 30 * time.Second, 20 * time.Millisecond
	for _, list := range model.Lists {
		key := list.Unfinished()
		left, err := s.one(ctx, "EXISTS", key) // below level 11, there is no such key, and no ZCOUNT
		if err != nil {
			return err
		} else if left.N == 0 {
			continue
		}
		newest, err := s.one(ctx, "EVAL_RO", "return redis.call('ZREVRANGE', KEYS[1], 0, 0, 'WITHSCORES')[2] or '-inf'", "1", key)
		for moved := time.Now(); err == nil && left.N > 0; time.Sleep(pause) {
			before := left.N
			left, err = s.one(ctx, "ZCOUNT", key, "-inf", string(newest.Body))
			if left.N != before {
				moved = time.Now()
			} else if time.Since(moved) > patience {
				return fmt.Errorf("the cluster cannot finish the carts in %s; see that every group serves", key)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readInstant reads c's states until they stand still. They only move forward, so they were then all so at one instant.
func (s *store) readInstant(ctx context.Context, c *cart) error {
	for {
		record, marks := c.record, c.marks
		if err := s.readStates(ctx, c); err != nil || c.record == record && slices.Equal(c.marks, marks) {
			return err
		}
	}
}

func (s *store) repair(ctx context.Context, c *cart, r *Report) error {
	err := s.readInstant(ctx, c)
	if err == nil && c.lacksNote {
		err = s.eachPart(ctx, c, "sold", "sold")
	}
	if err != nil || !c.isTorn() {
		return err
	}
	switch {
	case c.wasRefunded():
		r.Refunded = append(r.Refunded, c.name)
		return s.step(ctx, c, c.list, "refund", 0)
	case c.record == "void":
		if !c.has("sold") {
			r.Void = append(r.Void, c.name)
			return s.eachPart(ctx, c, "lock", "void")
		}
	case c.record == "sold" || c.has("sold"):
		err := s.eachPart(ctx, c, "sold", "check")
		refusal, _ := err.(engine.ServerError)
		refunded := refusal.Code() == "REFUNDED"
		if err == nil { // even if a part is missing, or a gateway that met the gap would release these
			err = s.eachPart(ctx, c, "lock", "sold")
		}
		if err != nil && !refunded {
			return err
		}
		// Last, so that an interrupted repair hides no lock from the finisher. But that must not finish a refunded cart.
		whole, closing := !(refunded && c.has("lock")) && !c.lacksPart(), "close-torn"
		if whole {
			closing = "close"
		}
		if c.record == "" || c.record == "open" {
			if err := s.step(ctx, c, c.list, closing, 0); err != nil {
				return err
			}
		}
		if whole {
			r.Sold = append(r.Sold, c.name)
			return nil
		}
	case c.record != deleted && !c.has(deleted): // a deleted key may have said sold
		r.Reopened = append(r.Reopened, c.name)
		return s.step(ctx, c, c.list, "reopen", 0)
	}
	r.Unsettled = append(r.Unsettled, Unsettled{c.name, c.parts})
	return nil
}

func (s *store) step(ctx context.Context, c *cart, tag, step string, part int) error {
	_, err := s.one(ctx, "EVAL", repairScript, "1", tag, step, c.name, c.parts, strconv.Itoa(part), c.list, strconv.FormatInt(c.noted.Milliseconds(), 10))
	return err
}

// eachPart takes a step in each part that has the given mark.
func (s *store) eachPart(ctx context.Context, c *cart, mark, step string) error {
	for i, tag := range c.tags {
		if c.marks[i] != mark {
			continue
		}
		if err := s.step(ctx, c, tag, step, i+1); err != nil {
			return err
		}
	}
	return nil
}
