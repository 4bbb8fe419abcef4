package eval

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/room"
)

// Priority returns w's priority, judged by the keys that are as they were at version. For one write and any
// version but [kv.AsTheyAre] it must never rise, so [kv.Ordinary] is always safe.
func (e *Evaluator) Priority(view kv.View, w command.Write, version uint64) kv.Priority {
	return e.PriorityWithinLimit(view, w, version, nil)
}

// PriorityWithinLimit is Priority, but if it has to run w, it does so as [Evaluator.RunWithinLimit] does.
func (e *Evaluator) PriorityWithinLimit(view kv.View, w command.Write, version uint64, mayGoOn func() bool) kv.Priority {
	p, kind := e.priorityByForm(view, w, version), w.Kind()
	if version == kv.AtBest {
		if kind == command.General || kind == command.Multi || kind == command.Watch {
			return kv.Releases
		}
		return kv.Ordinary
	}
	mayRelease := kind == command.General || kind == command.Multi || kind == command.Txn && p == kv.Releases
	if version == kv.AsTheyAre && (mayRelease || kind == command.Watch) {
		return e.priorityByEffects(view, w, p, mayGoOn)
	}
	return p
}

// priorityByEffects runs w, whose form has the given priority. That finds the releases which are made by a script, or by a
// transaction that also reads, and the watches that those and confirms begin with. Releases have no
// limit but the keys that there are, so one must leave fewer.
func (e *Evaluator) priorityByEffects(view kv.View, w command.Write, byForm kv.Priority, mayGoOn func() bool) kv.Priority {
	effects, reply := e.run(view, w, mayGoOn)
	watchesAbsent := func(x effect.Effect) bool { return x.Kind == effect.WatchAbsent }
	small := len(effects) > 0 && len(reply.Body) <= command.SmallResponse && !e.tx.grows()
	switch {
	case (!e.tx.grows() || byForm == kv.Releases) && e.paysFor(len(reply.Body), effects):
		return kv.Releases
	case small && w.Kind() == command.Watch && !slices.ContainsFunc(effects, watchesAbsent):
		return kv.Confirms
	}
	return min(byForm, kv.Confirms)
}

// paysFor reports whether the effects of the last run remove a key, and about as many bytes as its reply takes.
func (e *Evaluator) paysFor(reply int, effects []effect.Effect) bool {
	counted, allowance := map[string]bool{}, command.SmallResponse
	if e.tx.view.Rules().Short.Has(room.Reserve | room.Brief) { // that much for each small key would be several times their size
		allowance = 16
	}
	for _, x := range effects {
		if x.Kind != effect.Delete || e.tx.get(x.Key).Present() || counted[string(x.Key)] {
			continue
		}
		if reply -= len(x.Key) + len(e.tx.view.Get(x.Key).Value); reply <= allowance {
			return true
		}
		counted[string(x.Key)] = true
	}
	return false
}

func (e *Evaluator) priorityByForm(view kv.View, w command.Write, version uint64) kv.Priority {
	t := &e.tx
	t.begin(view, 0)
	switch w.Kind() {
	case command.Txn, command.General:
		return t.priorityOfWrite(w, version, false)
	case command.Multi:
		return t.priorityOfMulti(w, version)
	case command.Void:
		return kv.Confirms
	case command.Change, command.Seal: // operators get room by these
		return kv.Releases
	}
	return kv.Ordinary
}

// A judge is Priority for a command in the general form, whose words are those of a [function].
type judge func(t *Tx, args [][]byte, version uint64) kv.Priority

func (t *Tx) priorityOfWrite(w command.Write, version uint64, tested bool) kv.Priority {
	if w.Kind() == command.Txn {
		return t.priorityOfTxn(w, version, tested)
	}
	f := &functions[w.Call().Number()]
	if f.priority == nil {
		return kv.Ordinary
	}
	return f.priority(t, w.Call().AppendWords([][]byte{f.name}), version)
}

// stayed reports whether key, which is now k, has been present ever since version.
func (t *Tx) stayed(key []byte, k kv.Key, version uint64) bool {
	return k.Present() && (k.Version <= version || t.lastCreation(key) <= version)
}

func deletes(step command.Step) bool {
	return step.Op == command.Delete || step.Op == command.Expire && step.N <= 0
}

func endsHold(step command.Step) bool {
	return step.Op == command.Claim || step.Op == command.Unreserve
}

// priorityOfTxn is Priority for a Txn, which may have been tested by a transaction's watches.
func (t *Tx) priorityOfTxn(w command.Write, version uint64, tested bool) (most kv.Priority) {
	for step := range w.Steps() {
		k := t.get(step.Key)
		same := k.Present() && k.Version <= version
		switch {
		case step.Op.IsCondition():
			if holds, _ := t.test(step); !same || !holds {
				return kv.Ordinary
			}
			tested = true
		case deletes(step):
			if t.stayed(step.Key, k, version) {
				most = kv.Releases
			}
		case endsHold(step):
			p, _ := t.pool(step.Key)
			if hold := t.hold(p, step.Value); hold.Present() && hold.Version <= version {
				most = kv.Releases
			} else if step.Op == command.Claim { // which may make all of the Txn lose
				return kv.Ordinary
			}
		case step.Op == command.Reserve:
			return kv.Ordinary
		case !tested || !same || step.Op == command.Add || step.Op == command.Append || len(step.Value) > len(k.Value):
			return kv.Ordinary
		default:
			most = max(most, kv.Confirms)
		}
	}
	return most
}

// priorityOfMulti is that of the transaction's best write, if it has nothing but confirms and deletes.
func (t *Tx) priorityOfMulti(w command.Write, version uint64) (most kv.Priority) {
	guards, queue := w.Multi()
	tested := false
	for key, token := range guards.All() {
		written := t.get(key).Version
		if written == 0 || written > version || written >= token {
			return kv.Ordinary
		}
		tested = true
	}
	for q := range queue.All() {
		if q.Write == nil {
			return kv.Ordinary
		}
		own := t.priorityOfWrite(q.Write, version, tested)
		if own == kv.Ordinary && !onlyDeletes(q.Write) {
			return kv.Ordinary
		}
		most = max(most, own)
	}
	return most
}

func onlyDeletes(w command.Write) bool {
	if w.Kind() == command.General {
		return string(functions[w.Call().Number()].name) == "getdel"
	}
	for step := range w.Steps() {
		if !step.Op.IsCondition() && !deletes(step) && !endsHold(step) {
			return false
		}
	}
	return true
}
