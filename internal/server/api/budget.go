package api

import (
	"sync/atomic"
	"time"
)

const (
	connBudget   = 64 << 20
	serverBudget = 512 << 20
	leastBudget  = 16 << 20 // in its place on the smallest nodes; a few of the largest commands fit

	// callCost is charged for a call itself, which bounds their number too.
	callCost = 512
	// verdictRoom is what a reply's buffer has for each request's verdict, besides its response.
	verdictRoom = callCost / 4
	// tableCost is what a call leaves in its connection's tables and lists, which do not shrink by themselves.
	tableCost = 128
	// minGuess and maxGuess bound the room that a read reserves for each value.
	minGuess = 1 << 10
	maxGuess = 64 << 10
)

// A budget bounds the bytes held for clients: commands that have no reply yet,
// room reserved for the replies, and replies not yet sent. A connection that
// is over it is not read.
//
// Once the total is spent, each connection may still fill an equal share of
// it, and always has room for one command. So those that hog it, perhaps by
// never reading, stop only themselves. For the hard limit, see room.go.
type budget struct {
	perConn, total int64
	stallAfter     time.Duration
	maxWait        time.Duration
	held           atomic.Int64
	all            atomic.Int64 // that, and every buffer of the connections
	overcommitted  atomic.Int64 // to reads, beyond that
	conns          atomic.Int64
	short          atomic.Bool // a connection has lately been denied room
}

func (b *budget) bytes(limit ceiling) int64 {
	quarters := b.total * int64(limit) / 4
	if limit <= forKeeping {
		return quarters
	}
	return min(quarters, b.total+int64(limit-forInput+1)*maxStep)
}

func (b *budget) within(limit ceiling) bool { return b.all.Load() <= b.bytes(limit) }

// Backlog returns the bytes that are held for commands and their replies.
func (s *Server) Backlog() int64 { return s.budget.held.Load() }

// An account is one connection's part of a budget. It is posted once a batch,
// so that connections rarely touch the shared counter.
type account struct {
	budget   *budget
	reserved bool  // it may use the room below forCredit
	held     int64 // calls and unsent replies, which is nothing when no reply is owed
	aside    int64 // the transaction and the upcoming calls; they count for the server's budget only

	// These count for the hard limit only.
	input     int64 // the reader's buffers
	lookahead int64
	claimed   int64 // for the command that is being executed
	spare     int64 // unused parts of the output, the transaction and the tables

	posted, postedAll int64
}

func (a *account) all() int64 {
	return a.held + a.aside + a.input + a.lookahead + a.claimed + a.spare
}

// bytes returns how much all connections may hold after this one has grown.
func (a *account) bytes(limit ceiling) int64 {
	if !a.reserved || limit <= forKeeping {
		return a.budget.bytes(limit)
	}
	others := a.budget.bytes(forAnswers)
	return others + (a.budget.bytes(forCredit)-others)*int64(limit-forKeeping)/int64(forAnswers-forKeeping)
}

// fits reports whether n more bytes stay below limit. If they are many, it posts
// them, so that no other connection is promised the same room.
func (a *account) fits(n int, limit ceiling) bool {
	b, unposted := a.budget, a.all()+int64(n)-a.postedAll
	for {
		switch all := b.all.Load(); {
		case all+unposted > a.bytes(limit):
			return false
		case unposted <= smallRoom:
			return true
		case b.all.CompareAndSwap(all, all+unposted):
			a.postedAll += unposted
			return true
		}
	}
}

func (a *account) add(n int) { a.held += int64(n) }

// overspends posts the account, and reports whether all connections together hold more than the total.
func (a *account) overspends() bool {
	a.post()
	return a.budget.held.Load() > a.budget.total
}

func (a *account) post() {
	if held := a.held + a.aside; held != a.posted {
		a.budget.held.Add(held - a.posted)
		a.posted = held
	}
	if all := a.all(); all != a.postedAll {
		a.budget.all.Add(all - a.postedAll)
		a.postedAll = all
	}
}

func (a *account) hasRoom() bool { return a.allows(a.held) }

// allows reports whether n of the bytes that are held are below the connection's limit.
func (a *account) allows(n int64) bool {
	b := a.budget
	return n < b.perConn && (n*b.conns.Load() < b.total || b.held.Load()+a.held+a.aside-a.posted < b.total)
}

// A guess is how much room a connection's reads reserve for each value. It
// rises at once with the values that the connection meets, and falls slowly.
type guess int

func (g *guess) learn(size int) {
	*g = min(max(guess(2*size), *g-*g/64, minGuess), maxGuess)
}
