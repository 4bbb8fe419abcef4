package finisher

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cart"
)

// A run takes one cart to its end, in rounds. A round takes the same step in some parts, side by side.
// The next follows from what the steps have found, and from nothing else: no run judges whether another is dead.
//
//  1. Nothing is sold before every part has been found locked or sold, or some part sold.
//  2. Nothing is made void before some part has been found void.
//  3. The record is closed only when no part is locked, or can be.
type run struct {
	name, parts string
	tags        []string
	refund      bool           // the record says so
	found       []cart.Finding // by part; 0 before its first step
	waiting     int            // steps of this round
	failed      bool           // one of them has got an error
	retried     bool           // an earlier run has failed

	// doubted says that the record may have been closed, and a loss of writes has taken that back. The seller may since have freed
	// the cart by other commands than CART REFUND, so the run looks before it changes anything.
	doubted bool
}

// next returns the next round's step, and the parts to take it in. If there are none, the record is to be closed with result.
func (r *run) next() (step cart.Step, parts []int, result cart.State) {
	has := func(findings ...cart.Finding) bool { return r.those(findings...) != nil }
	sold := has(cart.FoundSold, cart.FoundFreed, cart.FoundDeleted, cart.FoundLost)
	unsold := r.those(cart.FoundNothing, cart.FoundLocked, cart.FoundVoid)
	switch {
	case r.tags == nil: // its record is closed or deleted, and the list still has it
		return "", nil, ""
	case r.refund || has(cart.FoundRefunded):
		return cart.Refund, r.but(cart.FoundRefunded), cart.Refunded
	case r.doubted && has(0):
		return cart.Look, r.those(0), ""
	case has(cart.FoundFreed) && unsold != nil: // only the seller's orders say whether it is paid
		return "", nil, cart.Torn
	case sold && has(cart.FoundLost):
		return cart.Sell, unsold, cart.Torn
	case sold:
		return cart.Sell, unsold, cart.Sold
	case has(cart.FoundVoid):
		return cart.Drop, r.but(cart.FoundVoid), cart.Void
	case has(0, cart.FoundNothing):
		return cart.Lock, r.those(0, cart.FoundNothing), ""
	}
	return cart.Sell, unsold, cart.Sold
}

// those returns the parts that have any of the findings.
func (r *run) those(findings ...cart.Finding) []int {
	return r.where(func(f cart.Finding) bool { return slices.Contains(findings, f) })
}

// but returns the parts that have any other finding.
func (r *run) but(final cart.Finding) []int {
	return r.where(func(f cart.Finding) bool { return f != final })
}

func (r *run) where(wanted func(cart.Finding) bool) (parts []int) {
	for i, f := range r.found {
		if wanted(f) {
			parts = append(parts, i)
		}
	}
	return parts
}
