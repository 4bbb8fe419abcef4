package origin

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/health"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/lease"
)

func TestAFrozenLeaderDoesNotPassForADistantOneOnALinkThatIsNotYetTimed(t *testing.T) {
	for trip, lapses := range map[time.Duration]bool{time.Millisecond: true, lease.Bound: false} {
		settings := world.Settings{Self: follower, ElectionTimeout: 5 * time.Second}
		w := &world.World{Health: health.New(follower), Settings: settings, Network: new(batches), Rand: rand.New(rand.NewPCG(1, 1))}
		c := &NewTracker(w, 0).writes.leases
		c.view.Term, c.view.Leader = 2, follower+1
		renewal := func(took time.Duration) {
			c.expect()
			sent := w.Now.Process
			now := sent + took
			w.Now.Process, w.Now.Elapsed, w.Now.Contact.Confirmed = now, now, now
			if c.hear(&message.Renewed{Term: 2, Stamp: sent, Clock: now - trip/2, Elapsed: now - trip/2}) {
				c.confirm(true)
			}
		}
		renewal(trip)
		sent := w.Now.Process
		renewal(2 * lease.Bound)
		renewal(trip)
		if got := c.contact.Lapsed > sent; got != lapses {
			t.Errorf("with a round trip of %v, a wait of two leases has ended them: %v", trip, got)
		}
	}
}
