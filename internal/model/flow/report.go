package flow

import (
	"cmp"
	"time"
)

// A Report is what a node tells a client that sizes its own window.
type Report struct {
	Allowance  int           // for the connection; see [Grant]
	Queue      time.Duration // for how long requests and their replies wait at the node, beyond what its disks, peers and packets explain
	Share      int           // the cost a second that the connection may count on, whatever the queue
	Overloaded bool          // as its [Judge] finds
}

// Holding returns r for a node that holds so much of its total. One that is full takes nothing
// on trust, so what it turns away waits in the client for a turn, and is not sent again at once.
func (r Report) Holding(outstanding, total int) Report {
	if outstanding >= total {
		r.Allowance, r.Share = 1, 0
	}
	return r
}

// Behind returns r for replies that wait so long for the link. The allowance shrinks as it does for the node's own queue, but further.
func (r Report) Behind(link time.Duration) Report {
	r.Queue += link
	r.Allowance = max(r.Allowance>>(link/(shortestTimeout/16)), 1)
	return r
}

// BacklogInterval is how often a client tells a node that calls are piling up for it.
const BacklogInterval = 500 * time.Millisecond

// InitialReport returns the one that a client assumes until the node has made one.
func InitialReport() Report { return Report{Allowance: Initial().Allowance} }

// Report returns what g implies, if that is all that a node says. It shortens the span by about the length of its queue.
func (g Grant) Report() Report {
	return Report{Allowance: g.Allowance, Queue: max(longestSpan-g.Span, 0)}
}

const (
	// packetCost is the work in a packet and its answer, whatever they carry.
	packetCost = 16

	fewSenders = 8

	// shortestTimeout is the default election timeout. A busy node answers no sooner if it is shorter.
	shortestTimeout = 200 * time.Millisecond

	// longestGap is the most that a receiver with a queue leaves between two answers. A longer one is a stall.
	longestGap = 10 * time.Millisecond
)

// A gauge holds what a [Governor] needs only for its Report.
type gauge struct {
	timeout  time.Duration // the election timeout
	packets  float64       // decayed as the Governor's other sums are
	quickest time.Duration // of the latest writes. It rises with the clock, so it follows a queue that is forming
}

func (g *gauge) observe(passed time.Duration, kept float64, s Sample) {
	g.packets = g.packets*kept + float64(s.Packets)
	g.quickest = least(g.quickest+min(passed, longestGap), s.quickest)
}

// Timeout returns the election timeout, as far as a busy node can keep to it.
func (g *Governor) Timeout() time.Duration { return max(g.gauge.timeout, shortestTimeout) }

// Report returns what to tell each client that sizes its own window.
//
// Reading hundreds of connections takes its time however little each has sent. Clients that took that for a queue would
// send smaller packets, and be served less. But it delays verdicts too, so it excuses only a third of an election timeout.
// With few clients packets cost little, and that time goes to larger batches for consensus: see journal/303-a-surge-from-four-clients.md.
// Allowances come on top of all windows, so they shrink as the queue grows. See journal/260-packets-are-no-queue.md.
func (g *Governor) Report() Report {
	stay := min(g.Stay(), spread*cmp.Or(g.gauge.quickest, g.Stay()))
	queue, packets := max(stay-g.base(), 0), packetCost*g.gauge.packets
	inPackets := time.Duration(float64(queue) * packets / max(g.cost+packets, 1))
	timeout := g.Timeout()
	excused := min(inPackets, timeout/3)
	if g.senders < fewSenders {
		excused = max(excused, min(queue, timeout/8))
	}
	queue -= excused
	return Report{Allowance: g.allowance(min(int(queue/(timeout/16)), mostHalvings)), Queue: queue, Share: g.peak.share(g.senders)}
}
