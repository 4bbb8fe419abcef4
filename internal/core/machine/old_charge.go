package machine

import (
	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file serves only level 11, at which the replicas of b01ab46a charge different amounts for a range; see [eval.Overcharge].
// An entry whose result depends on that is ambiguous. A leader of this release logs none, and a replica makes the best of one that it meets.

// oldRoom says how much room the current entry has left for sequences, if its overcharge counts.
//
// The leaves of this state are those of the leader that answered the clients, unless either has loaded a snapshot. So they decide, as they
// did in b01ab46a. But the log shows how far that leader foresaw a sequence to go: up to its last decided part, and at most one read further.
// If the leaves would end it before that part, they are not the leader's, and it goes so far regardless. A part may then run twice, but none is lost.
type oldRoom struct {
	taken     eval.Overcharge
	ambiguous bool // the entry is

	foreseen  int  // of the current sequence, the parts up to the last that is decided
	overruled bool // the leaves would have ended it among those, and no read has followed them yet
}

func (r *oldRoom) beginSequence(w command.Write, level cluster.Level) {
	r.foreseen, r.overruled = 0, false
	if !overcharges(level) {
		return
	}
	for i, p := range w.Parts() {
		if p.Write != nil && p.Write.Kind() == command.Decided {
			r.foreseen = i + 1
		}
	}
}

// fits reports whether the i-th part of the current sequence is performed. It needs so much of the room that the meter has left.
func (r *oldRoom) fits(i, needs, left int) bool {
	fits := needs <= left-r.taken.Here
	r.ambiguous = r.ambiguous || needs > left-r.taken.Most
	if i < r.foreseen {
		r.overruled = r.overruled || !fits
		return true
	}
	fits, r.overruled = fits || r.overruled, false
	return fits
}

// overcharges reports whether some replica may overcharge an entry of that level. Below 11 there are no ranges.
func overcharges(level cluster.Level) bool {
	return cluster.CollectionLevel <= level && level < cluster.MemberChargeLevel
}

func (f *Forecast) overcharged() bool { return overcharges(f.overlay.Rules().Level) }

// mustAwaitOverlay reports whether w has to wait until the overlay follows the log again. An estimate cannot tell whether it is ambiguous.
func (f *Forecast) mustAwaitOverlay(w command.Write) bool {
	kind := w.Kind()
	mayRange := kind == command.General || kind == command.Multi || kind == command.Sequence
	return mayRange && f.onlyEstimates()
}

// onlyEstimates is false for an overlay that has no write yet, even if it does not follow: it is still the state itself.
func (f *Forecast) onlyEstimates() bool {
	return f.overcharged() && f.hasWrites && !f.overlay.Follows()
}

var errAmbiguous = value.ErrorOf("ERR nothing was changed: this write reads a part of a collection, and then draws random numbers or nears a limit, which is unsafe until 'verdict upgrade finalize'")

// appendRefusal appends a write that stands for the ambiguous w. It is right on any state.
func (f *Forecast) appendRefusal(dst []byte, w command.Write) (_ []byte, body int) {
	return command.AppendDecided(dst, w.Hash(), command.Premise{}, nil, errAmbiguous), len(errAmbiguous.Body)
}
