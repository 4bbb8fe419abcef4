package eval

import (
	"bytes"
	"strconv"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the compact form of the hot writes. Its effects point into the write, and copy nothing.

// txn evaluates a Txn: all of its steps, or none.
func (t *Tx) txn(w command.Write) value.Value {
	holds, mistyped, failure := t.check(w)
	if failure != 0 {
		return value.Of(failure)
	}
	if !holds {
		return lost(w)
	}
	var sum int64
	before, steps, isSum := len(t.effects), 0, false
	for step := range w.Steps() {
		steps++
		if step.Op.IsCondition() {
			continue
		}
		// An earlier step may have made the key a pool, or have deleted the pool that it was.
		if (mistyped || len(t.heldChanges) > 0) && needsString(step.Op) && t.get(step.Key).Type != effect.String {
			if t.setOverCollection(step) {
				sum, isSum = sum+1, false
				continue
			}
			t.undo(before)
			return value.Of(value.WrongType)
		}
		n, failure := t.perform(step)
		if t.stopped() {
			return errTooMuchWork
		}
		if failure != 0 {
			t.undo(before)
			return value.Of(failure)
		}
		if n == 0 && (step.Op == command.Reserve || step.Op == command.Claim) {
			t.undo(before)
			return lost(w)
		}
		sum, isSum = sum+n, step.Op == command.Add || step.Op == command.Append
	}
	switch {
	case w.Reply() == command.ReplyOK:
		return value.Of(value.OK)
	case w.Reply() == command.ReplyFlag:
		return value.Int(1)
	case isSum && steps == 1 && t.rules.MarksSums:
		return value.Sum(sum)
	}
	return value.Int(sum)
}

// lost returns the reply of a Txn whose conditions do not hold.
func lost(w command.Write) value.Value {
	if w.Reply() == command.ReplyOK {
		return value.Of(value.Nil)
	}
	return value.Int(0)
}

// check tests w's conditions, and looks for any step that must fail, or whose key has the wrong type so far.
// As in Redis, an impossible deadline is an error whatever the conditions say.
func (t *Tx) check(w command.Write) (holds, mistyped bool, failure value.Kind) {
	holds = true
	for step := range w.Steps() {
		t.charge(keyWork)
		if !step.Op.Known() {
			panic(unknown("operation", uint8(step.Op)))
		}
		if _, ok := t.Deadline(step.N); !ok && (step.Op == command.Set || step.Op == command.Expire) {
			return false, false, value.Overflow
		}
		switch {
		case !holds:
		case step.Op.IsCondition():
			holds, failure = t.test(step)
		case needsString(step.Op) && t.get(step.Key).Type != effect.String:
			mistyped = true
			if t.rules.Level.Old() {
				failure = value.WrongType
			}
		}
		if failure != 0 {
			return false, false, failure
		}
	}
	return holds, mistyped, 0
}

func needsString(op command.Op) bool {
	return op == command.Set || op == command.Add || op == command.Append
}

// test evaluates a condition.
func (t *Tx) test(step command.Step) (holds bool, failure value.Kind) {
	k := t.get(step.Key)
	switch {
	case step.Op == command.IfAbsent:
		return !k.Present(), 0
	case step.Op == command.IfPresent:
		return k.Present(), 0
	case step.Op == command.IfVersion && step.N < 0:
		return !k.Present() && t.lastCreation(step.Key) < uint64(-step.N), 0
	case step.Op == command.IfVersion:
		return k.Version == uint64(step.N), 0
	case k.Type != effect.String:
		return false, value.WrongType
	}
	if step.Op == command.IfAtLeast || step.Op == command.IfAtMost {
		n, err := syntax.ParseInt(numberIn(k))
		if err != nil {
			return false, value.NotInteger
		}
		return n == step.N || (n > step.N) == (step.Op == command.IfAtLeast), 0
	}
	equal := k.Present() && bytes.Equal(k.Value, step.Value)
	return equal == (step.Op == command.IfEqual), 0
}

// perform adds a step's effect, and returns what it yields.
func (t *Tx) perform(step command.Step) (int64, value.Kind) {
	e := effect.Effect{Kind: effect.Delete, Key: step.Key}
	switch {
	case step.Op == command.Reserve:
		return t.reserve(step)
	case step.Op == command.Claim || step.Op == command.Unreserve:
		return t.endHold(step)
	case step.Op == command.Set:
		t.add(t.effectOfSet(step))
		return 1, 0
	case step.Op == command.Add:
		return t.increment(step)
	case step.Op == command.Append:
		return t.append(step)
	case step.Op == command.Persist && t.get(step.Key).Deadline == 0:
		return 0, 0
	case step.Op == command.Persist:
		e.Kind = effect.SetDeadline
	case step.Op == command.Expire && step.N > 0:
		e.Kind, e.Deadline = effect.SetDeadline, t.rules.Stopwatch+step.N
	}
	if t.change(e) {
		return 1, 0
	}
	return 0, 0
}

// setOverCollection performs step if it is a Set, and its key a collection. As in Redis, that is replaced. A pool is not.
func (t *Tx) setOverCollection(step command.Step) bool {
	if step.Op != command.Set || !t.get(step.Key).Type.IsCollection() {
		return false
	}
	put := t.effectOfSet(step)
	t.Delete(step.Key)
	t.add(put)
	return true
}

func (t *Tx) effectOfSet(step command.Step) effect.Effect {
	e := effect.Effect{Kind: effect.Put, Key: step.Key, Value: step.Value}
	if step.N > 0 {
		e.Deadline = t.rules.Stopwatch + step.N
	} else if step.N == command.KeepTTL {
		e.Deadline = t.get(step.Key).Deadline
	}
	return e
}

const maxDigits = len("-9223372036854775808")

func (t *Tx) increment(step command.Step) (int64, value.Kind) {
	k := t.get(step.Key)
	var n int64
	if k.Present() {
		var err error
		n, err = syntax.ParseInt(k.Value)
		if err != nil {
			return 0, value.NotInteger
		}
	}
	sum := n + step.N
	if (sum > n) != (step.N > 0) {
		return 0, value.Overflow
	}
	var digits [maxDigits]byte
	t.add(effect.Effect{Kind: effect.Put, Key: step.Key, Value: t.copy(strconv.AppendInt(digits[:0], sum, 10)), Deadline: k.Deadline})
	return sum, 0
}

func (t *Tx) append(step command.Step) (int64, value.Kind) {
	k := t.get(step.Key)
	size := len(k.Value) + len(step.Value)
	if size > command.MaxValue {
		return 0, value.TooLarge
	}
	e := effect.Effect{Kind: effect.Append, Key: step.Key, Value: step.Value}
	if !k.Present() {
		e.Kind = effect.Put
	}
	t.add(e)
	return int64(size), 0
}
