package flow

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A Demand is what a client tells a saturated node about the last half of an election timeout or so.
type Demand struct {
	Served  int           // cost
	Usual   int           // the cost that it has lately been served in such a time
	Offered int           // the cost of its new calls, refused ones too
	Backlog time.Duration // the time that what waits would take, at the rate of Served
}

// Tellers is about how many of a node's clients tell it of each period. A sample will do, and each costs a packet.
const Tellers = 32

func (d Demand) String() string {
	return fmt.Sprintf("%d %d %d %d", d.Served, d.Usual, d.Offered, d.Backlog.Milliseconds())
}

// ParseDemand reads what [Demand.String] writes. It reports false for anything that no client would say.
func ParseDemand(text string) (_ Demand, ok bool) {
	var numbers []int
	for word := range strings.SplitSeq(text, " ") {
		n, err := strconv.ParseUint(word, 10, 31)
		if err != nil || len(numbers) == 4 {
			return Demand{}, false
		}
		numbers = append(numbers, int(n))
	}
	if len(numbers) < 4 {
		return Demand{}, false
	}
	return Demand{numbers[0], numbers[1], numbers[2], time.Duration(numbers[3]) * time.Millisecond}, true
}

const (
	// The evidence grows by at most so many times the time that passes.
	steepest = 2

	leastCost        = 256 // served or offered in a period; less leaves too much to chance
	servedPerRefusal = 8   // at most, for an overload to last
)

// LongestBacklog is the most work that a stall or an outage is expected to leave waiting.
func LongestBacklog(timeout time.Duration) time.Duration { return 3 * timeout }

// A Judge decides whether a node is offered more than it can serve.
//
// A stall, an election or a burst leaves its backlog at once, and that then shrinks. An overload adds to it in every period.
// So the evidence is the backlog's growth, of which one period can bring only a part.
// A node that serves less than usual is held to the usual, until the lower rate has lasted. See journal/302-the-node-proves-an-overload.md.
type Judge struct {
	Until time.Duration // the overload lasts

	evidence time.Duration

	// The present period:
	began                  time.Duration
	served, usual, offered int
	backlog                float64 // the sum of the Backlogs, each multiplied by its Served
}

// Hear takes a client's demand. timeout is the election timeout.
func (j *Judge) Hear(now, timeout time.Duration, d Demand) {
	if j.began == 0 || now-j.began > 10*timeout {
		*j = Judge{Until: j.Until, began: now - timeout/2}
	}
	j.served, j.usual, j.offered = j.served+d.Served, j.usual+d.Usual, j.offered+d.Offered
	j.backlog += float64(d.Served) * float64(d.Backlog)
	if now-j.began < timeout/2 || j.served == 0 || max(j.served, j.offered) < leastCost {
		return
	}
	able := max(j.served, j.usual)
	excess := j.offered - able
	growth := min(float64(excess)/float64(able), steepest) * float64(min(now-j.began, timeout*5/8))
	evidence := min(max(j.evidence+time.Duration(growth), 0), time.Duration(j.backlog/float64(j.served)))
	if evidence >= timeout*5/2 || j.began < j.Until && servedPerRefusal*excess > able {
		j.Until, evidence = now+timeout, 0
	}
	*j = Judge{Until: j.Until, evidence: evidence, began: now}
}
