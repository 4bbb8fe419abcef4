package command

import (
	"encoding/binary"
	"iter"
)

// A Call is the general form of a command, for a write or a read: its number in the table of
// package syntax, and its words after the name. Of those, count are keys: the first, and every step-th after it.
//
//	number | uvarint first | uvarint count | uvarint step | (len word)…
type Call []byte

// Limits on the reply of a write. They decide what an entry does, so they belong to the log's format.
const (
	MaxResponse = 4 << 20

	SmallResponse = 256 // before level 8, larger ones had a cap

	// The most that an element of an array and an item take, besides a value.
	ElementOverhead = 2 + binary.MaxVarintLen64
	ItemOverhead    = 32
)

// AroundSecond is the step of keys that follow each other but for one word after the first, as in ZUNIONSTORE. It is from level 11.
const AroundSecond = 0

// keyAt returns which word is key number i, given first, count and step.
func keyAt(keys [3]int, i int) int {
	if keys[2] == AroundSecond {
		return keys[0] + i + min(i, 1)
	}
	return keys[0] + i*keys[2]
}

// AppendCall appends a Call to the start of a General write or of an Evaluated query.
func AppendCall(dst []byte, number uint8, first, count, step int, words [][]byte) []byte {
	dst = append(dst, number)
	for _, n := range [...]int{first, count, step} {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	for _, word := range words {
		dst = appendBytes(dst, word)
	}
	return dst
}

// Number returns the command's number.
func (c Call) Number() uint8 { return c[0] }

// cut returns first, count and step, and the encoded words.
func (c Call) cut() (keys [3]int, words []byte, ok bool) {
	words = c[1:]
	for i := range keys {
		n, size := binary.Uvarint(words)
		if size <= 0 || n > MaxBytes {
			return keys, nil, false
		}
		keys[i], words = int(n), words[size:]
	}
	return keys, words, true
}

// AppendWords appends the words. They point into c.
func (c Call) AppendWords(dst [][]byte) [][]byte {
	_, rest, _ := c.cut()
	for len(rest) > 0 {
		var word []byte
		word, rest, _ = cutBytes(rest)
		dst = append(dst, word)
	}
	return dst
}

// Keys yields the words that are keys.
func (c Call) Keys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		keys, rest, _ := c.cut()
		for i, found := 0, 0; found < keys[1]; i++ {
			var word []byte
			word, rest, _ = cutBytes(rest)
			if i != keyAt(keys, found) {
				continue
			}
			if !yield(word) {
				return
			}
			found++
		}
	}
}

func (c Call) valid() bool {
	if len(c) == 0 {
		return false
	}
	keys, rest, ok := c.cut()
	words := 0
	for ; ok && len(rest) > 0; words++ {
		_, rest, ok = cutBytes(rest)
	}
	if count := keys[1]; !ok || count > MaxKeys || count > 0 && keyAt(keys, count-1) >= words {
		return false
	}
	for key := range c.Keys() {
		if len(key) > MaxKey {
			return false
		}
	}
	return true
}

// Call returns the command in a General write.
func (w Write) Call() Call { return Call(w[1:]) }

// Call returns the command in an Evaluated query.
func (q Query) Call() Call { return Call(q[q.keysAt():]) }

// Keys yields the keys that a Txn or a General write may test or change, some perhaps more than once.
func (w Write) Keys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if w.Kind() == General {
			w.Call().Keys()(yield)
			return
		}
		for step := range w.Steps() {
			if !yield(step.Key) {
				return
			}
		}
	}
}
