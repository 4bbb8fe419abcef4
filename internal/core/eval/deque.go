package eval

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/effect"
)

// A deque is an open list. An element is a member's payload, and its name is its place: one or more digits of 64 bits,
// which sort as those of a fraction do. The first digit is also its order. A push gives one digit, and only LINSERT more.
// So the element at an end is mostly found by its name, with no search by rank. See journal/360-lists.md.
//
//  1. Every order is within the bounds, which the Meta has unless the list is empty.
//  2. No name ends with the digit 0, so there is a place between any two.
type deque struct{ *Collection }

type bounds struct {
	low, high uint64
	inserted  uint64 // how many names have several digits
}

const (
	digitSize   = 8
	middleDigit = 1 << 63
	digitStep   = 1 << 32 // between the places of elements that are inserted one after another
)

func (t *Tx) openDeque(key []byte) (d deque, ok bool) {
	d.Collection, ok = t.Open(key, effect.ListType)
	return d, ok
}

func (d deque) bounds() bounds {
	meta := d.Meta()
	if len(meta) <= 2*digitSize {
		return bounds{low: middleDigit, high: middleDigit - 1}
	}
	inserted, _ := binary.Uvarint(meta[2*digitSize:])
	return bounds{digitOf(meta), digitOf(meta[digitSize:]), inserted}
}

func (d deque) setBounds(b bounds) {
	meta := make([]byte, 0, 2*digitSize+binary.MaxVarintLen64)
	if d.Len() > 0 {
		meta = binary.AppendUvarint(appendDigit(appendDigit(meta, b.low), b.high), b.inserted)
	}
	d.SetMeta(meta)
}

func appendDigit(name []byte, digit uint64) []byte { return binary.BigEndian.AppendUint64(name, digit) }

// digitOf returns a name's first digit, or 0.
func digitOf(name []byte) uint64 {
	if len(name) < digitSize {
		return 0
	}
	return binary.BigEndian.Uint64(name)
}

// push adds elements at one end, one after another.
func (d deque) push(atLast bool, elements ...[]byte) {
	b := d.bounds()
	var name [digitSize]byte
	for _, element := range elements {
		order := b.low - 1
		if atLast {
			order = b.high + 1
		}
		b.low, b.high = min(b.low, order), max(b.high, order)
		d.Put(Member{Name: appendDigit(name[:0], order), Order: order, Payload: element})
	}
	d.setBounds(b)
}

// peek returns at most count members from one end, the outermost first.
func (d deque) peek(atLast bool, count int64) []Member {
	if b := d.bounds(); count == 1 && b.inserted == 0 {
		order := b.low
		if atLast {
			order = b.high
		}
		if m, ok := d.Get(appendDigit(nil, order)); ok {
			m.Order = order
			return []Member{m}
		}
	}
	return slices.Collect(span{0, d.Len(), atLast}.limited(0, count).of(d.Collection))
}

// pop is peek, and removes them.
func (d deque) pop(atLast bool, count int64) []Member {
	members := d.peek(atLast, count)
	if len(members) == 0 {
		return nil
	}
	b, inner := d.bounds(), members[len(members)-1].Order
	past := uint64(one(b.inserted == 0)) // else another may have its order
	if atLast {
		b.high = inner - past
	} else {
		b.low = inner + past
	}
	d.remove(b, members)
	return members
}

// remove removes members, after which the others are within b.
func (d deque) remove(b bounds, members []Member) {
	if len(members) == d.Len() {
		d.clear()
		return
	}
	for _, m := range members {
		b.inserted -= uint64(one(len(m.Name) > digitSize))
	}
	if d.t.mayChange(len(members)) {
		d.removeEach(members)
	}
	d.setBounds(b)
}

// clear takes no time.
func (d deque) clear() {
	d.SetMeta(nil)
	d.RemoveRange(0, d.Len())
}

// insert gives an element that rank, which is at most Len.
func (d deque) insert(rank int, element []byte) {
	if rank == 0 || rank == d.Len() {
		d.push(rank > 0, element)
		return
	}
	b, name := d.bounds(), placeBetween(d.At(rank-1).Name, d.At(rank).Name)
	b.inserted += uint64(one(len(name) > digitSize))
	d.Put(Member{Name: name, Order: digitOf(name), Payload: element})
	d.setBounds(b)
}

// placeBetween returns a short name that sorts after low and before high. Where one of them has no such digit, it stays near
// the other. So names do not grow while elements are inserted in a row, and do by a digit in 32 if each parts the last two.
func placeBetween(low, high []byte) (name []byte) {
	for {
		from, to := digitOf(low), digitOf(high)
		if len(high) == 0 {
			to = math.MaxUint64
		}
		switch half := (to - from) / 2; {
		case len(low) == 0 && len(high) == 0:
			return appendDigit(name, middleDigit)
		case half > 0 && len(high) == 0:
			return appendDigit(name, from+min(half, digitStep))
		case half > 0 && len(low) == 0:
			return appendDigit(name, to-min(half, digitStep))
		case half > 0:
			return appendDigit(name, from+half)
		case from != to: // whatever follows from is before high
			high = nil
		}
		name, low, high = appendDigit(name, from), low[min(digitSize, len(low)):], high[min(digitSize, len(high)):]
	}
}

// matches yields the ranks and members within s that have that element.
func (d deque) matches(s span, element []byte) func(yield func(int, Member) bool) {
	return func(yield func(int, Member) bool) {
		rank, step := s.from, 1
		if s.backward {
			rank, step = s.to-1, -1
		}
		for m := range s.of(d.Collection) {
			if len(m.Payload) == len(element) {
				d.t.charge(compareWork * len(element))
			}
			if d.t.stopped() || bytes.Equal(m.Payload, element) && !yield(rank, m) {
				return
			}
			rank += step
		}
	}
}
