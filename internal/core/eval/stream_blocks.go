package eval

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"strconv"

	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has a stream's IDs, and the blocks in which it keeps its entries. Like all decoders of collections, these take any bytes.
//
//	block = uvarint base | len names | entry…                     names = (len name)…
//	entry = uvarint ms-base | uvarint seq | uvarint 2*size+named | body
//	body  = (len value)…, for the block's names; or, if named, (len name | len value)…
//
// No entry depends on another, so removing some is a cut, which never makes a block longer.

// An entryID is that of an entry in a stream.
type entryID struct{ ms, seq uint64 }

var maxEntryID = entryID{math.MaxUint64, math.MaxUint64}

func (a entryID) before(b entryID) bool { return a.ms < b.ms || a.ms == b.ms && a.seq < b.seq }

// next wraps around after maxEntryID, and previous before the zero ID.
func (a entryID) next() entryID {
	return entryID{a.ms + uint64(one(a.seq == math.MaxUint64)), a.seq + 1}
}
func (a entryID) previous() entryID { return entryID{a.ms - uint64(one(a.seq == 0)), a.seq - 1} }

func (a entryID) appendText(dst []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(dst, a.ms, 10), '-'), a.seq, 10)
}

func (a entryID) reply() value.Value { return value.BytesOf(a.appendText(make([]byte, 0, 24))) }

// appendNumbers appends numbers in a form that has a fixed size, and sorts as they do.
func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.BigEndian.AppendUint64(dst, n)
	}
	return dst
}

// cutNumbers undoes appendNumbers.
func cutNumbers(b []byte, numbers ...*uint64) (rest []byte) {
	if len(b) < 8*len(numbers) {
		return nil
	}
	for i, n := range numbers {
		*n = binary.BigEndian.Uint64(b[8*i:])
	}
	return b[8*len(numbers):]
}

const errEntryID syntax.Failure = "ERR Invalid stream ID specified as stream command argument"

// parseEntryID reads ms or ms-seq. The first gets the given seq.
func parseEntryID(word []byte, seq uint64) (id entryID, err error) {
	first, second, hasSeq := bytes.Cut(word, []byte("-"))
	id.seq = seq
	id.ms, err = strconv.ParseUint(string(first), 10, 64)
	if err == nil && hasSeq {
		id.seq, err = strconv.ParseUint(string(second), 10, 64)
	}
	if err != nil {
		return id, errEntryID
	}
	return id, nil
}

// parseEntryIDs returns those before the first word that is none.
func parseEntryIDs(words [][]byte) (ids []entryID, err error) {
	for _, word := range words {
		id, err := parseEntryID(word, 0)
		if err != nil {
			return ids, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// parseAnyID is parseEntryID that also takes - and +.
func parseAnyID(word []byte, seq uint64) (entryID, error) {
	switch string(word) {
	case "-":
		return entryID{}, nil
	case "+":
		return maxEntryID, nil
	}
	return parseEntryID(word, seq)
}

// parseInterval returns the first and the last ID of an interval, either end of which a ( may exclude.
func parseInterval(start, end []byte) (first, last entryID, err error) {
	start, afterStart := bytes.CutPrefix(start, []byte("("))
	end, beforeEnd := bytes.CutPrefix(end, []byte("("))
	parse := [...]func([]byte, uint64) (entryID, error){parseAnyID, parseEntryID}
	first, badStart := parse[one(afterStart)](start, 0)
	last, badEnd := parse[one(beforeEnd)](end, math.MaxUint64)
	switch {
	case badStart == nil && afterStart && first == maxEntryID:
		return first, last, syntax.Failure("ERR invalid start ID for the interval")
	case badStart != nil || badEnd != nil:
		return first, last, errEntryID
	case beforeEnd && last == entryID{}:
		return first, last, syntax.Failure("ERR invalid end ID for the interval")
	}
	if afterStart {
		first = first.next()
	}
	if beforeEnd {
		last = last.previous()
	}
	return first, last, nil
}

// A block is some consecutive entries of a stream. One without any is empty.
type block []byte

// A block is closed once its entries take blockBytes, or all of it maxBlockBytes. They belong to the log's format.
const (
	blockBytes    = 512
	maxBlockBytes = 2 << 10
)

// A streamEntry points into its block.
type streamEntry struct {
	id         entryID
	names      []byte // the block's, or nil if the body has its own
	body       []byte
	start, end int // in the block
}

func cutUvarint(b []byte) (n uint64, rest []byte) {
	n, size := binary.Uvarint(b)
	if size <= 0 {
		return 0, nil
	}
	return n, b[size:]
}

func cutWord(b []byte) (word, rest []byte) {
	size, b := cutUvarint(b)
	size = min(size, uint64(len(b)))
	return b[:size], b[size:]
}

func wordSize(word []byte) int {
	var length [binary.MaxVarintLen64]byte
	return binary.PutUvarint(length[:], uint64(len(word))) + len(word)
}

// appendWords appends how long every step-th of the words is in all, scaled and with a flag, and then those.
func appendWords(dst []byte, words [][]byte, step, scale, flag int) []byte {
	size := 0
	for i := 0; i < len(words); i += step {
		size += wordSize(words[i])
	}
	dst = binary.AppendUvarint(dst, uint64(scale*size+flag))
	for i := 0; i < len(words); i += step {
		dst = append(binary.AppendUvarint(dst, uint64(len(words[i]))), words[i]...)
	}
	return dst
}

func (b block) cut() (base uint64, names, entries []byte) {
	base, rest := cutUvarint(b)
	names, entries = cutWord(rest)
	return base, names, entries
}

// with appends an entry, whose fields are names and values in turn.
func (b block) with(id entryID, fields [][]byte) block {
	if len(b) == 0 {
		b = appendWords(binary.AppendUvarint(b, id.ms), fields, 2, 1, 0)
	}
	base, names, _ := b.cut()
	b = binary.AppendUvarint(binary.AppendUvarint(b, id.ms-base), id.seq)
	if hasNames(fields, names) {
		return appendWords(b, fields[1:], 2, 2, 0)
	}
	return appendWords(b, fields, 1, 2, 1)
}

func hasNames(fields [][]byte, names []byte) bool {
	for ; len(fields) > 0 && len(names) > 0; fields = fields[2:] {
		var name []byte
		name, names = cutWord(names)
		if !bytes.Equal(name, fields[0]) {
			return false
		}
	}
	return len(fields)+len(names) == 0
}

func (b block) isFull() bool {
	_, _, entries := b.cut()
	return len(entries) >= blockBytes || len(b) >= maxBlockBytes
}

func (b block) entries() iter.Seq[streamEntry] {
	return func(yield func(streamEntry) bool) {
		base, names, rest := b.cut()
		for len(rest) > 0 {
			e := streamEntry{names: names, start: len(b) - len(rest)}
			e.id.ms, rest = cutUvarint(rest)
			e.id.seq, rest = cutUvarint(rest)
			size, body := cutUvarint(rest)
			if size%2 == 1 {
				e.names = nil
			}
			size = min(size/2, uint64(len(body)))
			e.body, rest = body[:size], body[size:]
			e.id.ms, e.end = e.id.ms+base, len(b)-len(rest)
			if !yield(e) {
				return
			}
		}
	}
}

// survey returns how many entries b has, and the ID of the last.
func (b block) survey() (count int, last entryID) {
	for e := range b.entries() {
		count, last = count+1, e.id
	}
	return count, last
}

// without returns a copy of b that lacks the entries between two offsets.
func (b block) without(start, end int) block {
	if _, _, entries := b.cut(); end-start >= len(entries) {
		return nil
	}
	return append(append(make(block, 0, len(b)-(end-start)), b[:start]...), b[end:]...)
}

// show appends [id, [name, value…]]. scratch is memory for it to use.
func (e streamEntry) show(dst []byte, scratch *[]byte) []byte {
	fields := (*scratch)[:0]
	for names, body := e.names, e.body; len(body) > 0; {
		var word []byte
		if len(names) > 0 {
			word, names = cutWord(names)
			fields = value.BytesOf(word).Append(fields)
		}
		word, body = cutWord(body)
		fields = value.BytesOf(word).Append(fields)
	}
	var text [48]byte
	both := value.WithBody(value.Array, fields).Append(value.BytesOf(e.id.appendText(text[:0])).Append(fields))
	*scratch = both
	return value.WithBody(value.Array, both[len(fields):]).Append(dst)
}
