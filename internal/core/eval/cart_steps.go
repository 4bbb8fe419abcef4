package eval

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the steps that change one part of a cart.
//
//  1. A mark changes in the same write as its items, and never expires.
//  2. A step changes items only if it changes their mark. So it may be repeated at any time, even if the cart's name has new holds.
//  3. No step fails, whatever its keys have become.
//  4. Units go back only to the pool that they came from, and not to another under its key. See [origins].

// A cartPart is one of a cart's, during a step.
type cartPart struct {
	cart.Part
	t    *Tx
	name string // the cart's, and the token of its holds
	mark cart.State
}

// maxNoteBeyondLimit is in bytes. Notes name all the parts, so a cart's grow with the square of its size, and many carts may have begun
// before any has written them. Beyond the memory limit, a larger cart's parts are named only beside its record and its first part.
const maxNoteBeyondLimit = 512

// tag name step list parts index
func stepOfCart(t *Tx, args [][]byte) value.Value {
	list, parts := cart.List(args[4]), string(args[5])
	index, _ := strconv.Atoi(string(args[6]))
	p := cartPart{Part: cart.Parse(parts)[index], t: t, name: string(args[2])}
	p.mark = cart.State(t.text(cart.Mark(p.Tag, p.name)))
	note := []byte(cart.Note(p.Tag, p.name))
	if t.rules.Full && index > 0 && len(parts) > maxNoteBeyondLimit {
		parts = ""
	}

	switch step := cart.Step(args[3]); {
	case step == cart.Look && p.mark == cart.Sold && slices.ContainsFunc(p.Items, p.isFreed):
		return value.Int(int64(cart.FoundFreed))
	case step == cart.Lock && p.mark == "" && !slices.ContainsFunc(p.Items, p.lacksHold):
		p.lock()
		t.leaveNote(p.Tag, p.name, list, parts)
	case (step == cart.Lock || step == cart.Drop) && p.mark == "":
		p.release(cart.Void)
	case step == cart.Drop && p.mark == cart.Locked:
		p.release(cart.Void)
		t.Delete(note)
	case step == cart.Sell && (p.mark == cart.Locked || p.mark == cart.Sold):
		p.sell()
		t.leaveNote(p.Tag, p.name, list, parts) // the lock may be days old, and a sold part without a note would look lost once it is deleted
	case step == cart.Sell && p.mark != cart.Refunded && t.Get(note).Present():
		return value.Int(int64(cart.FoundDeleted))
	case step == cart.Sell && p.mark != cart.Refunded:
		return value.Int(int64(cart.FoundLost))
	case step == cart.Refund && p.mark != cart.Refunded:
		p.release(cart.Refunded)
	}
	return value.Int(int64(p.finding()))
}

func (p *cartPart) finding() cart.Finding {
	switch p.mark {
	case "":
		return cart.FoundNothing
	case cart.Locked:
		return cart.FoundLocked
	case cart.Sold:
		return cart.FoundSold
	case cart.Refunded:
		return cart.FoundRefunded
	}
	return cart.FoundVoid
}

func (p *cartPart) setMark(mark cart.State) {
	p.mark = mark
	p.t.putText(cart.Mark(p.Tag, p.name), string(mark), 0)
}

// seatValue returns the value of the cart's seats while their part has the given mark.
func (p *cartPart) seatValue(mark cart.State) string {
	if mark == "" {
		return p.name
	}
	return string(mark) + ":" + p.name
}

// hasSeat does not copy the key's value, which may have a megabyte.
func (p *cartPart) hasSeat(it cart.Item) bool {
	p.t.charge(keyWork)
	k := p.t.get([]byte(it.Key))
	return k.Type == effect.String && string(k.Value) == p.seatValue(p.mark)
}

func (p *cartPart) isFreed(it cart.Item) bool { return it.Units == cart.Seat && !p.hasSeat(it) }

func (p *cartPart) lacksHold(it cart.Item) bool {
	if it.Units == cart.Seat {
		return !p.hasSeat(it)
	}
	pool, _ := p.t.pool([]byte(it.Key))
	return effect.UnitsOf(p.t.hold(pool, []byte(p.name)).Value) != it.Count()
}

// lock ends the expiry of the seats, and claims the units.
func (p *cartPart) lock() {
	before := len(p.t.effects)
	for _, it := range p.Items {
		if it.Units == cart.Seat {
			p.t.putText(it.Key, p.seatValue(cart.Locked), 0)
		} else {
			p.t.endHold(command.Step{Op: command.Claim, Key: []byte(it.Key), Value: []byte(p.name)})
		}
	}
	p.t.namePools(p.Tag, p.name, before)
	p.setMark(cart.Locked)
}

func (p *cartPart) sell() {
	if p.mark == cart.Sold {
		return
	}
	for _, it := range p.Items {
		if it.Units == cart.Seat && p.hasSeat(it) {
			p.t.putText(it.Key, p.seatValue(cart.Sold), 0)
		}
	}
	if p.t.guardsCarts() && p.hasUnits() && p.t.originsOf(p.Tag, p.name).named == nil { // it was locked below level 12
		p.t.putText(cart.Pools(p.Tag, p.name), "0", 0)
	}
	p.setMark(cart.Sold)
}

func (p *cartPart) hasUnits() bool {
	return slices.ContainsFunc(p.Items, func(it cart.Item) bool { return it.Units != cart.Seat })
}

// release gives back whatever the part has: its holds, its locks or its sale.
func (p *cartPart) release(mark cart.State) {
	if p.t.guardsCarts() && p.mark != "" && p.hasUnits() {
		p.t.returning = p.t.originsOf(p.Tag, p.name)
		p.t.Delete([]byte(cart.Pools(p.Tag, p.name)))
	}
	for _, it := range p.Items {
		switch {
		case it.Units == cart.Seat:
			if p.hasSeat(it) {
				p.t.Delete([]byte(it.Key))
			}
		case p.mark == "":
			p.t.endHold(command.Step{Op: command.Unreserve, Key: []byte(it.Key), Value: []byte(p.name)})
		case (p.mark == cart.Locked || p.mark == cart.Sold) && it.Count() > 0:
			refund(p.t, [][]byte{nil, []byte(it.Key), []byte(it.Units)})
		}
	}
	p.t.returning = nil
	p.setMark(mark)
}

// leaveNote writes the note beside a mark or a record, unless that has just been done. Without parts, it keeps those that the note has.
func (t *Tx) leaveNote(tag, name string, list cart.List, parts string) {
	const life, fresh = 7 * 24 * time.Hour, time.Minute
	key, deadline := cart.Note(tag, name), t.Stopwatch()+life.Milliseconds()
	if t.Get([]byte(key)).Deadline >= deadline-fresh.Milliseconds() {
		return
	}
	if parts == "" {
		_, parts, _ = strings.Cut(t.text(key), " ")
	}
	t.putText(key, string(list)+" "+parts, deadline)
}
