package engine

import (
	"context"
	"maps"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/network/arrival"
	"github.com/tallyhoe/verdict/internal/network/resp"
	"github.com/tallyhoe/verdict/internal/settle"
)

// This file relates a proxy's clock to its nodes'. They read the ends of leases by it, and theirs show if it has stood still.

// A nodeClock belongs to one connection.
//
// The node takes the quickest of the latest samples to have come at once. So it finds every lease
// longer by the time that this sample took, which is at most the sample's round trip.
type nodeClock struct {
	witness *lease.Witness // guarded by the client's witnesses

	samples   [lease.ClockSamples]clockSample // the reader's own
	count     int
	leastTrip atomic.Int64 // of those
}

type clockSample struct {
	sent settle.Time
	trip time.Duration // unanswered until the reply comes
}

const unanswered = time.Hour

// ask returns the command that gives the node a sample.
func (k *nodeClock) ask(now settle.Time) []string {
	k.samples[k.count%len(k.samples)] = clockSample{now, unanswered}
	k.count++
	k.time(now, unanswered)
	return []string{"ENCODED", "CLOCK", strconv.FormatInt(now.Milliseconds(), 10)}
}

// time records the round trip of the sample that was sent then.
func (k *nodeClock) time(sent settle.Time, trip time.Duration) {
	least := unanswered
	for i := range min(k.count, len(k.samples)) {
		if k.samples[i].sent == sent {
			k.samples[i].trip = trip
		}
		least = min(least, k.samples[i].trip)
	}
	k.leastTrip.Store(int64(least))
}

// excess returns what to take off a lease. Distance may lengthen one, but only by what the election timeout allows for.
func (k *nodeClock) excess(electionTimeout time.Duration) time.Duration {
	return max(time.Duration(k.leastTrip.Load())-min(electionTimeout/4, lease.LongestTrip), 0)
}

// appendLeaseEnd appends the last word of ENCODED WRITE.
func (c *conn) appendLeaseEnd(dst []byte, x *exchange) []byte {
	// A write that waits for the greeting loses all of that, which is several round trips.
	excess := max(x.sent-c.made, 0)
	if c.isOpen.Load() {
		excess = c.socket.clock.excess(c.node.client.electionTimeout())
	}
	var digits [20]byte
	return resp.AppendBulk(dst, strconv.AppendInt(digits[:0], max(x.leaseEnd-excess, 0).Milliseconds(), 10))
}

// sendClock keeps the node's idea of this client's time from drifting.
func (c *conn) sendClock() {
	client := c.node.client
	x := exchange{group: client.groups[0], kind: clock, sent: client.Now()}
	words := c.socket.clock.ask(x.sent)
	c.send(x, func(dst []byte) []byte { return appendCommand(dst, words...) })
}

// open opens a connection for requests. A proxy tells its time twice, a round
// trip apart, so that one pause or cut does not shorten its leases.
func (c *Client) open(ctx context.Context, addr string, o *Options, greeting ...[]string) (*socket, error) {
	if !o.Encoded {
		return open(ctx, addr, o, greeting...)
	}
	k, asked := new(nodeClock), c.Now()
	s, err := open(ctx, addr, o, k.ask(asked), []string{"INFO", "server"})
	if err != nil {
		return nil, err
	}
	k.time(asked, c.Now()-asked)
	s.clock, k.witness = k, c.witnesses.of(runID.FindString(s.greeted), c.Now())
	for behind := true; behind && err == nil; {
		asked = c.Now()
		reading, failure := s.converse(ctx, k.ask(asked))
		behind, err = failure == nil && c.compareClock(k, reading.N, asked), failure
	}
	if err == nil {
		_, err = s.converse(ctx, greeting...)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

var runID = regexp.MustCompile(`run_id:\w+`)

// witnesses holds the clocks of the nodes' processes. An address would not name one, since a balancer can lead it to any.
type witnesses struct {
	mu     sync.Mutex
	clocks map[string]*lease.Witness
}

// of returns the witness of a process. One of an earlier release has no name, and gets a witness for each connection.
func (ws *witnesses) of(process string, now settle.Time) *lease.Witness {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := ws.clocks[process]
	if w == nil {
		w = new(lease.Witness)
	}
	if len(ws.clocks) >= manyWitnesses {
		maps.DeleteFunc(ws.clocks, func(_ string, w *lease.Witness) bool { return !w.Recent(now) })
	}
	if process != "" {
		ws.clocks[process] = w
	}
	return w
}

// manyWitnesses is the number from which those of processes that have probably ended are dropped.
const manyWitnesses = 1024

// compareClock takes a node's answer to a sample. If that shows that this
// machine has stood still, it moves the clock of leases on, and reports so.
func (c *Client) compareClock(k *nodeClock, millis int64, asked settle.Time) bool {
	c.witnesses.mu.Lock()
	defer c.witnesses.mu.Unlock()
	now := c.Now()
	k.time(asked, now-asked)
	missed := k.witness.Compare(time.Duration(millis)*time.Millisecond, asked, now)
	arrival.SetMissed(arrival.Missed() + missed)
	return missed > 0
}
