package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// This file keeps the log's end in a second place. Zeros over the last batches can
// leave the very bytes of a shorter log, so the log alone cannot show them.
//
//	note = salt:8  oldest:8  segment:8  offset:8  before:8  sum:8  [batch]  padding
//
// A note says that the log is durable up to a position. It is written only once that is so, and no crash can
// make it false. A batch counts as durable only once a note covers it too, in one of two ways:
//
//   - A large batch is synced, and then a note of its end. If it is lost, a start finds the log damaged.
//   - A small batch does not wait for two syncs in turn. Beside it goes a note of its start, with a copy of it. A mere
//     mention would not do, since a power cut could keep that and tear the batch. A start completes the
//     log from the copy, which is right whether the batch was torn or has been lost since.
//
// Notes start on blocks, and none is written over the one before it. The furthest counts, and of two for one place the one with a copy.
// One that is torn, missing, unreadable or of another log says nothing.

const (
	EndFile  = "end" // in the log's folder; the log keeps it open
	noteSize = 48

	// A batch is small up to alwaysCopied bytes, since a copy doubles what the disk must write (journal 106).
	// It is also small up to largestCopy, if a copy at copyRate bytes a second would be quicker than a second sync (journals 121 and 271).
	alwaysCopied = 4*vfs.Block - noteSize
	largestCopy  = 1<<20 - noteSize
	copyRate     = 48 << 20
)

// An endNote says that a log has been durable up to a position. The zero value says nothing.
type endNote struct {
	salt   uint64
	oldest uint64 // as in the header of the batch that ends there
	position
	before uint64 // the sum of that batch's records
	next   []byte // as read: it may begin with a copy of the next batch
}

// copied returns the header of the batch that the note has a copy of, if it has any.
func (e endNote) copied() (_ header, ok bool) {
	h, err := parseHeader(e.next)
	return h, err == nil && h.salt == e.salt && e.position == position{h.segment, h.offset}
}

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.segment, q.segment), cmp.Compare(p.offset, q.offset))
}

func (f folder) endPath() string { return filepath.Join(f.dir, EndFile) }

// readNotes returns all that looks like a note. Only the salt tells one from a client's value in a copy.
func (f folder) readNotes(path string) (notes []endNote, err error) {
	data, err := vfs.ReadFile(f.fs, path, nil)
	if errors.Is(err, fs.ErrNotExist) || vfs.Unreadable(err) {
		return nil, nil
	}
	for at := 0; at+noteSize <= len(data); at += vfs.Block {
		if b := data[at:]; xxh3.Hash(b[:noteSize-8]) == le.Uint64(b[noteSize-8:]) {
			end := position{le.Uint64(b[16:]), int64(le.Uint64(b[24:]))}
			notes = append(notes, endNote{le.Uint64(b), le.Uint64(b[8:]), end, le.Uint64(b[32:]), b[noteSize:]})
		}
	}
	return notes, err
}

// checkEnd finds damage if the log ends before its note says, and completes a log that ends just there.
// A release that keeps no notes may have begun another log since. That has another salt, or begins later than the noted one.
func (r *Recovery) checkEnd() {
	for _, e := range r.notes {
		sameLog := e.salt == r.salt && r.oldest <= e.oldest
		_, hasCopy := e.copied()
		if order := e.compare(r.noted.position); sameLog && (order > 0 || order == 0 && hasCopy) {
			r.noted = e
		}
	}
	switch {
	case r.Empty || r.Damage != nil:
	case r.end.compare(r.noted.position) < 0:
		r.damaged(fmt.Sprintf("has lost what was synced from byte %d on", r.end.offset), r.end.segment)
	case r.end == r.noted.position && r.endSum == r.noted.before:
		r.takeCopy()
	}
}

// takeCopy adds the batch that the note has a copy of, if that is whole.
func (r *Recovery) takeCopy() {
	h, ok := r.noted.copied()
	if !ok {
		return
	}
	b, ok := parseBatch(h, r.noted.next, r.covered)
	if !ok || b.last && r.scan(h.segment+1) == nil { // a start that did not see the copy has removed the spare segment
		return
	}
	tail := r.scan(h.segment)
	tail.add(h)
	r.oldest = h.oldest
	r.replayBatch(b)
	r.checkSize(tail)
	r.checkTail()
	r.copied = r.noted.next[:headerSize+h.length]
}

// putBackCopy writes the batch that takeCopy added where it belongs. The caller must sync it.
func (r *Recovery) putBackCopy() error {
	if r.copied == nil {
		return nil
	}
	file, err := r.fs.Open(r.path(r.noted.segment))
	if err != nil {
		return err
	}
	defer file.Close()
	b := vfs.Buffer(len(r.copied))
	copy(b, r.copied)
	_, err = file.WriteAt(b, r.noted.offset)
	return err
}

// A noteWriter writes the notes. If it fails it says so, and the log goes on.
type noteWriter struct {
	file     vfs.File // nil until the log has started
	pair     vfs.PairWriter
	buf      []byte
	from, to int64         // where the last note is
	took     time.Duration // to write it
	failed   func(error)
	failing  bool
}

// start replaces all notes with e.
func (n *noteWriter) start(f folder, e endNote) {
	file, err := f.fs.Open(f.endPath())
	if err != nil {
		file, err = f.fs.Create(f.endPath())
		if err != nil {
			n.report(err)
			return
		}
		n.report(f.fs.SyncDir(f.dir))
	}
	n.file = file
	n.write(e)
	if !n.failing {
		n.report(file.Truncate(n.to))
	}
}

// copies reports whether a batch of so many bytes is small.
func (n *noteWriter) copies(size int) bool {
	return size <= alwaysCopied || size <= min(int(n.took.Seconds()*copyRate), largestCopy)
}

// write makes e durable.
func (n *noteWriter) write(e endNote) {
	if n.file != nil {
		note, began := n.encode(e, nil), time.Now()
		n.wrote(note, began, note.Store())
	}
}

// writeBeside stores a batch, and at the same time e with a copy of its contents. It returns the batch's error.
func (n *noteWriter) writeBeside(batch vfs.Write, e endNote, contents []byte) error {
	if n.file == nil {
		return batch.Store()
	}
	note, began := n.encode(e, contents), time.Now()
	err, noteErr := n.pair.Store(batch, note)
	n.wrote(note, began, noteErr)
	return err
}

func (n *noteWriter) encode(e endNote, batch []byte) vfs.Write {
	size := vfs.RoundUp(noteSize + len(batch))
	if size > len(n.buf) {
		n.buf = vfs.Buffer(2 * size)
	}
	b := n.buf[:0]
	for _, field := range []uint64{e.salt, e.oldest, e.segment, uint64(e.offset), e.before} {
		b = le.AppendUint64(b, field)
	}
	b = append(le.AppendUint64(b, xxh3.Hash(b)), batch...)
	at := n.to
	if int64(size) <= n.from {
		at = 0
	}
	return vfs.Write{File: n.file, Data: vfs.Pad(b), At: at}
}

func (n *noteWriter) wrote(note vfs.Write, began time.Time, err error) {
	n.report(err)
	n.took = 0 // a large copy may be what failed
	if err == nil {
		n.from, n.to, n.took = note.At, note.At+int64(len(note.Data)), time.Since(began)
	}
}

func (n *noteWriter) report(err error) {
	if err != nil && !n.failing && n.failed != nil {
		n.failed(err)
	}
	n.failing = err != nil
}

func (n *noteWriter) close() {
	n.pair.Close()
	if n.file != nil {
		n.file.Close()
	}
}
