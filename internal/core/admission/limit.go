package admission

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/world"
)

const (
	// coreRate is the cost that one core is taken to serve in a second, with all the
	// replication that it causes. The slowest that we measured served about 180,000.
	coreRate = 120_000

	// shortestHorizon is what a busy node needs to work in full batches, with room to spare.
	shortestHorizon = 100 * time.Millisecond

	// What a queue has served counts for so many horizons, which outlasts a spell of stalls of a disk or a link.
	peakHorizons = 300

	// A queue that has shown what it can serve may borrow only this part of the burst.
	overloadedPart = 8

	// failoverBurst is the least that a node takes for a new leader: enough to decide 20,000
	// writes in the few rounds that two timeouts allow. It is what two cores take anyway.
	failoverBurst = 6000 * writeCost

	// Each queue may have this part of the burst besides what it has served. It is the
	// same for all, so groups and nodes that share a bottleneck converge on equal shares of it.
	allowancePart = 256
)

// horizon is the longest that a taken request should need: a quarter of what is promised.
func horizon(s *world.Settings) time.Duration { return max(s.ElectionTimeout/2, shortestHorizon) }

// Burst returns the cost that a node may have in flight before it has served
// anything, as when a sale opens or it takes over a group. It is a horizon's work.
func Burst(s *world.Settings) int {
	return max(s.Cores, 1) * int(horizon(s)/(time.Second/coreRate))
}

// A rate is the cost that a queue has shown it can serve in a horizon. With no more
// than that in flight, a request needs a horizon at most (Little's law), whichever
// loop, disk or link is the slowest. While requests need less, it stays ahead of the load.
type rate struct {
	served   float64       // cost, decayed with the horizon as time constant
	peak     float64       // the most that has lately been, decayed over peakHorizons
	servedAt time.Duration // when that was last added to
	decay    float64       // the factor that was applied then
}

// serve counts an answer. Silence alone does not lower the rate, so a group that
// has just failed over is given as much as before.
func (r *rate) serve(w *world.World, cost int) {
	if now := w.Now.Running; now != r.servedAt {
		horizon := horizon(&w.Settings)
		r.decay = float64(horizon) / float64(horizon+now-r.servedAt)
		r.served *= r.decay
		r.peak *= float64(peakHorizons*horizon) / float64(peakHorizons*horizon+min(now-r.servedAt, horizon))
		r.servedAt = now
	}
	r.served += float64(cost) * r.decay
	r.peak = max(r.peak, r.served)
}
