package wal

import (
	"io"
	"sync"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

const (
	pieceSize   = 512 << 10
	piecesAhead = 6
)

var pieces = sync.Pool{New: func() any { return &piece{buf: vfs.Buffer(pieceSize)} }}

// A piece is one read of a file.
type piece struct {
	reading sync.WaitGroup
	buf     []byte
	n       int
	err     error
}

// A window moves through a file, and reads a few pieces ahead.
type window struct {
	file       io.ReaderAt
	next, size int64 // next is where the next read begins
	ahead      []*piece
	buf        []byte
	data       []byte // the end of buf that has not been skipped
	err        error
}

// peek returns the next n bytes, or fewer at the end of the file or after an error. They are good until the next call.
func (w *window) peek(n int) []byte {
	for len(w.data) < n && w.err == nil && w.readAhead() {
		p := w.ahead[0]
		p.reading.Wait()
		if len(w.data) < len(w.buf) {
			w.buf = append(w.buf[:0], w.data...)
		}
		w.buf = append(w.buf, p.buf[:p.n]...)
		w.data, w.ahead = w.buf, w.ahead[1:]
		if p.err != io.EOF {
			w.err = p.err
		}
		pieces.Put(p)
	}
	return w.data[:min(n, len(w.data))]
}

// readAhead starts more reads, and reports whether any piece is left.
func (w *window) readAhead() bool {
	for ; len(w.ahead) < piecesAhead && w.next < w.size; w.next += pieceSize {
		p, at := pieces.Get().(*piece), w.next
		p.reading.Go(func() { p.n, p.err = w.file.ReadAt(p.buf[:min(pieceSize, vfs.RoundUp(w.size-at))], at) })
		w.ahead = append(w.ahead, p)
	}
	return len(w.ahead) > 0
}

func (w *window) skip(n int) {
	n = len(w.peek(n))
	w.data = w.data[n:]
}

// close waits for the reads that are under way.
func (w *window) close() {
	for _, p := range w.ahead {
		p.reading.Wait()
	}
}
