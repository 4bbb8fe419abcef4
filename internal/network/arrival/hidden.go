package arrival

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/network/socket"
)

// Behind a full window, a hang-up waits in the client's machine, and only a reply can show it. A connection
// may go without one for longestUnseen. That is more than a lease, so that one slow sync refuses no bulk load.
const longestUnseen = time.Second

// A spell is a time in which a client was never unseen for too long. It is the [lease.Client] of the writes that begin in it.
type spell struct {
	conn *Conn
	over atomic.Bool
}

func (s *spell) Seen(now time.Duration) time.Duration {
	if s.over.Load() {
		return lease.Past
	}
	return s.conn.Seen(now)
}

// EndLeasesIfUnseen is for a reader that waits for something else, now and then. It reports whether it has ended all leases so far.
func (c *Conn) EndLeasesIfUnseen() bool {
	if c.kernel.Unread() < windowFull {
		return false
	}
	now := Now()
	c.burst.fullSince = cmp.Or(c.burst.fullSince, now)
	unseen := min(now-c.burst.fullSince, c.kernel.Input().SinceSent)
	if unseen < longestUnseen || socket.Unacknowledged(c.Conn) > 0 { // with replies unread, a close is a reset
		return false
	}
	c.spell.over.Store(true)
	c.spell = &spell{conn: c}
	return true
}
