package load

import (
	"math/rand/v2"
	"time"
)

// An order is a Command in brief.
type order struct {
	kind     Kind
	seats    seats
	token    token // what it stores
	expected token
}

// buyers are the crowd behind one worker. They choose seats blindly, and decide
// about a hold as soon as they hear that it won. A real venue would sell out in
// seconds, so each seat sold is matched by a refund in the same section: every
// section stays equally full, however hot it is and however long the sale runs.
type buyers struct {
	sale   *Sale
	worker int
	latest moment   // of the last token
	show   *section // that the next operation is for, or nil
	shift  int      // how far the popular sections have moved
	ahead  order    // the next read

	// How many numbers the writes draw depends on their answers. With dice of their own, a seed
	// alone decides the mix: where each operation goes, whether it is a read, and what it reads.
	traffic, writes dice

	// followUps go before any new hold, so there are at most a few for each call
	// that can be in flight. One that expects no token is a refund in its section.
	followUps []order
}

// What becomes of a hold that won. The rest are left to expire.
const (
	confirmShare = 0.40
	releaseShare = 0.55
)

const (
	mapSeats = 8
	maxParty = 4

	hotSpotStep = 37 // sections; so many that none of the most popular stays so
)

// newSeed returns the seed of one worker's buyers. Tests fix it.
var newSeed = func(part, worker int) uint64 { return rand.Uint64() }

func newBuyers(s *Sale, worker int) buyers {
	seeds := dice{newSeed(s.cfg.Part, worker)}
	return buyers{sale: s, worker: worker, traffic: dice{seeds.Uint64()}, writes: dice{seeds.Uint64()}}
}

// arrive draws where the operation that falls due goes. It reports false if that is a show which has yet to open.
func (b *buyers) arrive(due moment) bool {
	sinceOpening := due - b.sale.begins
	if every := b.sale.cfg.MoveEvery; every > 0 && sinceOpening >= 0 {
		b.shift = int(1+sinceOpening/every) * hotSpotStep
	}
	b.show = b.sale.venue.crowded(&b.traffic, sinceOpening)
	return b.show == nil || sinceOpening >= 0
}

// reads draws whether the next operation is a read.
func (b *buyers) reads() bool { return b.traffic.Float64()*(b.sale.cfg.ReadsPerWrite+1) >= 1 }

// nextRead returns the read that it drew last time, so that the ledger has had time to reach the cache.
func (b *buyers) nextRead() order {
	if b.ahead.kind != Read {
		b.ahead = b.drawRead()
	}
	o := b.ahead
	b.ahead = b.drawRead()
	b.sale.ledger.expect(b.ahead.seats)
	return o
}

func (b *buyers) drawRead() order {
	n := 1
	if b.traffic.Float64() < b.sale.cfg.MapShare {
		if b.show != nil {
			return order{kind: Read, seats: showMap(&b.traffic, b.show)}
		}
		n = mapSeats
	}
	return order{kind: Read, seats: adjacent(&b.traffic, b.sale.venue.pick(&b.traffic, b.show, b.shift), n)}
}

func (b *buyers) nextWrite(now moment) order {
	for len(b.followUps) > 0 {
		o := b.followUps[0]
		b.followUps = b.followUps[1:]
		if o.kind == Confirm {
			o.token = b.newToken(now, true)
		}
		if o.expected != absent || b.findRefund(&o) {
			return o
		}
	}
	n := 1
	if b.writes.Float64() < b.sale.cfg.PartyShare {
		n = 2 + b.writes.IntN(maxParty-1)
	}
	return order{kind: Hold, seats: adjacent(&b.writes, b.sale.venue.pick(&b.writes, b.show, b.shift), n), token: b.newToken(now, false)}
}

// newToken dates tokens a microsecond apart at least, to keep them distinct.
func (b *buyers) newToken(now moment, sale bool) token {
	b.latest = max(b.latest+time.Microsecond, now)
	return newToken(b.latest, b.sale.cfg.Part, b.worker, sale)
}

// findRefund aims o at any seat of its section that this process has sold.
func (b *buyers) findRefund(o *order) bool {
	first, count := b.sale.venue.seatsAround(o.seats.block)
	start := b.writes.IntN(count)
	for i := range count {
		seat := first + (start+i)%count
		o.expected = b.sale.ledger.takeSale(seat)
		if o.expected != absent {
			o.seats = oneSeat(seat)
			return true
		}
	}
	return false
}

// won tells the buyers of a write that won.
func (b *buyers) won(o order) {
	switch o.kind {
	case Hold:
		switch decision := b.writes.Float64(); {
		case decision < confirmShare:
			b.followUps = append(b.followUps, order{kind: Confirm, seats: o.seats, expected: o.token})
		case decision < confirmShare+releaseShare:
			b.followUps = append(b.followUps, order{kind: Release, seats: o.seats, expected: o.token})
		default:
			b.enter(o.seats, fact(o.token))
		}
	case Confirm:
		for _, seat := range o.seats.all() {
			if other := b.sale.ledger.enter(seat, fact(o.token)); other != absent {
				b.sale.wrong(givenTwice, seat, "sold twice, in %v and in %v", other, o.token)
			}
			b.followUps = append(b.followUps, order{kind: Release, seats: o.seats})
		}
	case Release:
		b.enter(o.seats, gone|fact(o.expected))
	}
}

// refused tells the buyers of a write that was not applied. They give up, except
// on a refund, without which the section would fill.
func (b *buyers) refused(o order) {
	if o.kind == Release && o.expected.isSale() {
		b.enter(o.seats, fact(o.expected))
		b.followUps = append(b.followUps, order{kind: Release, seats: o.seats})
	}
}

func (b *buyers) enter(s seats, f fact) {
	for _, seat := range s.all() {
		b.sale.ledger.enter(seat, f)
	}
}
