package archiver

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/core/kv"
)

// A clock tells the cluster's time, in Unix milliseconds, from one reading of it and this machine's monotonic clock.
// Without a reading, as below [cluster.ArchiveTimeLevel], it tells this machine's.
type clock struct {
	reading         int64
	asked, answered time.Time // the reading was made between these
}

// now errs on the early side.
func (c clock) now() int64 {
	if c.reading == 0 {
		return time.Now().UnixMilli()
	}
	return c.reading + time.Since(c.answered).Milliseconds()
}

func (c clock) since(millis int64) time.Duration {
	return time.Duration(c.now()-millis) * time.Millisecond
}

// skew returns by how much this machine's clock is surely ahead of the cluster's, or 0 if that is within what right clocks may differ.
func (c clock) skew() time.Duration {
	reading := time.UnixMilli(c.reading)
	skew := max(c.asked.Sub(reading), min(c.answered.Sub(reading), 0))
	if c.reading == 0 || skew.Abs() <= kv.MaxClockError {
		return 0
	}
	return skew
}

// dated returns a cut with two dates between which all lies that happened from the reading to the answer.
// If this machine's clock agrees, they hold by both, since a reading is some milliseconds behind. If not, the cut gets this machine's date too.
func (c clock) dated() archive.Cut {
	ownFrom, ownTo := c.asked.UnixMilli(), c.answered.UnixMilli()+1
	if c.reading == 0 {
		return archive.Cut{Asked: ownFrom, Found: ownTo}
	}
	from, to := c.reading, c.reading+c.answered.Sub(c.asked).Milliseconds()+1
	if agree := func(a, b int64) bool { return max(a-b, b-a) <= to-from+kv.MaxClockError.Milliseconds() }; agree(from, ownFrom) && agree(to, ownTo) {
		return archive.Cut{Asked: min(from, ownFrom), Found: max(to, ownTo)}
	}
	return archive.Cut{Asked: from, Found: to, Own: ownTo}
}
