package admission

import "time"

const (
	// ReadTarget and WriteTarget are how much longer a taken request may need
	// under overload than on a lightly loaded node. A write passes through about
	// twice as many queues as a read.
	ReadTarget  = 20 * time.Millisecond
	WriteTarget = 40 * time.Millisecond

	// Burst is the cost that a node may have in flight whatever its limits are. It
	// lets a pipeline that arrives at an idle node go in one round.
	Burst = 1024

	// backlogBurst takes the place of Burst just after a failover. Even a starved
	// node decides that much within the two timeouts, at their default.
	backlogBurst = 6 * Burst

	// With less than lightLoad in flight, the time that a request needs is taken to
	// be the disks' and links' own. Every node falls to that if its limits are too low.
	lightLoad = Burst * 5 / 4

	// A group that has stalled has no rate to go by. The node then takes what even a
	// starved one can decide within an election timeout, once it has a leader at work.
	slowestElection = 200 * time.Millisecond
	slowestDecision = 40 * time.Microsecond

	// allowance is added to every limit. It is the same for all, so groups and
	// nodes that share a bottleneck converge on equal shares of it.
	allowance = 16
)

// A limit bounds the cost in flight by what has been served during the last
// horizon. By Little's law, a request that is taken then needs about a horizon at
// most, whichever loop, disk or link is the slowest. While requests need less,
// the limit stays ahead of the load, and grows e-fold with each round trip.
type limit struct {
	target time.Duration
	base   time.Duration // what a request needs when the node has little in flight

	served   float64       // cost, decayed with the horizon as time constant
	servedAt time.Duration // when that was last added to
	decay    float64       // the factor that was applied then
}

func (l *limit) value() int { return allowance + int(l.served) }

// horizon leaves a slow disk or a long link its own time. Other nodes' queues can
// pass for that, so it never exceeds an election timeout: half of what is promised.
func (l *limit) horizon(electionTimeout time.Duration) time.Duration {
	return max(l.target, min(l.target+3*l.base/2, electionTimeout))
}

// sample notes how long a request needed, and whether the node had little in flight.
func (l *limit) sample(took time.Duration, light bool) {
	if light || took < l.base {
		l.base = took
	}
}

// serve counts an answer. Silence alone does not lower the limit, so a group that
// has just failed over is given as much as before.
func (l *limit) serve(now, electionTimeout time.Duration, cost int) {
	if now != l.servedAt {
		horizon := l.horizon(electionTimeout)
		l.decay = float64(horizon) / float64(horizon+now-l.servedAt)
		l.served *= l.decay
		l.servedAt = now
	}
	l.served += float64(cost) * l.decay
}
