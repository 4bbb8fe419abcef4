// Package traffic estimates where a node's requests go and who sends them, from a
// random sample whose size does not depend on the load. See journal/145-seeing-the-traffic.md.
package traffic

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const (
	// A summary covers the current period, and the whole ones before it: about two seconds.
	period  = 250 * time.Millisecond
	periods = 9

	// Each period aims at between half of quota and quota samples.
	quota = 256

	// maxTag is how many bytes of a tag are kept.
	maxTag = 128
)

// A Sample is one request that stands for several.
type Sample struct {
	Group      cluster.GroupID
	Host, Name string // of its client
	Count             // that it stands for

	tag    [maxTag]byte // in place, so that sampling allocates nothing
	tagLen uint8
}

// A Sampler keeps the samples of the last periods. The zero value is ready, and safe for concurrent use.
//
// A request is taken with a chance of one in its weight, so sums of weights are unbiased however the chance changes.
// The chance is set at the start of a period, by the one before, and halves whenever another quota has been taken.
type Sampler struct {
	shift atomic.Uint32 // the weight is 1 << shift
	until atomic.Int64  // the end of the current period
	_     [48]byte      // every request reads those two, so they keep out of the mutex's cache line

	mu      sync.Mutex
	current int64 // the number of the period
	seen    uint  // requests in it, by their weights
	samples [periods][]Sample
}

// Dice is one connection's source of chance. The zero value is ready.
type Dice uint64

func (d *Dice) roll() uint64 {
	if *d == 0 {
		*d = Dice(rand.Uint64())
	}
	*d = *d*6364136223846793005 + 1442695040888963407 // Knuth's generator, whose high bits are good
	return uint64(*d)
}

// Draw returns how many requests the next one stands for. Unless that is 0, the caller should Add it.
func (s *Sampler) Draw(now time.Duration, d *Dice) (weight int) {
	if int64(now) >= s.until.Load() {
		s.mu.Lock()
		s.advance(now)
		s.mu.Unlock()
	}
	shift := s.shift.Load()
	if d.roll() > math.MaxUint64>>shift {
		return 0
	}
	return 1 << shift
}

// Add keeps the sample of a request for tag that was drawn with the given weight.
func (s *Sampler) Add(weight int, tag []byte, sample Sample) {
	sample.tagLen = uint8(copy(sample.tag[:], tag))
	s.mu.Lock()
	defer s.mu.Unlock()
	kept := &s.samples[s.current%periods]
	*kept = append(*kept, sample)
	s.seen += uint(weight)
	if len(*kept)%quota == 0 {
		s.shift.Add(1)
	}
}

func (s *Sampler) advance(now time.Duration) {
	next := int64(now / period)
	if next > s.current {
		for p := max(s.current, next-periods) + 1; p <= next; p++ {
			s.samples[p%periods] = s.samples[p%periods][:0]
		}
		s.shift.Store(uint32(bits.Len(s.seen / uint(next-s.current) / quota)))
		s.current, s.seen = next, 0
	}
	s.until.Store((s.current + 1) * int64(period))
}

// Summary returns the rates of about the last two seconds.
func (s *Sampler) Summary(now time.Duration) Summary {
	s.mu.Lock()
	s.advance(now)
	recent := slices.Concat(s.samples[:]...)
	s.mu.Unlock()

	seconds := max(min(now, (periods-1)*period+now%period), period).Seconds()
	var all Summary
	for _, x := range recent {
		rate := Count{x.Reads / seconds, x.Writes / seconds}
		all.Total.add(rate)
		all.Tags = append(all.Tags, Tag{Printable(x.tag[:x.tagLen]), x.Group, rate})
		all.Groups = append(all.Groups, Group{x.Group, rate})
		all.Clients = append(all.Clients, Client{strings.TrimSpace(x.Host + " " + x.Name), rate})
	}
	return Merge(all)
}
