package front

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/command"
)

// The budget slows connections down, but lets each have one command, and a command
// or its reply can take megabytes. So there is also a hard limit, on every byte that
// connections hold. Whatever would grow a connection first asks for room below it.
// If there is none it waits, while connections that have stalled are closed (stall.go).
// In the end it is refused, because those that hold the room may be waiting for more too.
//
// What is small needs no room. So all connections together hold at most hardLimit,
// and smallShare more for each. A tagged one may have smallRoom besides: see [exemption].

// A Ceiling is how much all connections may hold after one has grown, in quarters of
// the budget. Above the budget, one ceiling is at most maxStep above the last.
// Each step of a command has a higher ceiling than the step before, so
// commands that have only begun cannot take the room that others need to end.
type Ceiling int64

const (
	forDeferring Ceiling = 2 // commands that are read before they have credit
	ForSpeed     Ceiling = 3 // buffers that are larger than they need be
	ForKeeping   Ceiling = 4 // above this, such buffers are given back
	ForInput     Ceiling = 6 // commands that are not complete, and transactions before EXEC
	ForCommands  Ceiling = 7 // commands, and the answers to reads
	ForAnswers   Ceiling = 8 // the responses to writes, and what clients and operators ask about the cluster
	forCredit    Ceiling = 9 // clients that keep their credit need little, and have their steps between the last two
)

const (
	// MaxStep is the most between two ceilings above the budget: room for the largest reply.
	MaxStep = 64 << 20
	// HardLimit is the highest ceiling. With the collector's room (package heap) it must stay below 1 GiB.
	HardLimit = serverBudget + int64(forCredit-ForInput+1)*MaxStep

	// SmallRoom is what a connection's commands and replies may take without asking.
	SmallRoom = 16 << 10
	// smallAnswer is the room that the answer to one command gets without asking.
	smallAnswer = 5 << 10
	// IdleInput is the size of an idle connection's buffer for input.
	IdleInput = 4 << 10
	// SmallShare is the most that a connection holds if it is given no room.
	SmallShare = IdleInput + upcomingCost + 2*SmallRoom

	// RecheckEvery is how often a connection looks for room, since what others give back raises no signal.
	RecheckEvery = 100 * time.Millisecond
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
func (p *Pipeline) seek(n int, limit Ceiling) roomAnswer {
	if p.Account.Fits(n, limit) {
		if n > SmallRoom {
			p.shortage = shortage{}
		}
		return granted
	}
	b, now := p.Account.budget, p.env.Clock()
	b.NoteShortage()
	if p.shortage.latest == 0 || now-p.shortage.latest > 10*RecheckEvery {
		p.shortage = shortage{began: now}
	}
	p.shortage.latest = now
	if now-p.shortage.began >= b.MaxWait || p.Broken || p.env.Dismissing.Load() {
		return refused
	}
	return notYet
}

// seekInTime is seek for what a verdict may wait behind. That is due soon after an election. A command
// that has no room has not been read, and nor have those behind it, so the election of any group counts.
func (p *Pipeline) seekInTime(n int, limit Ceiling) roomAnswer {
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

func (p *Pipeline) recheckSoon() { p.wantsRecheck = true }

// isSmall reports whether the command that is being executed may take n more bytes without asking.
func (p *Pipeline) isSmall(n int) bool {
	held := p.Account.Held - p.exemption.bytes
	if held > 0 { // a command that is alone has all the room, so it is never refused
		held += int64(p.Account.Watches)
	}
	return held+p.Account.claimed+int64(n) <= SmallRoom
}

// tryClaim sets n bytes aside for the command that is being executed, if it need
// not wait for them. They are the command's until its call is admitted.
func (p *Pipeline) tryClaim(n int, limit Ceiling) bool {
	ok := p.isSmall(n) || p.Account.Fits(n, limit)
	if ok {
		p.Account.claimed += int64(n)
	}
	return ok
}

// Claim is tryClaim that waits. A small command is never refused: it
// has its room at the latest when the replies before it have been sent.
func (p *Pipeline) Claim(n int, limit Ceiling) error {
	if p.tryClaim(n, limit) {
		return nil
	}
	got, large := notYet, p.Account.claimed+int64(n) > SmallRoom
	p.driver.Await(func() bool {
		p.exemptWaiting()
		got = granted
		if !p.isSmall(n) {
			got = p.seekInTime(n, limit)
		}
		return got == granted || got == refused && large || !large && p.lostSmallRoom(n)
	})
	if got != granted {
		return ErrNoRoomToRun
	}
	p.Account.claimed += int64(n)
	return nil
}

// AwaitRoom makes the reader wait for n bytes of room, which it must add to the account at once.
func (p *Pipeline) AwaitRoom(n int, limit Ceiling) error {
	got := p.seekInTime(n, limit)
	if got == notYet {
		p.driver.Await(func() bool {
			got = p.seekInTime(n, limit)
			return got != notYet || p.env.Stopping.Load() // the command has not begun
		})
	}
	if got != granted {
		return ErrNoRoomToRun
	}
	return nil
}

// claimAnswer returns the room that a command gets for its answer, if it would like to have want.
// With too little, a read runs again and a transaction fetches its response.
func (p *Pipeline) claimAnswer(want int) int {
	if want <= smallAnswer || !p.takesOnlySmall() && p.tryClaim(want, ForCommands) {
		return want
	}
	return smallAnswer
}

// HasRoom reports whether the reader may go on to the next command.
func (p *Pipeline) HasRoom() bool {
	p.overfull = !p.Account.HasRoom()
	if p.overfull && !p.hasRoomBesideWaiting() {
		return false
	}
	p.exemptWaiting()
	return p.isSmall(CallCost) || p.seek(CallCost, ForAnswers) == granted || p.lostSmallRoom(CallCost)
}

// ReplyIfRoom is reply for one that may be large though its command is small.
func (p *Pipeline) ReplyIfRoom(encode func(dst []byte) []byte) error {
	reply := encode(nil)
	if size := cap(reply); !p.tryClaim(size, ForAnswers) {
		reply = nil // which must not be held during the wait
		if err := p.Claim(size, ForAnswers); err != nil {
			return err
		}
		reply = encode(nil)
	}
	p.Reply(func(dst []byte) []byte { return append(dst, reply...) })
	return nil
}

// ClaimReply returns the room that a write gets for its response. A larger one is fetched.
func (p *Pipeline) ClaimReply(fixed, values int) int {
	return p.claimAnswer(min(fixed+values*int(p.guess), command.MaxResponse))
}
