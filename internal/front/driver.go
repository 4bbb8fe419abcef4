package front

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// A Driver does for one [Pipeline] what takes a socket, a goroutine or time.
type Driver interface {
	// Await returns once done holds. It calls Advance before each look, and looks
	// when a call has finished, when output has been sent, and after RecheckEvery.
	Await(done func() bool)
	// Poll is Await for a condition of which nothing gives notice.
	Poll(done func() bool)
	// Wake asks for a call of Advance. Any goroutine may call it, and it does not block.
	Wake()
	// WakeNow is Wake, without the wait of [Pipeline.GathersReplies].
	WakeNow()
	// HangUp closes the connection soon, whatever it is owed. It is called as Wake is.
	HangUp()

	// Lease returns the lease for the command that is being executed.
	Lease() lease.Lease
	// Present returns a lease that begins now, and whether the client is not known to have gone or to have ended its input.
	Present() (l lease.Lease, there bool)
	// Unseen returns for how long the client has been out of sight. Any goroutine may call it.
	Unseen() time.Duration
	// AwaitSign waits for the client's machine to take the replies so far, and reports false if the client has gone.
	AwaitSign() (there bool)
	// InputIsOver reports whether the client is known to send no more.
	InputIsOver() bool
	// Link returns what has become of the output that has been sent.
	Link() LinkState

	// Work comes before a reply of the given size is encoded. It reports whether that takes a core.
	Work(size int) (hasCore bool)
	// Grow is [slices.Grow].
	Grow(buf []byte, n int) []byte
	// Answered is told of each request that the Cluster has finished.
	Answered(command *Label, r *request.Request, took time.Duration)
}

// maxBatch is how many requests a connection submits before others have their turn.
const maxBatch = 256

// SetUp comes first. No other connection of the server has had the id.
func (p *Pipeline) SetUp(env *Shared, d Driver, id int64, host string) {
	p.env, p.driver, p.ID, p.Version = env, d, id, resp.V2
	p.guess, p.Account.budget, p.intake.gate = MinGuess, &env.Budget, &env.Gate
	p.scriptWindow.Scripts, p.repeats = true, NewRepeats(&env.Stints, host, d.Unseen)
}

// BeginInput comes before what a read has brought is executed. That may have
// been sent so long ago, and has waited for its reader's turn for unread.
func (p *Pipeline) BeginInput(now, age, unread time.Duration) {
	if p.dry && p.calls == 0 {
		p.repeats.Idle()
		p.window.Idle()
		p.scriptWindow.Idle()
	}
	p.Now, p.readAt, p.came, p.intake.unread = now, now, now-age, unread
}

// BatchIsFull reports whether to call Advance before the next command.
func (p *Pipeline) BatchIsFull() bool { return len(p.batch) >= maxBatch }

// InputDone notes that all of it has been submitted. more is whether further
// input may be waiting, and partial whether the read ended within a command.
func (p *Pipeline) InputDone(more, partial bool) {
	p.dry = !more && !partial
	if p.dry {
		p.intake.behindSince = 0
	}
	if !more && p.deferrals.calls.Len() == 0 {
		p.intake.waitingSince = 0
	}
}

// Advance does what can be done without waiting. It reports whether to call it again after
// RecheckEvery, since a call waits for room. inputOver is whether no more commands will come.
func (p *Pipeline) Advance(now time.Duration, inputOver bool) (recheck bool) {
	if p.calls > 0 {
		p.repeats.Waits(now)
	}
	if p.step(now) {
		p.driver.Wake()
	}
	if inputOver {
		p.EndSubscriptions()
	} else if p.subscriber != nil {
		p.sendMessages()
	}
	if p.calls == 0 && (inputOver || p.mostCalls*tableCost > IdleInput && !p.Account.budget.Within(ForKeeping)) {
		p.dropTables()
	}
	recheck, p.wantsRecheck = p.wantsRecheck, false
	return recheck
}

// Post charges what the connection holds and does not use, of which the driver has some, and brings the budget up to date.
func (p *Pipeline) Post(spare int) {
	spare += p.Out.spare() + (p.mostCalls-p.calls)*tableCost + len(p.loads)*groupLoadCost + len(p.open.byGroup)*openReadCost + p.repeats.Size()
	if p.openIDs.used {
		spare += int(p.openIDs.count.Load()) * openIDCost
	}
	p.Account.spare = int64(spare)
	p.Account.post()
}

// Rest gives back what a connection has grown. It must have no calls.
func (p *Pipeline) Rest() {
	p.repeats.Forget()
	p.delay = Delay{}
	p.dropTables()
	p.DropUpcoming()
}

// Owed returns how many commands have no reply yet.
func (p *Pipeline) Owed() int { return p.calls }

// A Wait says what a pipeline waits for.
type Wait struct {
	Credit    bool          // its input has been left unread for that
	Deferred  int           // calls that have been read, and have no credit
	Turn      bool          // many of its calls wait for others on their slots
	Room      bool          // it has been denied some
	Due       time.Duration // how long after the last election it stops waiting for that, or 0
	Responses int           // calls that have yet to fetch theirs
	Parked    bool          // its first call waits for a key to change
	Head      bool          // the next reply is not ready
	Large     bool          // that is a read whose answer did not fit, and nothing runs on its slot
}

// Waits is for an observer.
func (p *Pipeline) Waits() Wait {
	w := Wait{Credit: p.intake.waitingSince != 0, Turn: !p.slots.hasRoom(), Room: p.shortage.latest > 0, Responses: p.lacking.Len(), Head: p.queue.head != nil}
	w.Parked = len(p.waiters) > 0 && p.waiters[0].waiter.stage == parked
	w.Deferred = p.deferrals.calls.Len()
	w.Large = p.headIsTruncated() && p.slots.isStill(p.queue.head.Slot)
	if p.shortage.due != 0 {
		w.Due = p.shortage.due - p.env.lastElection.Load().at
	}
	return w
}
