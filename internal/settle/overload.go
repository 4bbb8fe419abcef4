package settle

import "time"

// An overloadJudge decides whether a node is offered more than it can serve.
//
// A stall, an election, a burst or a slow network leaves a backlog that shrinks once the node serves. So an overload is proved
// only at a node that serves all it can, by a backlog that is long and grows fast, or one that stands at twice that length or age.
// What a stall has left does not count, nor what gathered while the node had room: that is the window's own doing.
// It lasts while much is refused, here or at MaxPending. A few refusals may be its own doing, and prove nothing.
type overloadJudge struct {
	period                 // the present one
	last     period        // the one before
	recovers Time          // from a stall, an election or an idle time. Until then, the groups hand in what they have kept back
	excused  int           // the part of the backlog that does not count
	eased    Time          // when a period last found the node with room
	stall    time.Duration // the longest period since the backlog began
	until    Time          // the overload lasts
}

// A period is the time between two reviews: half a timeout, and then until the next answer.
type period struct {
	began            Time
	waited           int // the cost that waited then
	answers, refused int // requests
	saturated        int // answers that found the node so
	served           int // cost

	// Once it is over:
	length time.Duration
	growth float64 // of the backlog, in cost a second; zero unless the node was saturated
}

// A backlog is what waits for a window.
type backlog struct {
	cost, requests int
	age            time.Duration // of the oldest ordinary request
}

const (
	longQueue        = 64 // more requests than chance leaves waiting at a small window
	servedPerRefusal = 8  // at most, for an overload to last
)

// longestBacklog is the most work that a stall or an outage is expected to leave waiting.
func longestBacklog(timeout time.Duration) time.Duration { return 3 * timeout }

func (p *period) refusedMuch() bool { return servedPerRefusal*p.refused > p.answers }

// servesIn returns the cost that would be served in d, at the rate of p.
func (p *period) servesIn(d time.Duration) int {
	return int(float64(p.served) * float64(d) / float64(max(p.length, 1)))
}

// due reports whether the period is over.
func (j *overloadJudge) due(now Time, w *window) bool { return now-j.began >= w.timeout/2 }

// review ends the period.
func (j *overloadJudge) review(now Time, b backlog, w *window) {
	longest := longestBacklog(w.timeout)
	j.length = now - j.began
	if j.began == 0 { // the node's speed is not known yet
		j.recovers = max(j.recovers, now+longestBacklog(shortestTimeout))
	} else if j.length > 2*max(j.last.length, w.timeout/2) {
		j.recovers = max(j.recovers, now+min(j.length, longest))
	}
	j.stall = max(j.stall, min(j.length, b.age))
	if b.cost == 0 {
		j.stall = 0
	}
	if j.saturated == 0 {
		j.excused += max(b.cost-j.waited, 0)
	}
	j.excused = min(j.excused, b.cost)
	if now <= j.recovers {
		j.excused = b.cost
	}
	saturated := 2*j.saturated > j.answers
	if saturated {
		j.growth = float64(b.cost-j.waited) / j.length.Seconds()
	}
	if !saturated || !w.saturated() {
		j.eased = now
	}

	long := max(w.servesIn(longest), j.servesIn(longest), j.last.servesIn(longest))
	grown, growth := b.cost-j.excused, min(j.growth, j.last.growth)
	surges := grown > long && b.requests*grown >= longQueue*b.cost && growth > 0 && grown+int(growth*longest.Seconds()) > 2*long
	stands := min(now-j.eased, b.age) > longest && grown > 2*long && b.cost >= j.last.waited
	overdue := saturated && b.age > 2*longest+2*j.stall && b.cost >= j.last.waited
	if surges || stands || overdue || j.refusedMuch() && j.last.refusedMuch() {
		j.until = now + longest + 2*w.round()
	}
	j.last, j.period = j.period, period{began: now, waited: b.cost}
}
