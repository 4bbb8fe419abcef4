package eval

import (
	"github.com/tallyhoe/verdict/internal/core/lua"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file serves only entries of level 11. Their release, b01ab46a, charged a range for each row that it fetched, and fetched up to the
// end of a leaf of the state's tree. So a range that ended early cost each replica another amount. The meter counts only the members
// that were yielded, which is the least that any replica was charged, and keeps the rest apart.

// An Overcharge is what b01ab46a charges beyond the meter.
type Overcharge struct {
	Here int // by the leaves of this state
	Most int // at any replica
}

// Add adds b to o.
func (o *Overcharge) Add(b Overcharge) { o.Here, o.Most = o.Here+b.Here, o.Most+b.Most }

// Times returns o in a unit that is n times smaller.
func (o Overcharge) Times(n int) Overcharge { return Overcharge{o.Here * n, o.Most * n} }

// oldCharges are those of one write or read.
type oldCharges struct {
	members Overcharge
	steps   Overcharge // for the members of scripts
	drew    bool       // a script has drawn numbers, from a seed that had such steps in it
}

// noteEarlyEnd is told of a range that leaves so many rows of its batch, and so many in all.
func (t *Tx) noteEarlyEnd(ofBatch, ofRange int) {
	if t.rules.Level < cluster.MemberChargeLevel {
		t.old.members.Add(Overcharge{ofBatch, min(ofRange, maxBatch-1)})
	}
}

// noteCall is told of a script's command, and the overcharge of members before it.
func (o *oldCharges) noteCall(before Overcharge) {
	o.steps.Add(Overcharge{o.members.Here - before.Here, o.members.Most - before.Most}.Times(memberSteps))
}

// oldSteps returns the steps of the write's scripts so far, as b01ab46a counts them here.
func (t *Tx) oldSteps() int { return min(t.scripts.Steps()+t.old.steps.Here, lua.MaxSteps) }

// OldEffort returns the overcharge of [Evaluator.ReadEffort].
func (e *Evaluator) OldEffort() Overcharge { return e.tx.old.members.Times(keyWork / effortWork) }

// OldSteps returns the overcharge of the steps of the last Run's scripts.
func (e *Evaluator) OldSteps() Overcharge { return e.tx.old.steps }

// Ambiguous reports whether the last write or read may have another result at a replica of b01ab46a.
func (e *Evaluator) Ambiguous() bool {
	t, most := &e.tx, e.tx.old.members.Most
	if most == 0 || t.stopped() {
		return false
	}
	mayPassSteps := !t.scripts.Stopped() && t.scripts.Steps()+t.old.steps.Most > lua.MaxSteps
	return t.old.drew || mayPassSteps || t.reads+most > maxRead || t.work+int64(most)*keyWork > MaxWork
}
