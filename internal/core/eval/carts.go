package eval

import (
	"bytes"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the writes to a cart's record. Package cart describes the keys.
//
//  1. A cart is in its list's sorted set while its record is open or refunding, unless it was opened below level 11.
//  2. The write that closes a record appends its result to the outbox. If it cannot, it fails. No command may use up the outbox's IDs.

func init() {
	defineCartCall(syntax.CartConfirm, confirmCart, beginsCart)
	defineCartCall(syntax.CartRefund, refundCart, beginsCart)
	defineCartCall(syntax.CartStep, stepOfCart, finishesCart)
	defineCartCall(syntax.CartClose, closeCart, finishesCart)
}

func defineCartCall(c *syntax.Command, f function, priority judge) {
	defineRow(c, f)
	functions[c.Number].priority = priority
}

// beginsCart ranks a client's call with the confirms of seats. Only the outcomes of clients' IDs have a reserve that bounds those.
func beginsCart(t *Tx, _ [][]byte, version uint64) kv.Priority {
	if version == kv.AsTheyAre && !t.id.Brief() {
		return kv.Confirms
	}
	return kv.Ordinary
}

// finishesCart lets a step pass every shortage of brief outcomes. The carts that have begun bound the steps.
func finishesCart(*Tx, [][]byte, uint64) kv.Priority { return kv.Confirms }

// guardsCarts reports whether the entry has the rules of [cluster.CartGuardLevel].
func (t *Tx) guardsCarts() bool { return t.rules.Level >= cluster.CartGuardLevel }

// passesMemoryLimit reports whether w concerns a cart that has begun. That adds a few keys, once for each cart that was begun within the limit.
func (t *Tx) passesMemoryLimit(w command.Write) bool {
	if !w.IsCartCall() {
		return w.Kind() == command.General && t.knownConsumer && takesResults(w.Call())
	}
	number := w.Call().Number()
	if number != syntax.CartConfirm.Number && (number != syntax.CartRefund.Number || !t.guardsCarts()) {
		return true
	}
	record := t.original(w.Call().AppendWords(nil)[0])
	if !t.guardsCarts() {
		return record.Present()
	}
	return record.Type == effect.String && len(record.Value) > 0 && record.Value[0] != ' ' // so it has a state
}

var (
	errOutboxID    = value.ErrorOf("ERR an outbox takes no ID from 2^63 on, since the results of carts need later ones")
	errOtherCart   = value.ErrorOf("BADCART that name belongs to a cart with other contents")
	errNotYet      = value.ErrorOf("ERR this group's leader has not yet heard that the upgrade is finalized; try again")
	errDeletedCart = value.ErrorOf("BADCART that name belongs to a cart whose record has been deleted, so its result is not known")
	errNoResult    = value.ErrorOf("ERR the outbox has no ID left for the cart's result; read it to its end, and delete it")
	errNoCartYet   = value.ErrorOf("BADCART there is no cart of that name; an earlier call has ordered its refund, should one begin")
	errNoCart      = value.ErrorOf("BADCART there is no cart of that name")
)

// A cartRecord is a record as a write has read it.
type cartRecord struct {
	list        cart.List
	name, parts string
	state       cart.State
	wantsRefund bool
}

func (t *Tx) record(list cart.List, name string) cartRecord {
	r := cartRecord{list: list, name: name, wantsRefund: t.text(list.Open(name)) == cart.RefundWanted}
	r.state, r.parts = cart.CutRecord(t.text(list.Record(name)))
	return r
}

// text returns the value of a string, or "" for any other key.
func (t *Tx) text(key string) string {
	t.charge(keyWork)
	if k := t.get([]byte(key)); k.Type == effect.String {
		return string(k.Value)
	}
	return ""
}

// putText stores a string, whatever the key was.
func (t *Tx) putText(key, text string, deadline int64) {
	name := []byte(key)
	if t.get(name).Type != effect.String {
		t.Delete(name)
	}
	t.Put(name, kv.Key{Value: []byte(text), Deadline: deadline})
}

// record-key name parts [data]
func confirmCart(t *Tx, args [][]byte) value.Value {
	name, parts := string(args[2]), string(args[3])
	list, data := cart.ListOf(name), string(bytes.Join(args[4:], nil))
	if r := t.record(list, name); r.state != "" {
		if r.parts != parts || data != "" && data != t.text(list.Data(name)) {
			return errOtherCart
		}
		t.keepListed(r)
		return value.Of(value.OK)
	}
	if t.wasDeleted(list, name) { // it may have been sold, and would now be found void
		return errDeletedCart
	}
	if data != "" {
		t.putText(list.Data(name), data, 0)
	}
	t.putText(list.Open(name), "", 0)
	t.takeEarlyRefund(list, name)
	t.leaveNote(string(list), name, list, parts)
	t.putRecord(cartRecord{list: list, name: name, parts: parts}, cart.Open)
	return value.Of(value.OK)
}

// wasDeleted reports whether an absent record has left its note.
func (t *Tx) wasDeleted(list cart.List, name string) bool {
	return t.guardsCarts() && t.Get([]byte(cart.Note(string(list), name))).Present()
}

// takeEarlyRefund is told that a cart has been opened. A refund may have overtaken the write that did so.
func (t *Tx) takeEarlyRefund(list cart.List, name string) {
	if t.guardsCarts() && t.Delete([]byte(list.EarlyRefund(name))) {
		t.putText(list.Open(name), cart.RefundWanted, 0)
	}
}

// record-key name. The reply is 1 if this call has asked for the refund, and 0 if there is nothing more to refund.
func refundCart(t *Tx, args [][]byte) value.Value {
	name := string(args[2])
	switch r := t.record(cart.ListOf(name), name); {
	case t.rules.Level < cluster.CartLevel: // an old gateway's script could close the record unseen
		return errNotYet
	case r.state == "" && (!t.guardsCarts() || t.wasDeleted(r.list, name)):
		return errNoCart
	case r.state == "" && t.Get([]byte(r.list.EarlyRefund(name))).Present(): // so a caller that repeats a wrong name comes to an end
		return errNoCartYet
	case r.state == "": // its confirm may be on its way
		t.putText(r.list.EarlyRefund(name), "", 0)
	case r.state == cart.Sold:
		t.putRecord(r, cart.Refunding)
	case r.state == cart.Open && !r.wantsRefund: // its buyer may have been told that it is sold
		t.putText(r.list.Open(name), cart.RefundWanted, 0)
		t.keepListed(r)
	default:
		t.keepListed(r)
		return value.Int(0)
	}
	return value.Int(1)
}

// list name result. An empty result closes nothing.
func closeCart(t *Tx, args [][]byte) value.Value {
	r, result := t.record(cart.List(args[1]), string(args[2])), cart.State(args[3])
	switch {
	case r.state == cart.Open && result != "", r.state == cart.Refunding && result == cart.Refunded:
		t.Delete([]byte(r.list.Open(r.name)))
		if !t.putRecord(r, result) {
			return errNoResult
		}
	case r.state != cart.Open && r.state != cart.Refunding: // it is closed already, or the seller has deleted it
		t.Delete([]byte(r.list.Open(r.name)))
		t.listUnfinished(r, false)
	}
	return value.Int(1)
}

// putRecord gives the record r a new state, which may be [cart.Torn]. If it reports false, the write must fail.
func (t *Tx) putRecord(r cartRecord, state cart.State) (ok bool) {
	stored := state
	if state == cart.Torn {
		stored = cart.Sold
	}
	t.putText(r.list.Record(r.name), string(stored)+" "+r.parts, 0)
	return t.recordChanged(r, state)
}

// recordChanged keeps the two invariants, once the record r has got a new state. It reports false if the outbox takes no result.
func (t *Tx) recordChanged(r cartRecord, state cart.State) (ok bool) {
	unfinished := state == cart.Open || state == cart.Refunding
	t.listUnfinished(r, unfinished)
	if unfinished {
		return true
	}
	ok = t.announce(r, state) || !t.guardsCarts()
	if r.wantsRefund && (state == cart.Sold || state == cart.Torn) {
		r.wantsRefund = false
		t.putRecord(r, cart.Refunding)
	}
	return ok
}

// listUnfinished puts a cart last in its list's sorted set, or takes it out.
func (t *Tx) listUnfinished(r cartRecord, listed bool) {
	set := t.openOwn(r.list.Unfinished(), effect.SortedSet)
	if listed {
		set.Put(Member{Name: []byte(r.name), Order: OrderOfCart(t.version())})
	} else {
		set.Remove([]byte(r.name))
	}
}

// keepListed adds an unfinished cart that the sorted set lacks, so that a caller need not wait for the finisher's listing.
func (t *Tx) keepListed(r cartRecord) {
	if r.state != cart.Open && r.state != cart.Refunding {
		return
	}
	if _, listed := t.openOwn(r.list.Unfinished(), effect.SortedSet).Get([]byte(r.name)); !listed {
		t.listUnfinished(r, true)
	}
}

// openOwn opens a collection whose key belongs to the carts. Whatever else is there goes, since no cart may fail for it.
func (t *Tx) openOwn(key string, of effect.Type) *Collection {
	c, ok := t.Open([]byte(key), of)
	if !ok {
		c = t.Replace([]byte(key), of)
	}
	return c
}

// recordOfScript returns the record that a script of an old gateway, or of a repair, may change: those have a list as their key, and
// the cart's name as their second argument.
func (t *Tx) recordOfScript(keys, args [][]byte) (r cartRecord, ok bool) {
	if len(keys) != 1 || len(args) < 2 || !bytes.HasPrefix(keys[0], []byte(cart.ListPrefix)) || t.rules.Level < cluster.CartLevel {
		return r, false
	}
	list, name := cart.List(keys[0]), string(args[1])
	if !slices.Contains(cart.Lists[:], list) || !cart.ValidName(name) {
		return r, false
	}
	return t.record(list, name), true
}

// followScript is told of a script's reply, and of the record as it was before. One that closes a torn cart says "pending".
// It returns the reply to give.
func (t *Tx) followScript(before cartRecord, reply value.Value) value.Value {
	now := t.record(before.list, before.name)
	if reply.Failed() || now.state == before.state || now.state == "" {
		return reply
	}
	if before.state == "" && now.state == cart.Open {
		t.takeEarlyRefund(now.list, now.name)
	}
	now.wantsRefund = before.wantsRefund
	if now.state == cart.Sold && cart.State(reply.Body) == cart.Pending {
		now.state = cart.Torn
	}
	if !t.recordChanged(now, now.state) {
		return errNoResult
	}
	return reply
}

// OrderOfCart returns the order of a cart that joins its list's sorted set at the given version.
func OrderOfCart(version uint64) uint64 { return orderOf(float64(version)) }

// UnfinishedCarts returns up to so many of a list's unfinished carts, oldest first, whose orders are above after.
func (e *Evaluator) UnfinishedCarts(view kv.View, list cart.List, after uint64, most int) (carts []Member) {
	e.tx.begin(view, 0)
	set, ok := e.tx.Open([]byte(list.Unfinished()), effect.SortedSet)
	if !ok {
		return nil
	}
	first := set.Rank(after+1, nil)
	for m := range set.Range(first, min(first+most, set.Len())) {
		carts = append(carts, Member{Name: bytes.Clone(m.Name), Order: m.Order})
	}
	e.tx.closeAll()
	return carts
}
