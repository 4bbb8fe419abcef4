package eval

import (
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the rules for a transaction in an entry from before level 8, which must do
// what it did then. Its limits were tested beforehand, against bounds, and large replies had a cap.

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
