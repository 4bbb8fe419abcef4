package settle

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

// widestWindow is 32 MiB of commands, or some 50,000 holds. A connection has room for twice that.
const widestWindow = 1 << 18

// A window is the cost that a client may have outstanding at one node.
//
// A round is the node's queue, and the way: all else that delays an answer, such as disks, jitter, pauses and the
// client's own lag. The window is what the node serves in the way and a target. By Little's law, its queue is then
// that target, and no delay on the way holds anything back. See journal/260-packets-are-no-queue.md.
type window struct {
	timeout    time.Duration // see [Group.timeout]
	report     flow.Report
	overloaded bool          // as of the latest answer
	slack      time.Duration // likewise; see [Outbox.slack]

	borrowed      int // see [Outbox.trustAtMost]
	borrowedUntil Time

	earned  float64       // the cost that is served in a span, by the latest round of answers
	flight  int           // the cost that was outstanding when the latest request went
	usual   flow.Credit   // the cost that was served in the last usualSpan of service
	service time.Duration // a clock that passes over most of a stall, or of an idle time
	span    time.Duration

	cost, time float64 // of the latest answers, and the sum of their times by cost; both fade
	answered   Time    // the last of them
}

const (
	usualSpan      = 500 * time.Millisecond
	borrowTimeouts = 5 // by then the node has counted its new clients
	shortestRound  = time.Millisecond
)

// target is how long requests should queue at a node that is saturated. A question about a write waits behind them.
func (w *window) target() time.Duration { return w.timeout / 4 }

// round returns how long answers have lately taken.
func (w *window) round() time.Duration { return time.Duration(w.time / max(w.cost, 1)) }

func (w *window) way() time.Duration { return max(w.round()-w.queue(), 0) }

// queue returns the node's. In an overload, a long way is most likely a queue too, in a link or in the client itself,
// and leaves less time for a verdict. So the node's then counts for up to three times as much. One that has none is not starved.
func (w *window) queue() time.Duration {
	q := w.report.Queue
	if w.overloaded {
		q += 2 * min(max(w.round()-q-w.timeout/2, 0), q)
	}
	return q
}

// longestWay bounds the window where a queue passes for a part of the way, as one in the client's own link does.
func (w *window) longestWay() time.Duration { return 2 * w.timeout }

// saturated reports whether a wider window would only lengthen a queue.
func (w *window) saturated() bool {
	return w.queue() >= w.target()*3/4+w.slack || w.way() >= w.longestWay()
}

// served counts an answer to a request of the given cost, which had been out for took.
// A backlog that has waited for over two timeouts widens the window by up to a quarter, so that the oldest ones shrink first.
func (w *window) served(now Time, took, backlog time.Duration, cost int) {
	gap := max(now-w.answered, 0)
	w.service += min(gap, w.timeout/2+w.round())
	w.earned = w.left(now)
	kept := float64(w.target()) / float64(w.target()+gap)
	w.cost, w.time, w.answered = w.cost*kept+float64(cost), w.time*kept+float64(took)*float64(cost), now
	w.span = min(w.way(), w.longestWay()) + w.target() + w.slack
	w.span += min(max(backlog-2*w.timeout, 0), w.span) / 4
	if !w.saturated() { // so that it doubles in each round, however long that is
		w.span += w.way()
	}
	// A rate that is counted by the clock is too high just after a batch of answers, which is when it is used.
	flight := float64(max(w.flight, cost))
	w.earned += float64(cost) * min(float64(w.span)/float64(max(w.round(), shortestRound))-w.earned/flight, 1)
	w.usual.Served(w.service, 0, cost, flow.Grant{Span: usualSpan})
}

// shed notes that the node has turned a request away. The window loses what it was given
// on trust, and keeps what the node has usually served. Otherwise all would be sent again at once.
func (w *window) shed() { w.earned = min(w.earned, float64(w.servesIn(max(w.span, w.target())))) }

// admits reports whether a request may join so much. It may pass the limit. But half of it must fit if the node is saturated
// and has something already: one large write too many from each of hundreds of clients would be a long queue.
func (w *window) admits(now Time, outstanding, cost int) bool {
	if outstanding > 0 && w.saturated() {
		outstanding += cost / 2
	}
	return outstanding < w.limit(now)
}

// limit returns the cost at which requests must wait.
func (w *window) limit(now Time) int {
	earned := int(w.left(now))
	if !w.saturated() { // a way that has suddenly grown has not lowered what the node can serve
		earned = max(earned, w.servesIn(min(2*w.way()+w.slack, w.longestWay())))
	}
	assured := int(float64(w.report.Share) * min(w.round(), w.longestWay()).Seconds())
	return min(max(w.allowance(now)+earned, assured), widestWindow)
}

func (w *window) allowance(now Time) int {
	if now < w.borrowedUntil {
		return min(w.report.Allowance, w.borrowed)
	}
	return w.report.Allowance
}

// left returns what is left of the earned cost, which fades once answers are overdue.
func (w *window) left(now Time) float64 {
	overdue := max(now-w.answered-w.round(), 0)
	return w.earned * float64(w.target()) / float64(w.target()+overdue)
}

// servesIn returns the cost that the node has usually served in d.
func (w *window) servesIn(d time.Duration) int {
	return int(float64(w.usual.Limit(w.service, flow.Grant{Span: usualSpan})) * float64(d) / float64(usualSpan))
}
