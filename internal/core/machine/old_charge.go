package machine

import (
	"math"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file serves only level 11, at which the replicas of b01ab46a charge different amounts for a range; see [eval.Overcharge].
// An entry whose result depends on that is ambiguous. A leader of this release logs none, and a replica makes the best of one that it meets.

// oldRoom says how much room the current entry has left for sequences, if its overcharge counts.
//
// Unless a snapshot has given it rows, a state has the leaves of every replica that has never restarted, and does just what those did.
// Otherwise it can only guess at the leaves of the leader that answered the clients. The log shows how far it foresaw a sequence to go: up to the last
// decided part. The next read did not fit its forecast, which bounds the room that it really had there. So a sequence goes
// as far as that room allows, or as it would in b01ab46a if that is further. A part then rather runs twice than not at all.
type oldRoom struct {
	taken     eval.Overcharge
	ambiguous bool // the entry is
	margin    int  // by which the leader's forecast may have overrated the entry's reads so far

	foreseen int // so many parts of the current sequence
	leaders  int // beyond those, the least that the leader can have been overcharged
}

// readMargin is by how much a forecast may overrate one read.
const readMargin = command.ItemOverhead + value.Overhead

func (r *oldRoom) beginSequence(w command.Write, s *kv.State) {
	r.foreseen, r.leaders = 0, math.MaxInt
	if !overcharges(s.Rules().Level) || !s.RowsLoaded() {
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
	r.ambiguous = r.ambiguous || needs > left-r.taken.Most
	r.margin += readMargin
	if i == r.foreseen && i > 0 {
		r.leaders = left - needs - r.margin
	}
	return i < r.foreseen || needs <= left-min(r.taken.Here, r.leaders)
}

// doFitting is do for a decided write behind an ambiguous entry. Its leader may have had a key that this state lacks, and all
// replicas of b01ab46a may have stopped at it. An effect on such a key only takes its version, so that the group has a way back.
func (m *Machine) doFitting(effects effect.List, at *outcome.Position) {
	for i, e := range effects {
		if !e.Kind.NeedsKey() || m.KV.Get(e.Key).Present() {
			m.do(effects[i:i+1], at)
		} else if e.Kind.TakesVersion() {
			m.do(effect.List{{Kind: effect.TakeToken}}, at)
		}
	}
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
