// Package carts ends the locks that a loss of writes has stranded, and names the carts that it has left half sold.
//
// A salvage or a lossy recovery leaves each group at another instant of the old history, and a cart spans groups. So does a
// backup that could not have them all at one instant. The steps of client/cart.lua notice that a mark is lost, but cannot mend it.
//
// Only a lock says who has a part's seats and units now. A sold part may since have been refunded, and an absent one
// sold to another buyer or deleted, and none of that shows in the cart's keys. So no part is changed unless it is locked:
//
//  1. If the record or a part says sold, the record is closed as sold. So are the locks, unless a seat shows that the cart was refunded.
//  2. If the record says void, they are released.
//  3. If nothing is left of a decision, the cart gets its record back, and the gateways finish it.
//
// Every other torn cart is the operator's to settle. These are writes that the cart's own steps would make, so a repair may run at any time.
package carts

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/tallyhoe/verdict/internal/network/engine"
)

//go:embed repair.lua
var repairScript string

// A Report names the carts that a repair has mended, or could not.
type Report struct {
	Sold      []string    `json:"sold,omitempty"`
	Void      []string    `json:"void,omitempty"`
	Reopened  []string    `json:"reopened,omitempty"`
	Unsettled []Unsettled `json:"unsettled,omitempty"`
}

// An Unsettled cart needs the operator, who knows what was paid and refunded.
type Unsettled struct {
	Name  string `json:"name"`
	Parts string `json:"parts,omitempty"` // as in its record; empty if only a lock is left
}

// Repair mends the carts of a cluster with so many groups. It connects with copies of to.
func Repair(ctx context.Context, to engine.PlainConn, groups int) (r Report, err error) {
	found, err := findTorn(ctx, to, groups)
	s := store{to}
	defer s.Close()
	for _, name := range slices.Sorted(maps.Keys(found)) {
		if c := found[name]; c == nil {
			r.Unsettled = append(r.Unsettled, Unsettled{Name: name})
		} else if failure := s.repair(ctx, c, &r); failure != nil {
			return r, errors.Join(err, fmt.Errorf("cart %s: %w", name, failure))
		}
	}
	return r, err
}

func (s *store) repair(ctx context.Context, c *cart, r *Report) error {
	err := s.readStates(ctx, c)
	if err == nil && c.lacksNote {
		err = s.eachPart(ctx, c, "sold", "sold")
	}
	if err != nil || !c.isTorn() {
		return err
	}
	switch {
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
		// Last, so that an interrupted repair hides no lock from the gateways. But they must not finish a refunded cart.
		if c.record == "" || c.record == "open" {
			if err := s.step(ctx, c, c.list, "close", 0); err != nil {
				return err
			}
		}
		if stillLocked := refunded && c.has("lock"); !stillLocked && !c.lacksPart() {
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
