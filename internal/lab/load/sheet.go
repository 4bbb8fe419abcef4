package load

import (
	"math/bits"
	"time"
)

// A sheet is one worker's Tally of one interval, until that is published. It counts
// the usual latencies in arrays, which takes a tenth of the time that [Latencies] does.
type sheet struct {
	Tally
	from, till            moment
	read, settle, verdict counter
}

// complete returns the Tally with all latencies in it, and empties the counters.
func (s *sheet) complete() *Tally {
	s.read.moveTo(&s.Read)
	s.settle.moveTo(&s.Settle)
	s.verdict.moveTo(&s.Verdict)
	return &s.Tally
}

// A counter has the buckets of [Latencies] up to 16 s: one for each of the first 256 µs, and then 128 for each doubling.
type counter struct {
	least, most time.Duration
	used        []uint16 // the buckets that are not empty
	counts      [18 * 128]uint32
}

// record counts d, or records it in l if it is too long.
func (c *counter) record(d time.Duration, l *Latencies) {
	micros := uint64(d) / 1000
	if micros >= 1<<24 {
		l.Record(d)
		return
	}
	if len(c.used) == 0 {
		c.least, c.most = d, d
	}
	c.least, c.most = min(c.least, d), max(c.most, d)
	shift := max(bits.Len64(micros)-8, 0)
	bucket := shift*128 + int(micros>>shift)
	if c.counts[bucket] == 0 {
		c.used = append(c.used, uint16(bucket))
	}
	c.counts[bucket]++
}

func (c *counter) moveTo(l *Latencies) {
	if len(c.used) > 0 {
		l.widen(c.least, c.most)
	}
	for _, bucket := range c.used {
		shift := max(int64(bucket)/128-1, 0)
		l.count((int64(bucket)-shift*128)<<shift, int64(c.counts[bucket]))
		c.counts[bucket] = 0
	}
	c.used = c.used[:0]
}
