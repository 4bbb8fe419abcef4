package arrival

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
)

// Lull is the silence that ends a flood.
const Lull = maxJitter

// A flood is input that comes faster than it is read. It may be one pipeline, whose
// library counts its timeout from the first byte. It ends at a lull, or if the reader often has to wait.
type flood struct {
	date   time.Duration
	bytes  int
	waited time.Duration // by the reader, for more
}

// add counts n bytes of the given date, for which the reader has waited until now.
func (f *flood) add(n int, date, waited, now time.Duration) {
	if f.waited += waited; f.bytes == 0 || waited >= Lull || f.waited >= Lull+(now-f.date)/2 {
		*f = flood{date: date}
	}
	f.bytes += n
}

// isLongFlood reports whether the input has one date, though the ledger would give it a later one.
func (c *Conn) isLongFlood() bool { return c.MayResend && c.flood.bytes >= longestPipeline }

// NeedsLull reports whether the input's date is getting old. A stream that always has a backlog is such
// a flood too. So the reader must now send no replies, and read ahead: that stops a stream, and no pipeline.
func (c *Conn) NeedsLull() bool { return c.isLongFlood() && Now()-c.flood.date > lease.Bound }
