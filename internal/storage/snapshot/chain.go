package snapshot

import (
	"bytes"
	"errors"
	"io"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/core/disk"
)

// HeadSize is the size of a part's head, and the unit at which parts begin.
const HeadSize = 4096

const (
	preambleSize = 16
	headMark     = math.MaxUint32 // where a snapshot has the length of its meta
	headUsed     = preambleSize + 4 + 3*8
)

// A Chain says where a file's parts end. The zero Chain has none.
type Chain struct {
	Parts int
	Size  int64 // up to the end of the last part

	length  int64  // of that part's snapshot
	bodySum uint64 // the last sum in it
	prevSum uint64 // of the head before its own
}

// NextHead returns the offset at which another part would begin.
func (c Chain) NextHead() int64 { return (c.Size + HeadSize - 1) &^ (HeadSize - 1) }

// With returns c with one more part, which w has written and closed.
func (c Chain) With(w *Writer) Chain { return c.with(w.length, w.sum) }

func (c Chain) with(length int64, bodySum uint64) Chain {
	next := Chain{Parts: c.Parts + 1, Size: c.NextHead() + HeadSize + length, length: length, bodySum: bodySum}
	if c.Parts > 0 {
		_, head := c.Head()
		next.prevSum = le.Uint64(head[headUsed-8:])
	}
	return next
}

// Head returns the last part's head, without its padding, and where that belongs.
func (c Chain) Head() (offset int64, head []byte) {
	head = le.AppendUint32([]byte(magic), Version)
	head = le.AppendUint64(head, xxh3.Hash(head))
	head = le.AppendUint32(head, headMark)
	head = le.AppendUint64(le.AppendUint64(head, uint64(c.length)), c.bodySum)
	return c.Size - c.length - HeadSize, le.AppendUint64(head, xxh3.HashSeed(head[preambleSize:], c.prevSum))
}

// follow returns c with the part that head begins, if that is the head of its next part.
// The preamble is left to the part's own snapshot, so that a chain can have parts of several versions.
func (c Chain) follow(head []byte) (_ Chain, ok bool) {
	length := int64(le.Uint64(head[preambleSize+4:]))
	next := c.with(length, le.Uint64(head[preambleSize+4+8:]))
	_, want := next.Head()
	return next, length > 0 && next.Size > 0 && bytes.Equal(head[preambleSize:headUsed], want[preambleSize:])
}

// readNext reads the head that r is at. It returns io.EOF if the chain ends before that.
func (c Chain) readNext(r io.Reader) (Chain, error) {
	head := make([]byte, HeadSize)
	if _, err := io.ReadFull(r, head); errors.Is(err, io.ErrUnexpectedEOF) {
		return c, io.EOF
	} else if err != nil {
		return c, err
	}
	if next, ok := c.follow(head); ok {
		return next, nil
	}
	return c, io.EOF
}

// LastMeta returns the meta that a [Reader] would end with, and reads little but the heads.
// from returns the file from an offset on, which is a multiple of HeadSize.
func LastMeta(from func(offset int64) io.Reader) (disk.SnapshotMeta, error) {
	r, err := NewReader(from(0))
	if err != nil {
		return disk.SnapshotMeta{}, err
	}
	last := r.Chain
	for last.Parts > 0 && err == nil {
		last, err = last.readNext(from(last.NextHead()))
	}
	if err != nil && err != io.EOF {
		return disk.SnapshotMeta{}, err
	}
	if last.Parts > 1 {
		r.offset = last.Size - last.length
		r.r = from(r.offset)
		err = r.beginPart()
		return r.Meta, err
	}
	return r.Meta, nil
}
