package kv

import (
	"bytes"
	"math"
	"math/bits"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// BlockSeats is the number of seats in a block.
const BlockSeats = 64

// Seats names some keys of one block: Stem followed by the number Block*64+i, for each bit i of Mask. Stem does not end in a digit.
type Seats struct {
	Stem  []byte
	Block int
	Mask  uint64
}

// Where returns the bits of the keys that pass test, which must not keep them.
func (s Seats) Where(test func(key []byte, bit uint64) bool) (passed uint64) {
	if s.Mask == 0 {
		return 0
	}
	stem := append(make([]byte, 0, len(s.Stem)+maxDigits), s.Stem...)
	for rest := s.Mask; rest != 0; rest &= rest - 1 {
		i := bits.TrailingZeros64(rest)
		if test(strconv.AppendInt(stem, int64(s.Block*BlockSeats+i), 10), 1<<i) {
			passed |= 1 << i
		}
	}
	return passed
}

const maxDigits = 10

// A blockID is a hash of a block's name. Blocks that share one cost more look-ups, and change no answer.
type blockID uint64

func idOfBlock(stem []byte, block int) blockID { return blockID(xxh3.HashSeed(stem, uint64(block))) }

// A seatCache remembers which keys of one view are present, for the blocks that commands have lately asked about. So a search
// of a section looks up only the seats that have changed. It is not replicated, and changes no answer. See journal 281.
//
//  1. It is told to forget each key that the view stores or removes.
//  2. The view's stopwatch never falls, so a key that has expired stays absent until then.
//  3. It is outside the memory limit, so it holds only a share of what the group's keys take, and a little more. If it has more, it is emptied.
type seatCache struct {
	blocks map[blockID]*knownSeats
	bytes  int
}

// knownSeats has a bit for each seat of a block. Those of taken and expiring count only where known has one.
type knownSeats struct {
	stem  []byte
	block int

	known, taken, expiring uint64
	soonest                int64 // no deadline of the expiring is earlier
}

const (
	minSeatCache   = 16 << 10  // bytes, which is about 130 rows
	maxSeatCache   = 512 << 10 // about 4,000
	seatCacheShare = 8         // of the keys' bytes, which pays for a row that has about 20 seats taken
	knownSeatSize  = 112       // with its place in the map, and without its stem
)

// fit keeps rule 3 for a group that has these keys.
func (c *seatCache) fit(keys *keyspace) {
	if int64(c.bytes) > min(minSeatCache+keys.bytes/seatCacheShare, maxSeatCache) {
		*c = seatCache{}
	}
}

func (c *seatCache) forget(key []byte, keys *keyspace) {
	if len(c.blocks) == 0 {
		return
	}
	c.fit(keys)
	if stem, n, ok := syntax.CutSeatNumber(key); ok {
		if b := c.blocks[idOfBlock(stem, n/BlockSeats)]; b != nil {
			b.known &^= 1 << (n % BlockSeats)
		}
	}
}

func (c *seatCache) blockOf(s Seats) *knownSeats {
	id := idOfBlock(s.Stem, s.Block)
	if b := c.blocks[id]; b != nil && b.block == s.Block && bytes.Equal(b.stem, s.Stem) {
		return b
	}
	if c.blocks == nil {
		c.blocks = map[blockID]*knownSeats{}
	}
	b := &knownSeats{stem: bytes.Clone(s.Stem), block: s.Block, soonest: math.MaxInt64}
	c.blocks[id] = b
	c.bytes += knownSeatSize + len(s.Stem)
	return b
}

// taken is [View.Taken] for the view, whose stopwatch reads now.
func (c *seatCache) taken(view View, s Seats, now int64) uint64 {
	b := c.blockOf(s)
	if b.soonest <= now {
		b.known, b.soonest = b.known&^b.expiring, math.MaxInt64
	}
	b.taken, b.expiring = b.taken&b.known, b.expiring&b.known
	b.taken |= Seats{s.Stem, s.Block, s.Mask &^ b.known}.Where(func(key []byte, bit uint64) bool {
		k := view.Get(key)
		if k.Deadline != 0 {
			b.expiring, b.soonest = b.expiring|bit, min(b.soonest, k.Deadline)
		}
		return k.Present()
	})
	b.known |= s.Mask
	return b.taken & s.Mask
}

// Taken implements [View].
func (s *State) Taken(seats Seats) uint64 {
	s.keys.seats.fit(&s.keys)
	return s.keys.seats.taken(s, seats, s.stopwatch)
}

// Taken implements [View]. An Overlay has a cache of its own, since what the State applies is no change to it.
func (o *Overlay) Taken(seats Seats) uint64 {
	o.seats.fit(&o.state.keys)
	return o.seats.taken(o, seats, o.stopwatch)
}
