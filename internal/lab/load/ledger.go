package load

import (
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// A ledger is what this process knows for certain about each seat, from the
// answers that it has had. Its workers share it.
//
// Invariants:
//  1. A fact is entered only after the answer that proves it.
//  2. A sale is taken out before its refund is sent, by the process that made it.
//  3. A hold is entered only if its buyer will neither confirm nor release it.
//
// So a fact that stands from before a command is sent until after its answer
// was true all along, and the answer must agree with it.
type ledger struct {
	facts    []atomic.Uint64
	holdTime time.Duration
}

// A fact says that a seat holds a token or, with the bit gone, that it never
// will again. Zero says nothing.
type fact uint64

const gone fact = 1 << 63

func (f fact) token() token { return token(f &^ gone) }

func (f fact) isSale() bool { return f&gone == 0 && f.token().isSale() }

func (l *ledger) get(seat int) fact { return fact(l.facts[seat].Load()) }

// expect prefetches the facts of s, if those are neighbours.
func (l *ledger) expect(s seats) { prefetch.At(&l.facts[s.nth(0)]).Share(uintptr(8 * s.len())) }

// enter notes a fact, unless a sale stands. It returns that sale, or absent.
func (l *ledger) enter(seat int, f fact) token {
	for {
		old := l.get(seat)
		if old.isSale() {
			return old.token()
		}
		if l.facts[seat].CompareAndSwap(uint64(old), uint64(f)) {
			return absent
		}
	}
}

// takeSale removes and returns the sale of a seat, or returns absent.
func (l *ledger) takeSale(seat int) token {
	if f := l.get(seat); f.isSale() && l.facts[seat].CompareAndSwap(uint64(f), 0) {
		return f.token()
	}
	return absent
}

// owner returns the token that seat must have held throughout a command that
// was sent when known stood and has finished; or absent, if that is not certain.
func (l *ledger) owner(seat int, known fact, finished moment) token {
	if known == 0 || known&gone != 0 || l.get(seat) != known || !l.lasts(known.token(), finished) {
		return absent
	}
	return known.token()
}

// lasts reports whether t cannot have expired by the given moment. The store's
// clock is not ours, so a hold is relied on for only half of its time.
func (l *ledger) lasts(t token, until moment) bool {
	return t.isSale() || until < t.made()+l.holdTime/2
}
