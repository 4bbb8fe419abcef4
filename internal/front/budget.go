package front

import (
	"sync/atomic"
	"time"
)

const (
	ConnBudget   = 64 << 20
	serverBudget = 512 << 20
	leastBudget  = 16 << 20 // in its place on the smallest nodes; a few of the largest commands fit

	// CallCost is charged for a call itself, which bounds their number too.
	CallCost = 512
	// verdictRoom is what a reply's buffer has for each request's verdict, besides its response.
	verdictRoom = CallCost / 4
	// tableCost is what a call leaves in its connection's tables and lists, which do not shrink by themselves.
	tableCost = 128
	// MinGuess and maxGuess bound the room that a read reserves for each value.
	MinGuess = 1 << 10
	MaxGuess = 64 << 10
)

// A Budget bounds the bytes held for clients: commands that have no reply yet,
// room reserved for the replies, and replies not yet sent. A connection that
// is over it is not read.
//
// Once the total is spent, each connection may still fill an equal share of
// it, and always has room for one command. So those that hog it, perhaps by
// never reading, stop only themselves. For the hard limit, see room.go.
type Budget struct {
	PerConn, Total int64
	StallAfter     time.Duration
	MaxWait        time.Duration
	Held           atomic.Int64
	All            atomic.Int64 // that, and every buffer of the connections
	Overcommitted  atomic.Int64 // to reads, beyond that
	Conns          atomic.Int64
	Short          atomic.Bool // a connection has lately been denied room
}

// Bytes returns the size of a ceiling.
func (b *Budget) Bytes(limit Ceiling) int64 {
	quarters := b.Total * int64(limit) / 4
	if limit <= ForKeeping {
		return quarters
	}
	return min(quarters, b.Total+int64(limit-ForInput+1)*MaxStep)
}

// Within reports whether all connections together are below limit.
func (b *Budget) Within(limit Ceiling) bool { return b.All.Load() <= b.Bytes(limit) }

// An Account is one connection's part of a budget. It is posted once a batch,
// so that connections rarely touch the shared counter.
type Account struct {
	budget   *Budget
	reserved bool  // it may use the room below forCredit
	Held     int64 // calls and unsent replies, which is nothing when no reply is owed
	Watches  int   // what small watches take of smallRoom
	Aside    int64 // the transaction and the upcoming calls; they count for the server's budget only

	// These count for the hard limit only.
	Input     int64 // the reader's buffers
	Lookahead int64
	claimed   int64 // for the command that is being executed
	spare     int64 // unused parts of the output, the transaction and the tables

	posted, postedAll int64
}

// All returns the bytes that count for the hard limit.
func (a *Account) All() int64 {
	return a.Held + a.Aside + a.Input + a.Lookahead + a.claimed + a.spare
}

// Bytes returns how much all connections may hold after this one has grown.
func (a *Account) Bytes(limit Ceiling) int64 {
	if !a.reserved || limit <= ForKeeping {
		return a.budget.Bytes(limit)
	}
	others := a.budget.Bytes(ForAnswers)
	return others + (a.budget.Bytes(forCredit)-others)*int64(limit-ForKeeping)/int64(ForAnswers-ForKeeping)
}

// Fits reports whether n more bytes stay below limit. If they are many, it posts
// them, so that no other connection is promised the same room.
func (a *Account) Fits(n int, limit Ceiling) bool {
	b, unposted := a.budget, a.All()+int64(n)-a.postedAll
	for {
		switch all := b.All.Load(); {
		case all+unposted > a.Bytes(limit):
			return false
		case unposted <= SmallRoom:
			return true
		case b.All.CompareAndSwap(all, all+unposted):
			a.postedAll += unposted
			return true
		}
	}
}

func (a *Account) add(n int) { a.Held += int64(n) }

// overspends posts the account, and reports whether all connections together hold more than the total.
func (a *Account) overspends() bool {
	a.post()
	return a.budget.Held.Load() > a.budget.Total
}

// post brings the budget up to date.
func (a *Account) post() {
	if held := a.Held + a.Aside; held != a.posted {
		a.budget.Held.Add(held - a.posted)
		a.posted = held
	}
	if all := a.All(); all != a.postedAll {
		a.budget.All.Add(all - a.postedAll)
		a.postedAll = all
	}
}

// HasRoom reports whether the connection is below its own limit.
func (a *Account) HasRoom() bool { return a.allows(a.Held) }

// allows reports whether n of the bytes that are held are below the connection's limit.
func (a *Account) allows(n int64) bool {
	b := a.budget
	return n < b.PerConn && (n*b.Conns.Load() < b.Total || b.Held.Load()+a.Held+a.Aside-a.posted < b.Total)
}

// A guess is how much room a connection's reads reserve for each value. It
// rises at once with the values that the connection meets, and falls slowly.
type guess int

func (g *guess) learn(size int) {
	*g = min(max(guess(2*size), *g-*g/64, MinGuess), MaxGuess)
}

const (
	// stallAfter is how long a client must neither send nor take a byte, while the node waits for it, to have stalled.
	stallAfter = 5 * time.Second
	// maxRoomWait is how long a command waits for room: until those that had stalled when it came have been closed.
	maxRoomWait = stallAfter * 3 / 2
)

// NoteShortage records that a connection has been denied room.
func (b *Budget) NoteShortage() {
	if !b.Short.Load() {
		b.Short.Store(true)
	}
}
