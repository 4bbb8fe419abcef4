// Package carts makes each cart whole or absent after a cluster has lost writes.
//
// A restore, a salvage or a lossy recovery leaves each group at another instant of the old history, and a cart spans groups.
// The steps of client/cart.lua assume that no mark is ever lost, so they cannot mend that. These rules do:
//
//  1. A record that says void makes every part void.
//  2. Otherwise a sold record or part proves that the cart was sold, and the parts that were lost are sold again.
//     A key that is absent may instead have been deleted with its show. [cart.explainAbsences] tells which.
//  3. If another buyer has some of such a part, the cart becomes void. Its record says so first, so a second run goes on by rule 1.
//  4. Any other cart with a lock is undecided. It gets its record back, and the gateways finish it.
//
// Without a loss, they write only what the cart's own steps would. So a repair may run at any time, but only one at once.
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

// A Report names the carts that a repair has changed, or could not.
type Report struct {
	Sold     []string `json:"sold,omitempty"`
	Void     []string `json:"void,omitempty"`
	Undone   []string `json:"undone,omitempty"` // were sold, and are now void
	Reopened []string `json:"reopened,omitempty"`
	Unknown  []string `json:"unknown,omitempty"` // have a lock, and their contents are lost
}

// Repair mends the carts of a cluster with so many groups. It connects with copies of to.
func Repair(ctx context.Context, to engine.PlainConn, groups int) (r Report, err error) {
	found, err := findTorn(ctx, to, groups)
	s := store{to}
	defer s.Close()
	for _, name := range slices.Sorted(maps.Keys(found)) {
		if c := found[name]; c == nil {
			r.Unknown = append(r.Unknown, name)
		} else if failure := s.repair(ctx, c, &r); failure != nil {
			return r, errors.Join(err, fmt.Errorf("cart %s: %w", name, failure))
		}
	}
	return r, err
}

func (s *store) repair(ctx context.Context, c *cart, r *Report) error {
	if err := s.readStates(ctx, c); err != nil || !c.isTorn() {
		return err
	}
	switch wasSold := slices.Contains(c.marks, "sold"); {
	case c.record == "void" && wasSold:
		r.Undone = append(r.Undone, c.name)
	case c.record == "void":
		r.Void = append(r.Void, c.name)
	case c.record != "sold" && !wasSold:
		r.Reopened = append(r.Reopened, c.name)
		return s.setRecord(ctx, c, "open")
	default:
		err := s.sell(ctx, c)
		if err == nil {
			r.Sold = append(r.Sold, c.name)
		}
		if refusal, _ := err.(engine.ServerError); refusal.Code() != "TAKEN" {
			return err
		}
		if err := s.setRecord(ctx, c, "void"); err != nil {
			return err
		}
		r.Undone = append(r.Undone, c.name)
	}
	return s.setParts(ctx, c, "void")
}

// sell first makes sure of a record, by which a second run would find the cart.
func (s *store) sell(ctx context.Context, c *cart) error {
	if err := s.setRecord(ctx, c, "open"); err != nil {
		return err
	}
	if err := s.setParts(ctx, c, "sold"); err != nil {
		return err
	}
	return s.setRecord(ctx, c, "sold")
}

func (s *store) write(ctx context.Context, c *cart, tag, step, operand string) error {
	_, err := s.one(ctx, "EVAL", repairScript, "1", tag, step, c.name, operand, c.list, c.parts, fmt.Sprint(max(c.noteTTL.Milliseconds(), 1)))
	return err
}

func (s *store) setRecord(ctx context.Context, c *cart, state string) error {
	return s.write(ctx, c, c.list, "record", state)
}

func (s *store) setParts(ctx context.Context, c *cart, state string) error {
	for i, tag := range c.tags {
		if c.marks[i] == deleted {
			continue
		}
		if err := s.write(ctx, c, tag, state, strconv.Itoa(i+1)); err != nil {
			return err
		}
	}
	return nil
}
