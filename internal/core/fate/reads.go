package fate

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

const (
	maxReadBatch = 256 << 10 // bytes of queries

	// The replies to a crowd of so many reads take long to travel. They share the
	// leader's link with the entries, and would keep a slow replica from catching up.
	crowd = 1024
)

// reads holds an origin's reads. They go to a replica one batch at a time, so
// they take effect in order wherever each batch is answered, and the wait for
// one batch gathers the next.
type reads struct {
	w      *world.World
	view   *view
	stream uint64

	queue    []read
	answered time.Duration
	advanced time.Duration // when a batch that had no room for all of the queue was last answered
	portion  portion

	batch  message.Read
	size   int // the batch is queue[:size]; 0 if there is none
	served int // of those, by the replies so far
	passed int // reads that the batch begins with, and that have since been refused
	wanted int // reads in the queue that were there when the batch was packed
	sends  int
	sent   time.Duration
	route  message.Route // the batch's latest
	term   uint64

	shunned time.Duration // when this node's own replica last failed to answer
	applied uint64        // by that replica
	moved   time.Duration // when that last changed
}

type read struct {
	req     *request.Request
	arrived time.Duration
}

func (rs *reads) idle() bool { return len(rs.queue) == 0 }

func (rs *reads) ready() bool { return !rs.idle() && rs.size == 0 }

// waited returns how long the oldest read has gone without any progress.
func (rs *reads) waited() time.Duration {
	if rs.idle() {
		return 0
	}
	return rs.w.Since(max(rs.queue[0].arrived, rs.answered))
}

func (rs *reads) add(req *request.Request) {
	rs.queue = append(rs.queue, read{req, rs.w.Now.Running})
}

// flush sends a batch, to this node's replica if that is fit to answer and
// otherwise to the leader.
func (rs *reads) flush(locally bool) {
	if rs.idle() || rs.view.Leader == 0 {
		return
	}
	stays := locally && rs.staysHere()
	overdue := rs.size > 0 && !stays && rs.w.Since(rs.sent) >= rs.patience()
	if overdue && rs.route.To == rs.w.Self && rs.view.Leader != rs.w.Self && rs.term == rs.view.Term {
		rs.w.Mark("read.local-replica-shunned")
		rs.shunned = rs.w.Now.Running
	}
	route := rs.view.route()
	if stays || locally && rs.w.Since(rs.shunned) >= 5*rs.w.ElectionTimeout {
		route = message.Direct(rs.w.Self)
	}

	if rs.size == 0 {
		rs.pack()
	} else if !overdue && route == rs.route && rs.term == rs.view.Term {
		return
	}
	rs.route, rs.term, rs.sent = route, rs.view.Term, rs.w.Now.Running
	rs.sends++
	rs.w.Send(rs.view.group, route, &rs.batch)
}

// staysHere reports whether a crowd is to wait for this node's replica, which
// may be behind but is not stuck.
func (rs *reads) staysHere() bool {
	away := rs.size > 0 && rs.route.To != rs.w.Self
	return !away && len(rs.queue) >= crowd && rs.w.Since(rs.moved) < rs.w.ElectionTimeout/4
}

// patience is how long the batch may go unanswered before it is sent again.
func (rs *reads) patience() time.Duration {
	if rs.route.To != rs.w.Self && len(rs.queue) >= crowd {
		return rs.w.ElectionTimeout // every copy would be answered
	}
	return rs.w.ElectionTimeout / 4 * time.Duration(min(rs.sends, 2))
}

func (rs *reads) pack() {
	queries := rs.batch.Queries[:0]
	if rs.sends > 0 {
		queries = nil // a replica on this node may still hold the last batch
	}
	for ; rs.size < min(len(rs.queue), rs.portion.most()) && len(queries) < maxReadBatch; rs.size++ {
		last := len(rs.queue) - 1
		request.Expect(rs.queue[min(rs.size+4, last)].req, rs.queue[min(rs.size+8, last)].req)
		queries = queries.With(func(b []byte) []byte { return append(b, rs.queue[rs.size].req.Query...) })
	}
	rs.wanted = len(rs.queue)
	rs.batch, rs.sends = message.Read{Stream: rs.stream, Serial: rs.batch.Serial + 1, Queries: queries}, 0
}

func (rs *reads) reply(r *message.ReadReply) {
	if r.Stream != rs.stream || r.Serial != rs.batch.Serial || rs.size == 0 {
		return
	}
	n, counts := rs.served, &rs.w.Tally
	for items := range r.Items.All() {
		if rs.passed > 0 {
			rs.passed--
			continue
		}
		if n == rs.size {
			break
		}
		req := rs.queue[n].req
		prefetch.Object(rs.queue[min(n+6, rs.size-1)].req)
		prefetch.Room(rs.queue[min(n+3, rs.size-1)].req.Items)
		req.Items, req.Refused = append(req.Items[:0], items...), false
		counts.ReadLatency.Observe(rs.w.Since(rs.queue[n].arrived))
		finish(req)
		n++
	}
	if r.More {
		rs.served = n
		return
	}
	counts.Reads += uint64(n)
	rs.portion.served(n, rs.w.Since(rs.sent) >= rs.w.Tick()/2)
	rs.sends--
	if rs.answered = rs.w.Now.Running; n < rs.wanted {
		rs.advanced = rs.answered
	}
	rs.drop(n)
}

// tick refuses the reads whose time is up. It counts from a read's arrival,
// except in a backlog that is being worked off.
func (rs *reads) tick() {
	// Refuse a little before two election timeouts, to be sure of meeting them.
	if limit := 7 * rs.w.ElectionTimeout / 4; !rs.idle() && rs.w.Since(max(rs.queue[0].arrived, rs.advanced)) >= limit {
		rs.refuse(rs.w.Now.Running - limit)
	}
}

// refuse gives up on the reads that had arrived by t.
func (rs *reads) refuse(t time.Duration) {
	n := 0
	for ; n < len(rs.queue) && rs.queue[n].arrived <= t; n++ {
		rs.w.Mark("read.refused")
		rs.queue[n].req.Refused = true
		finish(rs.queue[n].req)
	}
	rs.w.Tally.Refused += uint64(n)
	if n >= rs.size || rs.served > 0 {
		rs.drop(n)
		return
	}
	// Keep the batch for the rest. If each refusal began another, none might live to be answered.
	rs.queue = slices.Delete(rs.queue, 0, n)
	rs.size, rs.wanted, rs.passed = rs.size-n, rs.wanted-n, rs.passed+n
}

// drop removes the first n reads, and with them the batch.
func (rs *reads) drop(n int) {
	rs.queue, rs.size, rs.served, rs.passed = slices.Delete(rs.queue, 0, n), 0, 0, 0
}
