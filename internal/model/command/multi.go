package command

import (
	"encoding/binary"
	"iter"
)

// A Multi is a transaction: commands that take effect at one position, provided
// that its watched keys are unchanged. Its reply is an array.
//
//	Multi  kind | len guards | queued…   guards = (len key | uvarint token)…
//	Watch  kind | (len key)…             queued = queuedWrite | len txn
//	                                            | queuedRead  | format | len query
//	                                            | queuedReply | len reply
//
// A Watch marks an instant, and its result is a token for that instant.
const (
	queuedWrite = iota
	queuedRead
	queuedReply
)

// MaxSteps bounds the work of one Multi. Each condition, effect, key that is
// read and fixed reply is a step.
const MaxSteps = 16 << 10

// A Queued is one command of a Multi: a write, a read, or else a fixed reply.
type Queued struct {
	Write  Write  // a Txn or a General
	Query  Query  // Values, Facts or Evaluated
	Format uint8  // the number of the read's command
	Reply  []byte // one string or error, in RESP
}

// Steps returns how much of [MaxSteps] q takes.
func (q Queued) Steps() (n int) {
	switch {
	case q.Write != nil:
		for range q.Write.Keys() {
			n++
		}
	case q.Query != nil:
		for range q.Query.Keys() {
			n++
		}
	}
	return max(n, 1)
}

// A Queue is the encoded commands of a Multi.
type Queue []byte

// With appends a command.
func (queue Queue) With(q Queued) Queue {
	switch {
	case q.Write != nil:
		return appendBytes(append(queue, queuedWrite), q.Write)
	case q.Query != nil:
		return appendBytes(append(queue, queuedRead, q.Format), q.Query)
	}
	return appendBytes(append(queue, queuedReply), q.Reply)
}

// All yields the commands. They point into the queue.
func (queue Queue) All() iter.Seq[Queued] {
	return func(yield func(Queued) bool) {
		for rest := []byte(queue); len(rest) > 0; {
			var q Queued
			q, rest, _ = cutQueued(rest)
			if !yield(q) {
				return
			}
		}
	}
}

// cutQueued takes a command from the front of b, which is not empty.
func cutQueued(b []byte) (q Queued, rest []byte, ok bool) {
	switch {
	case b[0] == queuedWrite:
		q.Write, rest, ok = cutBytes(b[1:])
	case b[0] == queuedRead && len(b) > 1:
		q.Format = b[1]
		q.Query, rest, ok = cutBytes(b[2:])
	case b[0] == queuedReply:
		q.Reply, rest, ok = cutBytes(b[1:])
	}
	return q, rest, ok
}

func (q Queued) valid() bool {
	switch {
	case q.Write != nil:
		return len(q.Write) > 0 && (q.Write.Kind() == Txn || q.Write.Kind() == General) && q.Write.Valid()
	case q.Query != nil:
		return q.Query.Valid() && q.Query.HasKeys() && q.Query.Kind() != Mixed
	}
	return true
}

// Guards is the encoded watches of a Multi: keys, each with the token since
// which it must be unchanged.
type Guards []byte

// With appends a watch.
func (g Guards) With(key []byte, token uint64) Guards {
	return binary.AppendUvarint(appendBytes(g, key), token)
}

// All yields the keys and their tokens.
func (g Guards) All() iter.Seq2[[]byte, uint64] {
	return func(yield func([]byte, uint64) bool) {
		for len(g) > 0 {
			key, token, rest, _ := cutGuard(g)
			if !yield(key, token) {
				return
			}
			g = rest
		}
	}
}

func cutGuard(b []byte) (key []byte, token uint64, rest []byte, ok bool) {
	key, rest, ok = cutBytes(b)
	token, n := binary.Uvarint(rest)
	if !ok || n <= 0 {
		return nil, 0, nil, false
	}
	return key, token, rest[n:], true
}

// NewMulti returns a Multi in buf's memory.
func NewMulti(buf []byte, guards Guards, queue Queue) Write {
	return append(appendBytes(append(buf[:0], byte(Multi)), guards), queue...)
}

// Multi returns a Multi's watches and commands. They point into w.
func (w Write) Multi() (Guards, Queue) {
	guards, queue, _ := cutBytes(w[1:])
	return guards, queue
}

func (w Write) validMulti() bool {
	guards, queue, ok := cutBytes(w[1:])
	for ok && len(guards) > 0 {
		_, _, guards, ok = cutGuard(guards)
	}
	for steps := 0; ok && len(queue) > 0; {
		var q Queued
		q, queue, ok = cutQueued(queue)
		if !ok || !q.valid() {
			return false
		}
		steps += q.Steps()
		ok = steps <= MaxSteps
	}
	return ok
}

// NewWatch returns a Watch of one or more keys, in buf's memory.
func NewWatch(buf []byte, keys ...[]byte) Write {
	w := append(buf[:0], byte(Watch))
	for _, key := range keys {
		w = appendBytes(w, key)
	}
	return w
}

// Watched yields a Watch's keys. They point into w.
func (w Write) Watched() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := []byte(w[1:]); len(rest) > 0; {
			var key []byte
			key, rest, _ = cutBytes(rest)
			if !yield(key) {
				return
			}
		}
	}
}

func (w Write) validWatch() bool {
	for rest := []byte(w[1:]); len(rest) > 0; {
		key, more, ok := cutBytes(rest)
		if !ok || len(key) > MaxKey {
			return false
		}
		rest = more
	}
	return true
}
