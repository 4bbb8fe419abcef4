package front

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

const (
	// A connection storms if it has sent stormResends IDs again, each within stormMemory
	// of the last, and its input has been left waiting for stormWait, so that every answer is late.
	stormResends = 8
	stormMemory  = time.Second
	stormWait    = 200 * time.Millisecond
)

// An intake decides when one connection's next request may go to the node. It never blocks.
//
// A client may keep its own credit. For any other the intake keeps one, and the
// excess is left unread. Whatever clients claim, no connection has more than an equal share of the
// node's total while that is spent. A connection with nothing outstanding may always begin a request,
// so what it waits for is its own answers.
//
// Leaving input unread never ends a storm of resends, since all answers stay late.
// So the excess of a connection that storms is refused.
type intake struct {
	gate        *Gate
	clientKeeps bool // the credit
	told        told // to that client
	credit      flow.Credit
	link        linkQueue

	outstanding, posted int // cost, and how much of it the gate counts
	first               int // the part of it that is of calls which go first
	served              flow.Sample
	period              int64         // see gate.observe
	complained          int64         // the latest period in which it was counted; see [complaints]
	unread              time.Duration // for how long the latest input waited for a loop, which is a part of the node's queue

	behindSince     time.Duration // the date of the first request since the input last ran out between two commands, or zero
	scriptCaught    time.Duration // when it last read a script that an election had caught
	scriptCancelled time.Duration // when one of its scripts was last answered so
	followers       int           // scripts that have counted as caught only for following such a one, and had credit
	waitingSince    time.Duration // when input was first left waiting, or zero if it has since been emptied
	resends         int
	resent          time.Duration // the latest
	stormEnds       time.Duration
}

// A decision is what to do with a request that has been read.
type decision uint8

const (
	take decision = iota
	free          // take it without credit
	wait
	shed
)

// decide judges r. So much of what is outstanding is for groups that wait, and holds up no other.
func (in *intake) decide(now time.Duration, r *request.Request, stalled int) decision {
	g, own := in.gate, in.outstanding-stalled
	if own <= 0 || r.Kind == request.Fate { // deciding the writes that are open comes before new ones
		return take
	}
	overTotal := in.overTotal(own)
	if overTotal && in.clientKeeps && own < flow.MostOverdraft && r.Kind == request.Write && r.Write.EndsHold() {
		return take // it would only come again, and new work yields to its queue
	}
	overCredit := !in.clientKeeps && own >= in.credit.Limit(now, g.grant())
	switch {
	case overTotal && (r.FailFast || in.clientKeeps && r.Kind == request.Read):
		return shed
	case !overTotal && (r.FailFast || !overCredit): // a FAILFAST write that waited unread would have a late verdict
		return take
	case in.storms(now) && mayShed(r):
		return shed
	}
	return wait
}

// overTotal reports whether the node's total is spent, and own is at least an equal share of it.
func (in *intake) overTotal(own int) bool {
	g := in.gate
	total, all := g.total.Load(), g.outstanding.Load()+int64(own-in.posted)
	return all >= total && int64(own)*max(g.senders.Load(), 1) >= total
}

// mayShed excepts CANCEL, which ends resends, and WATCH, whose transaction awaits its result.
func mayShed(r *request.Request) bool {
	return r.Kind == request.Read || r.Write.Kind() != command.Void && r.Write.Kind() != command.Watch
}

// hasCreditForFirst reports whether a call that goes first may. It waits only for others that do.
func (in *intake) hasCreditForFirst(now time.Duration) bool {
	return in.first < in.credit.Limit(now, in.gate.grant())
}

// noteID reports whether r is a resend to this process, and no part of a storm. A FAILFAST write is none: its earlier attempts have been answered.
// Nor does ONCE make a storm, since a library resends a pipeline only after closing its connection.
func (in *intake) noteID(now time.Duration, r *request.Request) (resent bool) {
	resent = r.Kind == request.Write && !r.FailFast && !r.ID.IsZero() && in.gate.sawBefore(r.ID)
	if resent && !r.Plain() {
		in.noteResend(now)
	}
	return resent && !in.resending(now)
}

func (in *intake) noteResend(now time.Duration) {
	if now-in.resent > stormMemory {
		in.resends = 0
	}
	in.resends, in.resent = in.resends+1, now
}

func (in *intake) resending(now time.Duration) bool {
	return in.resends >= stormResends && now-in.resent <= stormMemory
}

// storms is asked only while the connection has more than its credit. A storm lasts as long as that keeps happening.
func (in *intake) storms(now time.Duration) bool {
	late := in.waitingSince != 0 && now-in.waitingSince >= stormWait
	if now < in.stormEnds || late && in.resending(now) {
		in.stormEnds = now + stormMemory
	}
	return now < in.stormEnds
}

// finish counts the answer to a request of the given cost, which was at the node for took.
func (in *intake) finish(now, took time.Duration, r *request.Request, cost int) {
	in.outstanding -= cost
	if r.Resent && !r.Plain() {
		in.noteResend(now)
	}
	wrote := r.Kind == request.Write && r.Outcome.Status == outcome.Committed
	if !wrote && (r.Kind != request.Read || r.Refused) {
		return
	}
	in.served.Add(cost, in.unread+took, wrote && !r.Resent) // a resend may need no disk
	if !in.clientKeeps {
		in.credit.Served(now, took, cost, in.gate.grant())
	}
}

// post brings the gate up to date. It is called once a batch, so that connections rarely touch what they share.
func (in *intake) post(now time.Duration) {
	g := in.gate
	if !in.served.Empty() {
		in.served.SenderRefuses, in.served.Packets = in.clientKeeps, 1
		g.observe(now, in.served, &in.period, now < in.stormEnds)
		in.served = flow.Sample{}
	}
	if in.outstanding == in.posted {
		return
	}
	g.outstanding.Add(int64(in.outstanding - in.posted))
	g.senders.Add(int64(min(in.outstanding, 1) - min(in.posted, 1)))
	in.posted = in.outstanding
}
