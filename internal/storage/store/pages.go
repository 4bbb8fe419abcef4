package store

import (
	"io"
	"sync"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// pageSize is the unit in which snapshots are read and written: large enough to
// be cheap, and small enough that the log does not wait long behind one.
const pageSize = 512 << 10

// A page is the start of a vfs.Buffer of pageSize bytes.
type page struct{ data []byte }

var pages = sync.Pool{New: func() any { return &page{vfs.Buffer(pageSize)} }}

func newPage() *page {
	p := pages.Get().(*page)
	p.data = p.data[:0]
	return p
}

// A pageWriter cuts a stream into pages, and hands each over when it is full.
type pageWriter struct {
	page *page // may be nil
	full func(*page)
}

func (w *pageWriter) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; {
		if w.page == nil {
			w.page = newPage()
		}
		n := min(len(rest), pageSize-len(w.page.data))
		w.page.data, rest = append(w.page.data, rest[:n]...), rest[n:]
		if len(w.page.data) == pageSize {
			w.flush()
		}
	}
	return len(b), nil
}

// flush hands over the last page, however short.
func (w *pageWriter) flush() {
	if w.page != nil {
		w.full(w.page)
		w.page = nil
	}
}

// A pageReader reads a file as a stream.
type pageReader struct {
	file   vfs.File
	page   *page
	step   int // bytes that are read at a time
	rest   []byte
	offset int64
	err    error
}

func openPages(fs vfs.FS, name string) (*pageReader, error) {
	file, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	return &pageReader{file: file, page: newPage(), step: pageSize}, nil
}

func (r *pageReader) Read(b []byte) (int, error) {
	if len(r.rest) == 0 && r.err == nil {
		var n int
		n, r.err = r.file.ReadAt(r.page.data[:r.step], r.offset)
		r.rest, r.offset = r.page.data[:n], r.offset+int64(n)
	}
	if len(r.rest) == 0 {
		return 0, r.err
	}
	n := copy(b, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}

// lastMeta returns the meta of the file's last part. r is then good only for closing.
func (r *pageReader) lastMeta() (disk.SnapshotMeta, error) {
	return snapshot.LastMeta(func(offset int64) io.Reader {
		return &pageReader{file: r.file, page: r.page, step: 2 * snapshot.HeadSize, offset: offset}
	})
}

func (r *pageReader) close() {
	r.file.Close()
	pages.Put(r.page)
}
