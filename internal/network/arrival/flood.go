package arrival

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
)

// Lull is the silence that ends a flood.
const Lull = maxJitter

// A flood is input that comes faster than it is read. It may be one pipeline, whose library counts its timeout
// from the first byte. It ends at a lull, if the reader often has to wait, or if its sender needs most of the time just to send it.
type flood struct {
	date   time.Duration
	bytes  int
	waited time.Duration // by the reader, for more
	sample pace
}

// A pace is how fast a sender is: how much has come, and how long the reader has waited for that.
type pace struct {
	bytes  int
	waited time.Duration
}

// add counts n bytes of the given date, for which the reader has waited until now.
func (f *flood) add(n int, date, waited, now time.Duration) {
	if f.waited += waited; f.bytes == 0 || waited >= Lull || f.waited >= Lull+(now-f.date)/2 || f.hasOwnPace(n, waited, now-f.date) {
		*f = flood{date: date}
	}
	f.bytes += n
}

// hasOwnPace adds a read to the sample, and judges that once it is long enough. While the reader was busy it could not
// see the sender's pace, so the sample stands for all of the flood. The older that is, the more a mistake would add to its timeout.
func (f *flood) hasOwnPace(n int, waited, age time.Duration) bool {
	s := pace{f.sample.bytes + n, f.sample.waited + waited}
	if f.sample = s; s.waited < Lull+age/16 {
		return false
	}
	f.sample = pace{}
	toSend := s.waited.Seconds() * float64(f.bytes) / float64(s.bytes)
	return toSend >= age.Seconds()*3/4 && toSend <= age.Seconds()*4/3 // a slower pace cannot have brought the flood, so it is only a dip
}

// isLongFlood reports whether the input has one date, though the ledger would give it a later one.
func (c *Conn) isLongFlood() bool { return c.MayResend && c.flood.bytes >= longestPipeline }

// NeedsLull reports whether the input's date is getting old. A stream that always has a backlog is such
// a flood too. So the reader must now send no replies, and read ahead: that stops a stream, and no pipeline.
func (c *Conn) NeedsLull() bool { return c.isLongFlood() && Now()-c.flood.date > lease.Bound }
