package machine

import (
	"time"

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

// A timed entry will show how far the group has come, once it is applied. Its index is 0 if there is none.
type timed struct {
	index    uint64
	proposed time.Duration
}

// Share has f keep to the pool of its node, until Leave.
func (f *Forecast) Share(p *quota.Pool) { f.share.Pool, f.share.Limit = p, maxLoad }

// SetTime gives f its node's running time, and how long another group's heavy work may take before this one may overtake it.
func (f *Forecast) SetTime(now, patience time.Duration) {
	f.share.Now, f.share.Patience = now, patience
}

// Proposed is told of each entry that enters the log, also of those without writes.
func (f *Forecast) Proposed(index uint64) {
	if f.timed.index == 0 {
		f.timed = timed{index, f.share.Now}
	}
}

// WaitsForPool reports whether writes wait for other groups. The leader must then propose empty entries, to show that its own commits.
func (f *Forecast) WaitsForPool() bool { return f.share.Waits() }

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
