package front

import (
	"time"

	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// An Attempt is how a write is to be tried. The zero value is for a plain write without ONCE.
type Attempt struct {
	ID       outcome.ID
	Once     bool // the ID is from ONCE, so the write is plain
	OwnForm  bool // it keeps its call's form all the same
	FailFast bool
	Term     uint64
	Since    uint64
	Named    NamedGroup // whose Term it is
}

// A NamedGroup is the group that a client means, if it has said so. A term or an absent ID means nothing in any other.
type NamedGroup struct {
	id    cluster.GroupID
	given bool
}

// NameGroup returns the NamedGroup for g.
func NameGroup(g cluster.GroupID) NamedGroup { return NamedGroup{g, true} }

// Excludes reports whether another group than g was named.
func (n NamedGroup) Excludes(g cluster.GroupID) bool { return n.given && n.id != g }

// StartWrite starts a call whose buffer holds a Write for its slot.
func (p *Pipeline) StartWrite(k *Call, a Attempt) {
	r := k.Request()
	r.Kind, r.Group, r.Write = request.Write, p.GroupOf(k.Slot), k.Buf
	r.ID, r.FailFast, r.Term, r.Since = a.ID, a.FailFast, a.Term, a.Since
	p.openIDs.used = p.openIDs.used || (a.Once || k.once) && !p.tagged
	if a.Once || k.once {
		k.turn = p.openIDs.nextTurn()
	}
	switch {
	case a.Once:
		r.Lease, k.once = p.newLease(), true
		if !a.OwnForm {
			k.form = onceForm
		}
	case !a.ID.IsZero():
		p.namesWrites, k.unleased = true, p.openIDs.used && r.Write.Kind() != command.Void
	case r.Write.Kind() == command.Watch: // which changes no key
	case k.waiter == nil && p.repeatsAbandoned(r.Write): // a long wait is no sign of a slow pipeline
		k.Recycle()
		p.ReplyFailure(errResent)
		return
	default:
		r.Lease = p.newLease()
	}
	p.Start(k)
}

// RefuseEveryCopy answers a write with ONCE or REQ that this server cannot run, though another may have: it lacks the script, say. The library
// would take the error for final, and go on under a new ID. So the ID is cancelled, and a copy that has committed gives its reply.
func (p *Pipeline) RefuseEveryCopy(slot int, a Attempt, why syntax.Failure) {
	usual := VerdictForm
	if a.Once {
		usual = onceForm
	}
	k := p.NewCall(0, func(dst []byte, k *Call) []byte {
		if r := k.Request(); r.Rejected == nil && r.Outcome.Reason == outcome.Cancelled {
			return wording.AppendFailure(dst, why)
		}
		return usual(dst, k)
	})
	k.Slot, k.Buf, k.once = slot, append(k.Buf, command.NewVoid(outcome.Cancelled)...), a.Once
	k.Request().ResponseRoom = QuestionRoom
	p.StartWrite(k, Attempt{ID: a.ID, Since: a.Since})
}

func (p *Pipeline) newLease() lease.Lease {
	p.leased = true
	return p.driver.Lease()
}

// WrotePlainly reports whether the connection has begun a write that holds a lease.
func (p *Pipeline) WrotePlainly() bool { return p.leased }

// NeedsWatching reports whether a hang-up would matter. A client that names its writes can cancel them.
func (p *Pipeline) NeedsWatching() bool { return p.leased || !p.tagged && !p.namesWrites }

// repeatsAbandoned notes a write without an ID, and reports whether it is to be refused.
func (p *Pipeline) repeatsAbandoned(w command.Write) bool {
	if p.tagged {
		return false
	}
	hash, came := uint64(w.Hash()), p.Now
	if !p.repeats.Prepare(hash, p.Now, 0) {
		p.driver.Poll(func() bool { return p.repeats.Prepare(hash, p.Now, p.Now-came) })
	}
	return p.repeats.Note(hash, p.Now, func(bytes int) bool { return p.Account.Fits(bytes, ForSpeed) })
}

// leftDuringWait reports whether the client has hung up while the reader waited. It is asked just before a plain write begins.
func (p *Pipeline) leftDuringWait() bool {
	if p.MayHaveLeft {
		p.left = !p.driver.AwaitSign() || p.blockedUntil != 0 && !p.isPresent() // the block may have ended before the reader next looked
		p.MayHaveLeft = false
	}
	return p.left || p.blockedUntil != 0 && p.driver.InputIsOver() // it may have its turn only because that has ended a block
}

func (p *Pipeline) isPresent() bool {
	_, there := p.driver.Present()
	return there
}

// NoteWait is for a connection that is owed replies, and has nothing else to do. Unless it returns 0, it must be called again after so long.
// A pipeline that has stopped moving is the likeliest to be resent, and its copy may be read before its client's hang-up.
func (p *Pipeline) NoteWait(now time.Duration) (again time.Duration) { return p.repeats.Waits(now) }

// MayBeResent reports whether the connection's last pipeline was so slow that its library may have given up.
func (p *Pipeline) MayBeResent() bool { return p.repeats.Slow() }

// End is for a connection that has sent its last reply. abandoned is whether its client has left some of them behind.
func (p *Pipeline) End(now time.Duration, abandoned bool) {
	if abandoned {
		p.repeats.Abandon(now)
	}
	p.repeats.Forget()
	p.repeats = Repeats{} // which takes no memory
	p.openIDs.used = false
	p.Post(0)
}
