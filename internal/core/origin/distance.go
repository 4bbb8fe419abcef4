package origin

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A distance times the way to one leader by renewals. One answer cannot tell a far leader from a cut.
// So renewals count in rounds, each asked after the round before was answered. No one cut can delay two of those.
type distance struct {
	to       cluster.NodeID
	trips    [4]time.Duration // the least of each round, the latest first
	rounds   int              // that it holds
	answered time.Duration    // when the latest round was
}

func (d *distance) add(leader cluster.NodeID, asked, now time.Duration) {
	if d.to != leader {
		*d = distance{to: leader}
	}
	if d.rounds > 0 && asked < d.answered {
		d.trips[0] = min(d.trips[0], now-asked)
		return
	}
	copy(d.trips[1:], d.trips[:])
	d.trips[0], d.rounds, d.answered = now-asked, min(d.rounds+1, len(d.trips)), now
}

// least returns the least recent round trip.
func (d *distance) least(leader cluster.NodeID) (_ time.Duration, timed bool) {
	if d.to != leader || d.rounds == 0 {
		return 0, false
	}
	return slices.Min(d.trips[:d.rounds]), true
}

// known reports whether that rests on two rounds.
func (d *distance) known(leader cluster.NodeID) bool { return d.to == leader && d.rounds > 1 }
