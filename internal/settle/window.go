package settle

import (
	"cmp"
	"math"
	"time"

	"github.com/tallyhoe/verdict/internal/cluster"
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
	kinds   [2]delays     // of writes, and of reads
	since   Time          // when the current sample began; zero if it is empty
	sampled Time          // when the last one ended
	sounded Time          // when a LOCATE was last sent to measure the queue

	// Delay may be the client's own, from a busy machine or a worse route, and then
	// a narrow window only starves it. So callers who can afford to wait get a longer target.
	patience time.Duration // of the latest caller
	jilted   Time          // when a caller last left before an answer that was slow
}

// delays is how long one kind of request takes.
type delays struct {
	// target is a third of an election timeout, unless even the quickest answers
	// take about that long: a distant or slow cluster is not an overloaded one.
	target time.Duration
	floor  time.Duration // the quickest answer of the last sample

	// The requests of the current sample.
	count, late     int
	total, quickest time.Duration
	meanwhile       int // answers that came while each was out
}

func newWindow(electionTimeout time.Duration) window {
	w := window{timeout: electionTimeout}
	w.kinds[0].target, w.kinds[1].target = w.targetFor(0), w.targetFor(0)
	return w
}

func (w *window) of(k Kind) *delays {
	if k == Read {
		return &w.kinds[1]
	}
	return &w.kinds[0]
}

// targetFor returns the target that suits a group whose quickest answers take so long.
func (w *window) targetFor(quickest time.Duration) time.Duration {
	return min(max(quickest+w.timeout/8, w.timeout/3), w.timeout)
}

// target returns the delay that d's requests should not exceed.
func (w *window) target(now Time, d *delays) time.Duration {
	if w.jilted != 0 && now-w.jilted < 25*w.timeout {
		return d.target
	}
	return max(d.target, min(w.patience/10, 2*w.timeout))
}

// allowance grows with the target, or shares would even out ever more slowly.
func (w *window) allowance(now Time) int {
	longer := float64(w.target(now, w.of(Read))) / float64(w.targetFor(0))
	return int(allowance * min(longer*longer, 4))
}

// queue returns how long anything sent to the group may have to wait its turn.
func (w *window) queue(now Time) time.Duration {
	if w.size == 0 {
		return 0
	}
	return w.target(now, w.of(Read))
}

// note samples a request that went out at the given time and count of answers.
func (w *window) note(now Time, kind Kind, sent Time, answers int) {
	d, took := w.of(kind), max(now-sent, 1)
	if d.count == 0 || took < d.quickest {
		d.quickest, d.target = took, min(d.target, w.targetFor(took))
	}
	if took > w.target(now, d) {
		d.late++
	}
	d.count, d.total, d.meanwhile = d.count+1, d.total+took, d.meanwhile+w.answers-answers
	w.since = cmp.Or(w.since, now)
}

func (w *window) period() time.Duration { return w.timeout / 8 }

func (w *window) ripe(now Time) bool { return w.since != 0 && now-w.since >= w.period() }

// adjust sets the size from the sample, and reports whether that was late. A
// narrowed window is needed for as long as there are orphans or held requests.
func (w *window) adjust(now Time, needed bool) (late bool) {
	needed = needed && w.size != 0
	fit := math.MaxFloat64
	for i, d := range w.kinds {
		if d.count == 0 {
			continue
		}
		// If the window is what limits the rate, answers beat the target and it grows.
		fit = min(fit, float64(d.meanwhile)/float64(d.total)*float64(w.target(now, &d)))
		late, w.kinds[i] = late || 2*d.late > d.count, delays{target: d.target, floor: d.quickest}
	}
	if w.size, w.since, w.sampled = 0, 0, now; late || needed {
		w.size = w.allowance(now) + int(min(fit, math.MaxInt32))
	}
	return late
}

// Queued reports how long a LOCATE waited before node read it. A node keeps its
// queue in front of it, in its connections, so other requests wait as long. The
// rest of their delay is the cluster's own, from slow disks or links, and a
// narrow window would not shorten it.
func (g *Group[T]) Queued(node cluster.NodeID, wait time.Duration) {
	for i := range g.window.kinds {
		if d := &g.window.kinds[i]; d.floor != 0 && node == g.route.best().node {
			d.target = g.window.targetFor(d.floor - 2*wait) // twice, as the queue may have been longer
		}
	}
}

// rest opens the window of a client that has nothing out, unless it has recent
// news: no answer will come to show that the overload is over.
func (w *window) rest(now Time) {
	if now-max(w.since, w.sampled) < 4*w.period() {
		return
	}
	w.size, w.since = 0, 0
	for i, d := range w.kinds {
		w.kinds[i] = delays{target: d.target}
	}
}
