package syntax

import (
	"bytes"
	"iter"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// This file holds what a client has encoded by itself to the rules for what it may say in words.

// ErrEncoding is the error for a write or a query that no command gives.
const ErrEncoding Failure = "ERR this node does not take that encoding; the proxy may be of a later release than the node"

const errWrongGroup Failure = "CROSSSLOT the keys do not belong to that group"

// CheckWrite fails unless w is a client's write for at most one slot, in group g of so many, with commands that level has.
func CheckWrite(w command.Write, g cluster.GroupID, groups int, level cluster.Level) error {
	if !w.Valid() {
		return ErrEncoding
	}
	c := checker{level: level}
	c.write(w)
	return c.result(g, groups)
}

// CheckQuery is [CheckWrite] for a query.
func CheckQuery(q command.Query, g cluster.GroupID, groups int, level cluster.Level) error {
	if !q.Valid() {
		return ErrEncoding
	}
	c := checker{level: level}
	c.either(nil, q)
	return c.result(g, groups)
}

// GroupOfValues checks a query of values whose keys may be of several slots. It returns their one group, and their number.
func GroupOfValues(q command.Query, groups int) (g cluster.GroupID, keys int, err error) {
	if !q.Valid() || q.Kind() != command.Values || len(q) == command.ValuesHeader {
		return 0, 0, ErrEncoding
	}
	for key := range q.Keys() {
		var set keySet
		err = set.add(key)
		own := cluster.GroupOf(set.slot, groups)
		switch {
		case err != nil:
			return 0, 0, err
		case keys == command.MaxKeys:
			return 0, 0, ErrTooLarge
		case keys > 0 && own != g:
			return 0, 0, errWrongGroup
		}
		g, keys = own, keys+1
	}
	return g, keys, nil
}

// A checker gathers keys, and keeps the first error.
type checker struct {
	level cluster.Level
	keys  keySet
	err   error
}

func (c *checker) note(err error) {
	if c.err == nil {
		c.err = err
	}
}

func (c *checker) result(g cluster.GroupID, groups int) error {
	if c.keys.any && cluster.GroupOf(c.keys.slot, groups) != g {
		c.note(errWrongGroup)
	}
	return c.err
}

func (c *checker) write(w command.Write) {
	switch w.Kind() {
	case command.Txn:
		c.note(c.keys.addTxn(w))
	case command.General:
		c.call(w.Call(), false)
	case command.Void:
		if w.Reason() != outcome.Cancelled {
			c.note(ErrEncoding)
		}
	case command.Watch:
		c.addKeys(w.Watched(), command.MaxKeys)
	case command.Multi:
		guards, queue := w.Multi()
		c.addKeys(func(yield func([]byte) bool) {
			guards.All()(func(key []byte, _ uint64) bool { return yield(key) })
		}, command.MaxKeys)
		for q := range queue.All() {
			if q.Query != nil && q.Query.Kind() != command.Evaluated {
				c.queuedRead(q)
			}
			c.either(q.Write, q.Query)
		}
	case command.Sequence:
		for _, p := range w.Parts() {
			if !p.ID.IsZero() && !p.ID.Valid() {
				c.note(ErrEncoding)
			}
			c.either(p.Write, p.Query)
		}
	default:
		c.note(ErrEncoding)
	}
}

func (c *checker) either(w command.Write, q command.Query) {
	if w != nil {
		c.write(w)
	}
	if q != nil && q.Kind() == command.Evaluated {
		c.call(q.Call(), true)
	} else if q != nil && q.HasKeys() {
		c.addKeys(q.Keys(), command.MaxSteps) // as many as a transaction may read
	}
}

func (c *checker) addKeys(keys iter.Seq[[]byte], most int) {
	for key := range keys {
		if most--; most < 0 {
			c.note(ErrTooLarge)
			return
		}
		c.note(c.keys.add(key))
	}
}

// queuedRead checks that a transaction's compact read is one that its command gives.
func (c *checker) queuedRead(q command.Queued) {
	keys := 0
	for range q.Query.Keys() {
		keys++
	}
	if cmd := Numbered(q.Format); cmd == nil || cmd.Items != q.Query.Kind() || !cmd.Takes(1+keys) {
		c.note(ErrEncoding)
	} else if keys > command.MaxKeys {
		c.note(ErrTooLarge)
	}
}

// call encodes a Call's words again, so that its function in package eval gets only what the table allows.
func (c *checker) call(call command.Call, reads bool) {
	cmd := Numbered(call.Number())
	if cmd == nil || cmd.Reads != reads || cmd.Items != 0 {
		c.note(ErrEncoding)
		return
	}
	c.note(cmd.CheckLevel(c.level))
	args := call.AppendWords([][]byte{[]byte(cmd.Name)})
	if !cmd.Takes(len(args)) {
		c.note(ErrEncoding)
		return
	}
	if cmd.IsScript() {
		c.note(CheckScriptLevel(args[1], c.level))
	}
	if len(args) > command.MaxWords {
		c.note(ErrTooLarge)
	}
	if again, _ := cmd.appendCall(nil, args); !bytes.Equal(again, call) {
		c.note(ErrEncoding)
	}
	if cmd == Joined {
		c.joined(args[2:])
	}
	_, err := c.keys.slotOfCall(call)
	c.note(err)
}
