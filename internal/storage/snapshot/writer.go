package snapshot

import (
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/core/disk"
)

// A Writer writes one snapshot. After an error it writes nothing more, and
// every call returns that error.
type Writer struct {
	w      io.Writer
	length int64
	sum    uint64
	err    error
}

// NewWriter starts a snapshot on w.
func NewWriter(w io.Writer, meta disk.SnapshotMeta) *Writer {
	s := &Writer{w: w}
	s.summed(le.AppendUint32([]byte(magic), Version))
	s.frame(appendMeta(nil, meta))
	return s
}

// Write adds a chunk, which must not be empty.
func (s *Writer) Write(chunk []byte) error {
	if s.err == nil && (len(chunk) == 0 || len(chunk) > MaxChunk) {
		s.err = fmt.Errorf("a snapshot cannot hold a chunk of %d bytes", len(chunk))
	}
	s.frame(chunk)
	return s.err
}

// Close ends the snapshot. It does not close the stream.
func (s *Writer) Close() error {
	s.frame(nil)
	return s.err
}

func (s *Writer) frame(b []byte) {
	s.put(le.AppendUint32(nil, uint32(len(b))))
	s.summed(b)
}

func (s *Writer) summed(b []byte) {
	s.sum = xxh3.HashSeed(b, s.sum)
	s.put(b)
	s.put(le.AppendUint64(nil, s.sum))
}

func (s *Writer) put(b []byte) {
	if s.err == nil {
		_, s.err = s.w.Write(b)
		s.length += int64(len(b))
	}
}
