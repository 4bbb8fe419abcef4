package api

import "github.com/tallyhoe/verdict/internal/model/command"

// A command of a few hundred bytes can have a reply of 64 MiB, and every connection
// has room for one command. So a large reply must also fit in the server's budget, or
// a few connections could exhaust the node. It is refused and does not wait, because
// the connections that hold the budget may never read.

// largeReply is the size above which a reply is large. That of a write, or of one key, never is.
const largeReply = command.MaxResponse

// charge adds size bytes of reply to k's cost. If they make a large reply for which
// the server has no room, it makes k's reply an error instead, and returns false.
func (c *conn) charge(k *call, size int) bool {
	c.account.add(size)
	if size > largeReply && c.account.overspends() {
		c.account.add(-size)
		c.account.post()
		k.form = noRoomForm
		return false
	}
	k.cost += size
	return true
}

func noRoomForm(dst []byte, _ *call) []byte { return appendFailure(dst, errNoRoom) }

// widen gives more room to a read whose answer did not fit. The answer's size is not
// known, so the room doubles each time, and a large read holds at most twice its need.
func (c *conn) widen(k *call) {
	query := k.request().Query
	limit := min(max(2*query.Limit(), largeReply), command.MaxReply)
	query.SetLimit(limit)
	if limit == largeReply {
		return // charged once it is known, since most need far less
	}
	c.charge(k, -k.extra)
	k.extra = limit
	if !c.charge(k, limit) {
		k.values, k.extra = 0, 0 // it runs once more to keep its slot's order, and is not cramped again
		query.SetLimit(0)
	}
}
