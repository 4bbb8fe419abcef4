package origin

import (
	"github.com/tallyhoe/verdict/internal/core/readindex"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// This file holds direct reads, which this node's replica answers once a node check has confirmed them (package readindex).
// They need no batch and no message of their own. Whenever that fails or is slow, they are sent in batches after all.

// directReads is the part of [reads] for those.
//
// Invariant: they end the queue, and are answered only once no read is before them.
type directReads struct {
	direct    int    // reads at the end of the queue
	lastCheck uint64 // the latest that has been asked for

	// failedCheck, unless it is 0, did not confirm the reads in time. All go in batches until it or a later one would have.
	failedCheck uint64
}

// SubmitRead is Submit for a read that may be direct. If it wants a check, that must be
// asked for before the next Flush, and passed to [Tracker.Checking]. A direct read needs no Flush.
func (t *Tracker) SubmitRead(req *request.Request) (direct, wantsCheck bool) {
	rs := &t.reads
	before := rs.direct
	t.Submit(req)
	wantsCheck = t.mayReadDirectly()
	if wantsCheck && rs.failedCheck == 0 {
		rs.direct, t.requested = before+1, t.w.Now.Running
	}
	return rs.direct > 0, wantsCheck
}

// mayReadDirectly reports whether this node's replica is fit to answer, and has other voters to ask.
func (t *Tracker) mayReadDirectly() bool {
	return t.inTouch() && t.hasPeers && t.view.via == 0 && !t.reads.shunsLocal() && !t.view.cutOff()
}

// HasDirect reports whether any read is direct.
func (t *Tracker) HasDirect() bool { return t.reads.direct > 0 }

func (rs *reads) directOnes() []read { return rs.queue[len(rs.queue)-rs.direct:] }

// Checking says that the node check with the given number has yet to be sent.
func (t *Tracker) Checking(number uint64) {
	t.reads.lastCheck = number
	reads := t.reads.directOnes()
	for i := len(reads) - 1; i >= 0 && reads[i].check == 0; i-- {
		reads[i].check = number
	}
}

// AwaitedCheck returns the earliest check whose answers matter, or 0.
func (t *Tracker) AwaitedCheck() uint64 {
	for _, rd := range t.reads.directOnes() {
		if rd.index == 0 {
			return rd.check
		}
	}
	return t.reads.failedCheck
}

// Confirm takes what has come of that check.
func (t *Tracker) Confirm(c readindex.Confirmation) {
	rs := &t.reads
	switch {
	case c.Declined:
		rs.giveUpDirect("read.direct-declined")
	case c.Number != 0:
		rs.failedCheck = 0
		reads := rs.directOnes()
		for i := range reads {
			if rd := &reads[i]; rd.index == 0 && rd.check != 0 && rd.check <= c.Number {
				rd.index = c.Commit.Index
			}
		}
	}
}

// maxAnswerable is about as many reads as a replica answers in one stride.
const maxAnswerable = 64

// Answerable appends to dst the first direct reads, as far as a replica that has applied so much may answer them.
func (t *Tracker) Answerable(dst []*request.Request, applied uint64) []*request.Request {
	rs := &t.reads
	if rs.direct < len(rs.queue) || applied < rs.index { // an earlier read may see a later state, at another replica
		return dst
	}
	for _, rd := range rs.queue[:min(rs.direct, maxAnswerable)] {
		if rd.index == 0 || rd.index > applied {
			break
		}
		dst = append(dst, rd.req)
	}
	return dst
}

// Answered finishes the first n of those, which have been given their items.
func (t *Tracker) Answered(n int) {
	rs, now := &t.reads, t.w.Now.Running
	rs.answered, rs.advanced, rs.roundTrip = now, now, now-rs.queue[0].arrived
	for i := range n {
		rs.finishServed(&rs.queue[i])
	}
	rs.remove(n)
	t.w.Mark("read.direct")
	t.noteRead()
}

// SendInBatches ends the direct reads' wait. The next Flush sends them.
func (t *Tracker) SendInBatches() { t.reads.direct = 0 }

func (rs *reads) giveUpDirect(mark string) {
	if rs.direct > 0 {
		rs.w.Mark(mark)
		rs.direct, rs.failedCheck = 0, rs.lastCheck
	}
}

// tickDirect gives up once no read has been answered for a tick, or for longer than they have lately needed.
// A check may have been lost, or this replica may reach only its leader, or be behind.
func (rs *reads) tickDirect() {
	if rs.waited() >= min(max(rs.w.Tick(), 3*rs.roundTrip/2), rs.w.ElectionTimeout/2) {
		rs.giveUpDirect("read.direct-late")
	}
}
