package front

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
)

// A chunk has between these many bytes of room, so that a trickle takes little memory and a flood few allocations.
const leastChunk, mostChunk = 4 << 10, 256 << 10

// A Lookahead holds input that was taken from a connection before its turn. The zero value is empty.
//
// Invariants:
//  1. No byte of a chunk was sent before the chunk's date.
//  2. Every chunk has unread input, except the last between Room and Add.
type Lookahead struct {
	chunks []chunk
	read   int // of the first chunk
	unread int
	size   int
}

type chunk struct {
	input  []byte
	date   time.Duration
	opened time.Duration
}

// Len returns the bytes of input that l holds.
func (l *Lookahead) Len() int { return l.unread }

// Size returns the memory that they take.
func (l *Lookahead) Size() int { return l.size }

// Growth returns the most that Size rises if l takes n more bytes.
func (l *Lookahead) Growth(n int) int { return n + min(max(l.size+n, leastChunk), mostChunk) }

// Room returns where to read further input. A call of Add must follow.
// Input that comes a beat later gets a chunk of its own, or it would seem as old as what came first.
func (l *Lookahead) Room(now time.Duration) []byte {
	size := leastChunk
	if len(l.chunks) > 0 {
		last := &l.chunks[len(l.chunks)-1]
		if len(last.input) < cap(last.input) && now-last.opened < lease.Beat {
			return last.input[len(last.input):cap(last.input)]
		}
		size = min(max(len(last.input)*2, leastChunk), mostChunk, l.size)
	}
	input := make([]byte, 0, size)
	l.chunks, l.size = append(l.chunks, chunk{input: input, opened: now}), l.size+size
	return input[:size]
}

// Add takes in the first n bytes of the room, which were sent after date.
func (l *Lookahead) Add(n int, date time.Duration) {
	last := &l.chunks[len(l.chunks)-1]
	switch {
	case len(last.input)+n == 0:
		l.size -= cap(last.input)
		*last = chunk{}
		l.chunks = l.chunks[:len(l.chunks)-1]
		return
	case len(last.input) == 0:
		last.date = date
	case n > 0:
		last.date = min(last.date, date)
	}
	last.input, l.unread = last.input[:len(last.input)+n], l.unread+n
}

// Read moves input of one date to dst. There must be some.
func (l *Lookahead) Read(dst []byte) (n int, date time.Duration) {
	first := l.chunks[0]
	n = copy(dst, first.input[l.read:])
	l.read, l.unread = l.read+n, l.unread-n
	switch {
	case l.unread == 0:
		*l = Lookahead{}
	case l.read == len(first.input):
		l.chunks[0] = chunk{}
		l.chunks, l.read, l.size = l.chunks[1:], 0, l.size-cap(first.input)
	}
	return n, first.date
}
