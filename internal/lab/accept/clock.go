package accept

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A commonClock is the operator's clock, as seen from this machine. Clocks that are tens of
// milliseconds apart would make a fault of several machines into several faults.
// It is read in the background, so a slow or lost answer delays no fault.
type commonClock struct{ ahead atomic.Int64 }

// The quickest of the latest readings counts. Clocks drift by under a millisecond in their time.
const (
	clockReadings = 16
	clockInterval = 500 * time.Millisecond
)

// follow reads the clock at the other end of conn until ctx ends.
func (c *commonClock) follow(ctx context.Context, conn net.Conn) {
	var latest []history.Reading
	for sleep.For(ctx, clockInterval) {
		r, err := history.ReadClock(conn)
		if err != nil {
			continue
		}
		latest = append(latest[max(0, len(latest)+1-clockReadings):], r)
		best := slices.MinFunc(latest, func(a, b history.Reading) int { return cmp.Compare(a.Heard-a.Asked, b.Heard-b.Asked) })
		c.ahead.Store(best.Told - best.Asked - (best.Heard-best.Asked)/2)
	}
}

// local returns what this machine's clock shows when the common one shows t.
func (c *commonClock) local(t time.Time) time.Time { return t.Add(-time.Duration(c.ahead.Load())) }
