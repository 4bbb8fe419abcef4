package lua

import (
	"sync"
	"unsafe"
)

// A scratch is the memory of one run's short-lived values. It spares the collector, and no script can tell that it is used.
//
// The stack holds variables, arguments and results.
//
//  1. A list from take is good until top is set back to below it.
//  2. A call leaves its results above its caller's top. Whoever has used them sets that back.
//  3. When the stack grows, earlier lists stay in the old memory, so none moves.
type scratch struct {
	stack []any
	top   int

	frames  []*frame  // by the depth of their calls
	numbers []float64 // the chunk that box is filling
	chunks  [][]float64
	filled  int // of those
}

// threads keeps their scratch between runs. Fresh memory costs more than most of what a script does with it.
var threads = sync.Pool{New: func() any { return new(thread) }}

// release ends t's run. A reply and a cached program hold no Lua values, so nothing refers to its numbers any more.
func (t *thread) release() {
	clear(t.stack)
	for _, f := range t.frames {
		*f = frame{thread: t}
	}
	*t = thread{scratch: scratch{stack: t.stack, frames: t.frames, chunks: t.chunks}, words: t.words, text: t.text}
	if len(t.stack) <= maxKept && len(t.chunks)*chunkNumbers <= 64*maxKept && cap(t.text) <= 64*maxKept {
		threads.Put(t)
	}
}

const (
	chunkNumbers = 512
	maxKept      = 1024 // values on the stack of a thread that is used again
)

// take returns room for n values, which may hold old ones.
func (s *scratch) take(n int) []any {
	from := s.top
	s.top += n
	if s.top > len(s.stack) {
		s.stack = make([]any, max(2*s.top, 16))
	}
	return s.stack[from:s.top:s.top]
}

// results returns a copy of values on the stack.
func (s *scratch) results(values ...any) []any {
	list := s.take(len(values))
	//lint:ignore S1001 copy is slower for so few
	for i, v := range values {
		list[i] = v
	}
	return list
}

// join returns both lists as one, on the stack.
func (s *scratch) join(a, b []any) []any {
	list := s.take(len(a) + len(b))
	copy(list[copy(list, a):], b)
	return list
}

// box is any(n), which would allocate each number by itself. That took most of a loop's time: see journal 326.
func (s *scratch) box(n float64) any {
	if len(s.numbers) == cap(s.numbers) {
		s.nextChunk()
	}
	i := len(s.numbers)
	s.numbers = s.numbers[:i+1]
	s.numbers[i] = n
	boxed := any(0.0)
	(*emptyInterface)(unsafe.Pointer(&boxed)).value = unsafe.Pointer(&s.numbers[i])
	return boxed
}

func (s *scratch) nextChunk() {
	if s.filled == len(s.chunks) {
		s.chunks = append(s.chunks, make([]float64, 0, chunkNumbers))
	}
	s.numbers = s.chunks[s.filled]
	s.filled++
}

// An emptyInterface is how Go lays out an any. Package sync/atomic relies on the same.
type emptyInterface struct{ kind, value unsafe.Pointer }
