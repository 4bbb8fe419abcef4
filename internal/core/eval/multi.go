package eval

import (
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// multi evaluates a transaction. A command that fails does not stop the others, unless Redis would have run it.
func (e *Evaluator) multi(w command.Write) value.Value {
	t := &e.tx
	guards, queue := w.Multi()
	for key, token := range guards.All() {
		t.charge(keyWork)
		if !t.unchangedSince(key, token) {
			return value.Of(value.NilArray)
		}
	}
	if t.rules.Level == 0 {
		return e.oldMulti(queue)
	}
	dropped := 0
	for q := range queue.All() {
		var v value.Value
		t.beyond = false
		switch {
		case q.Write != nil:
			v = t.Write(q.Write)
		case q.Query != nil:
			v = t.Read(q.Format, q.Query)
		default:
			v = value.FromLine(q.Reply)
		}
		if t.stopped() {
			return errTooMuchWork
		}
		beyond := t.beyond || v.Kind == value.TooLarge
		if beyond && v.Failed() && !t.rules.Level.Old() {
			return value.ErrorOf("ERR the transaction changed nothing, because one of its commands is beyond what Verdict can do: " + v.Message())
		}
		v.Misleads = false // a proxy of an earlier release reads the elements
		e.reply = v.Append(e.reply)
		if t.exceeded() {
			t.dropOverwritten(dropped)
			dropped = len(t.effects)
		}
		if v.Kind == value.ReplyTooLarge || len(e.reply) > command.MaxResponse {
			return value.Of(value.ReplyTooLarge)
		}
	}
	return value.WithBody(value.Array, e.reply)
}

// watch evaluates a Watch. Its reply is a token: a version that no key
// has, so that every write and every other watch is before or after it.
func (t *Tx) watch(w command.Write) value.Value {
	t.add(effect.Effect{Kind: effect.TakeToken})
	for key := range w.Watched() {
		t.charge(keyWork)
		if t.stopped() {
			return errTooMuchWork
		}
		if !t.original(key).Present() {
			t.add(effect.Effect{Kind: effect.WatchAbsent, Key: key})
		}
	}
	return value.Int(int64(t.version()))
}

// unchangedSince reports whether key is certain not to have been written, deleted
// or expired since the watch with that token.
func (t *Tx) unchangedSince(key []byte, token uint64) bool {
	if token <= t.view.ReopenedVersion() {
		return false // the watcher may have read a write that was then lost
	}
	if k := t.original(key); k.Present() {
		return k.Version < token
	}
	since := t.view.AbsentSince(key)
	return since != 0 && since <= token
}
