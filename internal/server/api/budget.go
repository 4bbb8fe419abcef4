package api

import "sync/atomic"

const (
	connBudget   = 64 << 20
	serverBudget = 512 << 20

	// callCost is charged for a call itself, which bounds their number too.
	callCost = 512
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
// never reading, stop only themselves.
type budget struct {
	perConn, total int64
	held           atomic.Int64
	conns          atomic.Int64
}

// An account is one connection's part of a budget. It is posted once a batch,
// so that connections rarely touch the shared counter.
type account struct {
	budget *budget
	held   int64
	posted int64
}

func (a *account) add(n int) { a.held += int64(n) }

// overspends posts the account, and reports whether all connections together hold more than the total.
func (a *account) overspends() bool {
	a.post()
	return a.budget.held.Load() > a.budget.total
}

func (a *account) post() {
	if a.held != a.posted {
		a.budget.held.Add(a.held - a.posted)
		a.posted = a.held
	}
}

func (a *account) hasRoom() bool { return a.allows(a.held) }

// allows reports whether n of the bytes that are held are below the connection's limit.
func (a *account) allows(n int64) bool {
	b := a.budget
	return n < b.perConn && (n*b.conns.Load() < b.total || b.held.Load()+a.held-a.posted < b.total)
}

// A guess is how much room a connection's reads reserve for each value. It
// rises at once with the values that the connection meets, and falls slowly.
type guess int

func (g *guess) learn(size int) {
	*g = min(max(guess(2*size), *g-*g/64, minGuess), maxGuess)
}
