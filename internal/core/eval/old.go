package eval

import (
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file serves only the replay of old entries, which must do what they did then; see cluster.Level.Old.
// Before level 8, a transaction's limits were tested beforehand, against bounds, and large replies had a cap.

const oldLargeReplies = 64 << 20 // bytes in a group

func (e *Evaluator) oldMulti(queue command.Queue) value.Value {
	t := &e.tx
	size, results := t.replyBound(queue)
	switch {
	case size > command.MaxResponse:
		return value.Of(value.ReplyTooLarge)
	case t.rules.Full && (size-results > command.SmallResponse || t.mayGrow(queue)):
		return t.outOfMemory()
	case size > command.SmallResponse && t.view.LargeResponses()+size > oldLargeReplies:
		return value.Of(value.OldFull)
	}
	for q := range queue.All() {
		var result value.Head
		var items command.Items
		if q.Write != nil {
			result = t.txn(q.Write).Head
		} else if q.Query != nil {
			items = t.items(q.Query)
		}
		e.reply = syntax.AppendOldElement(e.reply, q, result, items)
	}
	return value.WithBody(value.OldArray, e.reply)
}

// replyBound returns a size that the reply to queue cannot exceed, and how much of it is for the results
// of writes. It takes each value that is read to be the present one plus all that is written to it before.
func (t *Tx) replyBound(queue command.Queue) (size, results int) {
	written := map[string]int{}
	for q := range queue.All() {
		size += command.ElementOverhead + len(q.Reply)
		if q.Write != nil {
			results += command.ElementOverhead
			addWritten(written, q.Write)
		} else if q.Query != nil {
			for key := range q.Query.Keys() {
				size += command.ItemOverhead
				if q.Query.Kind() == command.Values {
					size += min(len(t.original(key).Value)+written[string(key)], command.MaxValue)
				}
			}
		}
	}
	return size, results
}

// addWritten adds to each key's count the most that w can lengthen its value by.
func addWritten(written map[string]int, w command.Write) {
	for step := range w.Steps() {
		switch step.Op {
		case command.Set, command.Append:
			written[string(step.Key)] += len(step.Value)
		case command.Add:
			written[string(step.Key)] += maxDigits
		}
	}
}

// mayGrow reports whether a command of queue could create a key or lengthen a
// value, other than by the digits of a sum.
func (t *Tx) mayGrow(queue command.Queue) bool {
	for q := range queue.All() {
		if q.Write == nil {
			continue
		}
		for step := range q.Write.Steps() {
			stores := step.Op == command.Set || step.Op == command.Add
			if step.Op == command.Append || stores && outgrows(t.original(step.Key), len(step.Value)) {
				return true
			}
		}
	}
	return false
}

// Fits reports whether each of the effects that needs its key would find it, if they were applied to view.
func (e *Evaluator) Fits(view kv.View, effects effect.List) bool {
	d := &e.tx.draft
	d.reset(view)
	for _, next := range effects {
		if next.Kind.NeedsKey() && !d.get(next.Key).Present() {
			return false
		}
		if !next.Kind.KeepsValue() {
			d.add(next)
		}
	}
	return true
}
