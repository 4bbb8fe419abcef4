package front

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

const (
	// A proxy's connections share an allowance, so that a lone one can begin a burst at once, and a crowd cannot fill the timeout.
	sharedAllowance               = 16 << 10
	leastAllowance, mostAllowance = 256, 4 << 10

	// scriptAllowance is the cost of about eight scripts. Each may take milliseconds.
	scriptAllowance = 32
)

// A Window lets a proxy's connection begin writes only as fast as they are answered. The rest stay unread, where no
// timeout runs. So a write waits at the proxy for about one span, however much its client sends. The zero value is ready for use.
type Window struct {
	Scripts bool // it is for those and for copies, whose cost says nothing of their time

	credit      flow.Credit
	outstanding int
	first       int           // the part of that which goes first
	fastest     time.Duration // round since the connection was idle, or 0
}

// Pace is what a Window needs to know of its proxy.
type Pace struct {
	Queue   time.Duration // for which writes are to wait, beyond the time that one takes
	Timeout time.Duration
	Conns   int
}

func (w *Window) grant(p Pace) flow.Grant {
	g := flow.Grant{Allowance: scriptAllowance, Span: max(min(p.Queue+w.fastest, p.Timeout/4), p.Queue/2)}
	if !w.Scripts {
		g.Allowance = min(max(sharedAllowance/max(p.Conns, 1), leastAllowance), mostAllowance)
	}
	return g
}

// Open reports whether another write may begin. One that goes first waits only for others that do.
func (w *Window) Open(now time.Duration, first bool, p Pace) bool {
	limit := w.credit.Limit(now, w.grant(p))
	return w.outstanding < limit || first && w.first < limit
}

// Enter counts a write that begins.
func (w *Window) Enter(cost int, first bool) {
	w.outstanding += cost
	if first {
		w.first += cost
	}
}

// Leave counts its reply, which was ready after took. Replies must be counted in their
// order. Otherwise later writes could keep passing a slow one, until that timed out. Those that go first are
// counted at once, since the replies before them may need their room.
func (w *Window) Leave(now, took time.Duration, cost int, first, served bool, p Pace) {
	w.outstanding -= cost
	if first {
		w.first -= cost
	}
	if !served {
		return
	}
	if w.fastest == 0 || took < w.fastest {
		w.fastest = max(took, 1)
	}
	w.credit.Served(now, took, cost, w.grant(p))
}

// Idle says that the connection has been answered in full. Its next writes may find disks or links that have become slower.
func (w *Window) Idle() { w.fastest = 0 }
