package origin

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// proposals numbers an origin's proposals in order, and keeps each until it and all before it are decided.
//
// Invariant: queue[i] has serial first+i, and queue[0] is undecided.
type proposals struct {
	queue []proposal
	first uint64
	next  uint64 // the first serial that is yet to be sent
}

type proposal struct {
	req     *request.Request // nil once decided
	arrived time.Duration    // when it was taken
	term    uint64           // the fence, once there is an attempt to ask about
	index   uint64
	left    time.Duration // when it was last forwarded
	first   time.Duration // when it was first forwarded in term, by the clock of leases, or 0
	room    int32         // for its response, or its transcript
	load    int32         // counted in inFlight
	cost    int32         // counted in the credit
	sent    bool          // forwarded, and not only asked about

	resend    bool // its cost is in credit.resends
	listed    bool // it is in shareable
	cancelled bool // its cancellation goes in its place
	minted    bool // its ID is this node's own
	everSent  bool // in any term, and along any route

	// performed is where a sequence is known to have performed this write. Only its result is missing.
	performed *outcome.Position

	copies *copies // nil unless a resend has come
}

// once reports whether p may not be tried again in a later term.
func (p *proposal) once() bool { return p.req.FailFast || p.req.Kind == request.Fate }

// end returns the serial that a new proposal gets.
func (ps *proposals) end() uint64 { return ps.first + uint64(len(ps.queue)) }

// at returns the undecided proposal with the given serial, or nil.
func (ps *proposals) at(serial uint64) *proposal {
	if i := serial - ps.first; i < uint64(len(ps.queue)) && ps.queue[i].req != nil {
		return &ps.queue[i]
	}
	return nil
}

// lookAhead is by how many proposals a loop over them prefetches.
const lookAhead = 8

// expect prefetches the request of a proposal, if there is one.
func (ps *proposals) expect(serial uint64) {
	if p := ps.at(serial); p != nil {
		prefetch.Object(p.req)
	}
}

// dropDecided removes the decided proposals at the front, and reports whether there were any.
func (ps *proposals) dropDecided() bool {
	n := 0
	for n < len(ps.queue) && ps.queue[n].req == nil {
		n++
	}
	if rest := len(ps.queue) - n; rest <= n && cap(ps.queue) <= 4096 {
		copy(ps.queue, ps.queue[n:]) // keep a small array in use
		clear(ps.queue[rest:])
		ps.queue = ps.queue[:rest]
	} else {
		ps.queue = ps.queue[n:]
	}
	ps.first += uint64(n)
	ps.next = max(ps.next, ps.first)
	return n > 0
}
