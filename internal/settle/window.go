package settle

import (
	"cmp"
	"math"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// allowance is how many requests a client may have out beyond what the group's
// rate justifies. It is the same for all, so clients that share an overloaded
// group, and have the same target, drift towards equal shares of it.
const allowance = 16

// A window keeps a client from queueing at a group that is overloaded, where its
// requests would be served only after their callers had given up.
//
// It is wide open until most answers come late. Then it admits what the group
// can answer in the target delay, and the rest wait here, where giving one up
// costs the cluster nothing. Silence does not narrow it, since that is a failure
// rather than a queue, unless it outlasts a failover or the callers' patience.
//
// The group's rate is taken over the whole time that each request was out. In a
// long queue a client's answers come in bursts, so a shorter view would show it
// all of the group's capacity, or none.
//
// An orphan, a request whose caller has left, keeps its place until it is
// answered: the group must still work through it. Otherwise each impatient
// caller would add to the queue again at every timeout.
type window struct {
	timeout time.Duration // the election timeout
	size    int           // 0 if wide open
	answers int           // ever, orphans' included
	kinds   [2]sample     // of writes, and of reads
	since   Time          // when the current sample began; zero if it is empty
	sampled Time          // when the last one ended

	patience time.Duration // of the latest caller
	jilted   Time          // when a caller last left before an answer that was slow

	slack   time.Duration // delay that has been shown not to be a queue
	sounded Time          // when a LOCATE was last sent to find that out
}

// A sample is how long some requests took.
type sample struct {
	count, late int
	total       time.Duration
	meanwhile   int // answers that came while each was out
}

// least returns the shortest queue that is worth narrowing the window for.
func (w *window) least() time.Duration { return w.timeout / 3 }

// queue returns how long a queue the callers can afford. Delay may be the
// client's own, from a busy machine or a worse route. A narrow window then only
// starves it, so it is better to wait for as long as nobody minds.
func (w *window) queue(now Time) time.Duration {
	if w.jilted != 0 && now-w.jilted < 25*w.timeout {
		return w.least()
	}
	return min(max(w.patience/10, w.least()), 2*w.timeout)
}

// target returns the delay that requests should not exceed.
func (w *window) target(now Time) time.Duration { return w.queue(now) + w.slack }

// allowance grows with the queue, or shares would even out ever more slowly.
func (w *window) allowance(now Time) int {
	longer := float64(w.queue(now)) / float64(w.least())
	return int(allowance * min(longer*longer, 4))
}

// note samples a request that went out at the given time and count of answers.
func (w *window) note(now Time, kind Kind, sent Time, answers int) {
	s, took := &w.kinds[0], max(now-sent, 1)
	if kind == Read {
		s = &w.kinds[1]
	}
	if took > w.target(now) {
		s.late++
	}
	s.count, s.total, s.meanwhile = s.count+1, s.total+took, s.meanwhile+w.answers-answers
	w.since = cmp.Or(w.since, now)
}

func (w *window) period() time.Duration { return w.timeout / 8 }

func (w *window) ripe(now Time) bool { return w.since != 0 && now-w.since >= w.period() }

// adjust sets the size from the sample, and reports whether that was late. A
// narrowed window is needed for as long as there are orphans or held requests.
func (w *window) adjust(now Time, needed bool) (late bool) {
	needed = needed && w.size != 0
	rate := math.MaxFloat64
	for _, s := range w.kinds {
		if s.count > 0 {
			rate, late = min(rate, float64(s.meanwhile)/float64(s.total)), late || 2*s.late > s.count
		}
	}
	if w.open(now); late || needed {
		// If the window is what limits the rate, answers beat the target and it grows.
		w.size = w.allowance(now) + int(min(rate*float64(w.target(now)), math.MaxInt32))
	}
	return late
}

func (w *window) open(now Time) { w.size, w.kinds, w.since, w.sampled = 0, [2]sample{}, 0, now }

// rest opens the window of a client that has nothing out, unless it has recent
// news: no answer will come to show that the overload is over.
func (w *window) rest(now Time) {
	if now-max(w.since, w.sampled) >= 4*w.period() {
		w.open(w.sampled)
	}
}

// Queued reports how long a LOCATE waited before node read it. A node keeps its
// queue in front of it, in its connections. If there is none and answers are
// still late, the delay is the cluster's own, from slow disks or links, and a
// narrow window would not shorten it. Slack is given in steps, and taken back at once.
func (g *Group[T]) Queued(node cluster.NodeID, wait time.Duration) {
	switch w := &g.window; {
	case node != g.route.best().node:
	case wait > w.period()/2:
		w.slack = 0
	case w.size != 0:
		w.slack = min(2*w.slack+w.period(), w.timeout-w.least())
	}
}
