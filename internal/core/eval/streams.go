package eval

import (
	"bytes"

	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the commands on a stream's entries.

func init() {
	define("xadd", xadd)
	define("xtrim", xtrim)
	define("xsetid", xsetID)
	defineOnStream("xdel", xdel)

	defineOnStream("xlen", func(s *stream, _ [][]byte) value.Value { return value.Int(int64(s.length)) })
	define("xrange", xrange(false))
	define("xrevrange", xrange(true))
}

// onStream runs f on the stream under key, which may be absent, unless the key has another type.
func (t *Tx) onStream(key []byte, f func(s *stream) value.Value) value.Value {
	s, ok := t.openStream(key)
	if !ok {
		return value.Of(value.WrongType)
	}
	return f(&s)
}

// defineOnStream is defineOn for a stream.
func defineOnStream(name string, f func(s *stream, args [][]byte) value.Value) {
	define(name, func(t *Tx, args [][]byte) value.Value {
		return t.onStream(args[1], func(s *stream) value.Value { return f(s, args[2:]) })
	})
}

var (
	errZeroEntryID = value.ErrorOf("ERR The ID specified in XADD must be greater than 0-0")
	errOldEntryID  = value.ErrorOf("ERR The ID specified in XADD is equal or smaller than the target stream top item")
	errNoMoreIDs   = value.ErrorOf("ERR The stream has exhausted the last possible ID, unable to add more items")
)

// AppendToStream is XADD key * field value…, for the function of another command. The fields must not be empty. It returns the ID, or an error.
//
// It also removes a few of the oldest entries, beyond the newest keep, that every group has read and acknowledged. A stream
// without groups, or with too many to ask, is not trimmed. Like any collection that is opened, the stream is stored when the command returns.
func (t *Tx) AppendToStream(key []byte, keep uint64, fields ...[]byte) value.Value {
	return t.onStream(key, func(s *stream) value.Value {
		if s.last == maxEntryID {
			return errNoMoreIDs
		}
		const mostAsked = 256
		if s.add(s.nextID(), fields) && s.length > keep && (!t.guardsCarts() || s.Part(groupsPart).Len() <= mostAsked) {
			s.trim(trim{byLength: true, length: keep, byID: true, id: s.firstUnacknowledged(), roughly: true, limit: blockBytes})
		}
		s.save()
		return s.last.reply()
	})
}

// An addition is the arguments of XADD.
type addition struct {
	trim
	mustExist         bool
	id                entryID
	autoID, autoCount bool // the ID is *, or ms-*
	fields            [][]byte
}

func parseAddition(words [][]byte) (a addition, err error) {
	for len(words) > 0 && err == nil {
		before := len(words)
		if syntax.Is(words[0], "nomkstream") {
			a.mustExist, words = true, words[1:]
		} else {
			words, err = a.cutOption(words)
		}
		if len(words) == before {
			err = a.parseID(words[0])
			a.fields = words[1:]
			break
		}
	}
	if err == nil {
		err = a.check(false)
	}
	if err == nil && (len(a.fields) == 0 || len(a.fields)%2 != 0) {
		err = syntax.ErrArity("xadd")
	}
	return a, err
}

func (a *addition) parseID(word []byte) (err error) {
	a.autoID = string(word) == "*"
	word, a.autoCount = bytes.CutSuffix(word, []byte("-*"))
	switch {
	case a.autoCount && bytes.IndexByte(word, '-') >= 0:
		err = errEntryID
	case !a.autoID:
		a.id, err = parseEntryID(word, 0)
	}
	return err
}

// XADD key [NOMKSTREAM] [MAXLEN|MINID [=|~] threshold [LIMIT n]] *|id field value…
func xadd(t *Tx, args [][]byte) value.Value {
	a, err := parseAddition(args[2:])
	if err != nil {
		return failure(err)
	}
	if !a.autoID && !a.autoCount && a.id == (entryID{}) {
		return errZeroEntryID
	}
	s, ok := t.openStream(args[1])
	switch {
	case !ok:
		return value.Of(value.WrongType)
	case a.mustExist && !s.exists():
		return value.Of(value.Nil)
	case s.last == maxEntryID:
		return errNoMoreIDs
	case a.autoID:
		a.id = s.nextID()
	case a.autoCount && a.id.ms == s.last.ms:
		a.id.seq = s.last.seq + 1
	}
	if !s.last.before(a.id) {
		return errOldEntryID
	}
	if !a.autoID && t.exhaustsOutbox(args[1], a.id) {
		return errOutboxID
	}
	if closed := s.add(a.id, a.fields); closed || !a.roughly { // a block goes for each that comes
		s.trim(a.trim)
	}
	s.save()
	return a.id.reply()
}

// XTRIM key MAXLEN|MINID [=|~] threshold [LIMIT n] has won if it has removed an entry.
func xtrim(t *Tx, args [][]byte) value.Value {
	var tr trim
	for words := args[2:]; len(words) > 0; {
		rest, err := tr.cutOption(words)
		if len(rest) == len(words) {
			err = syntax.ErrSyntax
		}
		if err != nil {
			return failure(err)
		}
		words = rest
	}
	if err := tr.check(true); err != nil {
		return failure(err)
	}
	return t.onStream(args[1], func(s *stream) value.Value { return s.saveIfAny(int64(s.trim(tr))) })
}

// saveIfAny returns how many entries have been removed.
func (s *stream) saveIfAny(removed int64) value.Value {
	if removed > 0 {
		s.save()
	}
	return value.Int(removed)
}

// XDEL key id…
func xdel(s *stream, words [][]byte) value.Value {
	ids, err := parseEntryIDs(words)
	if err != nil && s.exists() {
		return failure(err)
	}
	var removed int64
	for i := 0; i < len(ids) && s.mayRead(); i++ {
		removed += one(s.delete(ids[i]))
	}
	return s.saveIfAny(removed)
}

func errSetID(what, than string) value.Value {
	return value.ErrorOf("ERR The " + what + " specified in XSETID is smaller than " + than)
}

// XSETID key id [ENTRIESADDED n] [MAXDELETEDID id]
func xsetID(t *Tx, args [][]byte) value.Value {
	added, maxDeleted := int64(-1), entryID{}
	id, err := parseEntryID(args[2], 0)
	for words := args[3:]; len(words) > 0 && err == nil; words = words[min(2, len(words)):] {
		switch {
		case syntax.Is(words[0], "entriesadded") && len(words) > 1:
			added, err = syntax.ParseInt(words[1])
			if added < 0 {
				err = syntax.Failure("ERR entries_added must be positive")
			}
		case syntax.Is(words[0], "maxdeletedid") && len(words) > 1:
			maxDeleted, err = parseEntryID(words[1], 0)
			if err == nil && id.before(maxDeleted) {
				return errSetID("ID", "the provided max_deleted_entry_id")
			}
		default:
			err = syntax.ErrSyntax
		}
	}
	if err != nil {
		return failure(err)
	}
	if t.exhaustsOutbox(args[1], id) {
		return errOutboxID
	}
	return t.onStream(args[1], func(s *stream) value.Value { return s.setID(id, added, maxDeleted) })
}

func (s *stream) setID(id entryID, added int64, maxDeleted entryID) value.Value {
	switch _, hasLater := firstOf(s.after(id)); {
	case !s.exists():
		return errNoKey
	case id.before(s.maxDeleted):
		return errSetID("ID", "current max_deleted_entry_id")
	case hasLater:
		return errSetID("ID", "the target stream top item")
	case added >= 0 && uint64(added) < s.length:
		return errSetID("entries_added", "the target stream length")
	}
	s.setLast(id)
	if added >= 0 {
		s.added = uint64(added)
	}
	if maxDeleted != (entryID{}) {
		s.maxDeleted = maxDeleted
	}
	s.save()
	return value.Of(value.OK)
}

// XRANGE key start end [COUNT n], XREVRANGE key end start [COUNT n]
func xrange(backward bool) function {
	return func(t *Tx, args [][]byte) value.Value {
		first, last, err := parseInterval(args[2+one(backward)], args[3-one(backward)])
		var count int64
		for words := args[4:]; len(words) > 0 && err == nil; words = words[2:] {
			if !syntax.Is(words[0], "count") || len(words) == 1 {
				return failure(syntax.ErrSyntax)
			}
			count, err = syntax.ParseInt(words[1])
		}
		if err != nil {
			return failure(err)
		}
		return t.onStream(args[1], func(s *stream) value.Value {
			switch {
			case len(args) > 4 && count <= 0 && s.exists():
				return value.Of(value.NilArray)
			case backward:
				return s.list(atMost(count, s.backwardBetween(first, last)))
			}
			return s.list(atMost(count, s.between(first, last)))
		})
	}
}
