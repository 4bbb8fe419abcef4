package machine

import (
	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/quota"
)

// Work is heavy if a short command causes it, as with a COPY. No queue and no link holds that back, so the
// leaders of one node have together about as much of it under way as one may. Other writes are not counted.

// A turn is what the node's pool has said to one new entry.
type turn struct {
	admitted, refused bool
	over              bool // the entry takes no more writes
}

// Share has f keep to the pool of its node, until Leave.
func (f *Forecast) Share(p *quota.Pool) { f.share.Pool, f.share.Limit = p, maxLoad }

// Leave must be called when the term's leadership ends.
func (f *Forecast) Leave() {
	f.share.Leave()
	f.share.Pool = nil
}

// shared returns the heavy work that counts in the pool. Each group may have a little without asking.
func (f *Forecast) shared() int64 { return max(f.heavy-eval.WorkOfBytes(largeEntry), 0) }

// hold has f hold so much of the pool, unless its entry is refused, and reports whether the pool has room for more.
func (f *Forecast) hold(work int64) (more bool) {
	f.turn.admitted = f.turn.admitted || !f.turn.refused && f.share.Admit(work)
	f.turn.refused = !f.turn.admitted
	return f.turn.admitted && f.share.Hold(work)
}

// takePool takes all of it while a write of megabytes is evaluated, so that a node evaluates one such at a time, and none in vain.
func (f *Forecast) takePool() bool {
	if !f.inLog {
		f.hold(maxLoad + 1)
	}
	return f.inLog || f.turn.admitted
}

// chargeNode takes the heavy part of the work that has just been charged, if that is above 0.
func (f *Forecast) chargeNode(work int64) {
	if work <= 0 {
		return
	}
	f.loads[len(f.loads)-1].heavy += work
	f.heavy += work
	if !f.inLog && f.shared() > 0 {
		f.turn.over = !f.hold(f.shared())
	}
}

// full reports whether the current entry, and any sequence in it, must end.
func (f *Forecast) full() bool { return f.load > maxLoad || f.turn.over }
