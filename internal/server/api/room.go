package api

import "time"

// The budget slows connections down, but lets each have one command, and a command
// or its reply can take megabytes. So there is also a hard limit, on every byte that
// connections hold. Whatever would grow a connection first asks for room below it.
// If there is none it waits, while connections that have stalled are closed (stall.go).
// In the end it is refused, because those that hold the room may be waiting for more too.
//
// What is small needs no room. So all connections together hold at most hardLimit,
// and smallShare more for each. A tagged one may have smallRoom besides: see [exemption].

// A ceiling is how much all connections may hold after one has grown, in quarters of
// the budget. Above the budget, one ceiling is at most maxStep above the last.
// Each step of a command has a higher ceiling than the step before, so
// commands that have only begun cannot take the room that others need to end.
type ceiling int64

const (
	forSpeed    ceiling = 3 // buffers that are larger than they need be
	forKeeping  ceiling = 4 // above this, such buffers are given back
	forInput    ceiling = 6 // commands that are not complete, and transactions before EXEC
	forCommands ceiling = 7 // commands, and the answers to reads
	forAnswers  ceiling = 8 // the responses to writes, and what clients and operators ask about the cluster
	forCredit   ceiling = 9 // clients that keep their credit need little, and have their steps between the last two
)

const (
	// maxStep is the most between two ceilings above the budget: room for the largest reply.
	maxStep = 64 << 20
	// hardLimit is the highest ceiling. With the collector's room (package heap) it must stay below 1 GiB.
	hardLimit = serverBudget + int64(forCredit-forInput+1)*maxStep

	// smallRoom is what a connection's commands and replies may take without asking.
	smallRoom = 16 << 10
	// smallAnswer is the room that the answer to one command gets without asking.
	smallAnswer = 5 << 10
	// smallShare is the most that a connection holds if it is given no room.
	smallShare = idleInput + upcomingCost + 2*smallRoom

	// recheckEvery is how often a connection looks for room, since what others give back raises no signal.
	recheckEvery = 100 * time.Millisecond
)

// A roomAnswer is the answer to a request for room.
type roomAnswer uint8

const (
	granted roomAnswer = iota
	notYet
	refused
)

// A shortage is a time in which a connection keeps asking for room, and gets none.
type shortage struct {
	began, latest time.Duration
	due           time.Duration // when it must end for a verdict's sake, or 0
}

// seek asks for n bytes of room, which the caller must add to the account at once.
// A shortage outlasts a refusal, so that the commands of a pipeline do not each wait anew.
func (p *pipeline) seek(n int, limit ceiling) roomAnswer {
	if p.account.fits(n, limit) {
		if n > smallRoom {
			p.shortage = shortage{}
		}
		return granted
	}
	b, now := p.account.budget, p.env.uptime()
	b.noteShortage()
	if p.shortage.latest == 0 || now-p.shortage.latest > 10*recheckEvery {
		p.shortage = shortage{began: now}
	}
	p.shortage.latest = now
	if now-p.shortage.began >= b.maxWait || p.broken || p.env.dismissing.Load() {
		return refused
	}
	return notYet
}

// seekInTime is seek for what a verdict may wait behind. That is due soon after an election. A command
// that has no room has not been read, and nor have those behind it, so the election of any group counts.
func (p *pipeline) seekInTime(n int, limit ceiling) roomAnswer {
	got, s := p.seek(n, limit), &p.shortage
	if got != notYet {
		return got
	}
	if e := p.env.lastElection.Load(); s.due == 0 && e != nil && s.began < e.at+2*e.timeout {
		s.due = e.at + e.timeout
	}
	if s.due != 0 && s.latest >= s.due {
		return refused
	}
	return notYet
}

// An election is one that the node has heard of, with the election timeout then.
type election struct{ at, timeout time.Duration }

func (p *pipeline) recheckSoon() { p.wantsRecheck = true }

// isSmall reports whether the command that is being executed may take n more bytes without asking.
func (c *conn) isSmall(n int) bool {
	held := c.account.held - c.exemption.bytes
	if held > 0 && c.tx != nil { // a command that is alone has all the room, so it is never refused
		held += int64(c.tx.smallWatchCosts())
	}
	return held+c.account.claimed+int64(n) <= smallRoom
}

// tryClaim sets n bytes aside for the command that is being executed, if it need
// not wait for them. They are the command's until its call is admitted.
func (c *conn) tryClaim(n int, limit ceiling) bool {
	ok := c.isSmall(n) || c.account.fits(n, limit)
	if ok {
		c.account.claimed += int64(n)
	}
	return ok
}

// claim is tryClaim that waits. A small command is never refused: it
// has its room at the latest when the replies before it have been sent.
func (c *conn) claim(n int, limit ceiling) error {
	if c.tryClaim(n, limit) {
		return nil
	}
	got, large := notYet, c.account.claimed+int64(n) > smallRoom
	c.await(func() bool {
		c.exemptWaiting()
		got = granted
		if !c.isSmall(n) {
			got = c.seekInTime(n, limit)
		}
		return got == granted || got == refused && large || !large && c.lostSmallRoom(n)
	})
	if got != granted {
		return errNoRoomToRun
	}
	c.account.claimed += int64(n)
	return nil
}

// awaitRoom makes the reader wait for n bytes of room, which it must add to the account at once.
func (c *conn) awaitRoom(n int, limit ceiling) error {
	got := c.seekInTime(n, limit)
	if got == notYet {
		c.await(func() bool {
			got = c.seekInTime(n, limit)
			return got != notYet || c.server.stopping.Load() // the command has not begun
		})
	}
	if got != granted {
		return errNoRoomToRun
	}
	return nil
}

// claimAnswer returns the room that a command gets for its answer, if it would like to have want.
// With too little, a read runs again and a transaction fetches its response.
func (c *conn) claimAnswer(want int) int {
	if want <= smallAnswer || !c.takesOnlySmall() && c.tryClaim(want, forCommands) {
		return want
	}
	return smallAnswer
}

// hasRoom reports whether the reader may go on to the next command.
func (c *conn) hasRoom() bool {
	c.overfull = !c.account.hasRoom()
	if c.overfull && !c.hasRoomBesideWaiting() {
		return false
	}
	c.exemptWaiting()
	return c.isSmall(callCost) || c.seek(callCost, forAnswers) == granted || c.lostSmallRoom(callCost)
}

// replyIfRoom is reply for one that may be large though its command is small.
func (c *conn) replyIfRoom(encode func(dst []byte) []byte) error {
	reply := encode(nil)
	if size := cap(reply); !c.tryClaim(size, forAnswers) {
		reply = nil // which must not be held during the wait
		if err := c.claim(size, forAnswers); err != nil {
			return err
		}
		reply = encode(nil)
	}
	c.reply(func(dst []byte) []byte { return append(dst, reply...) })
	return nil
}
