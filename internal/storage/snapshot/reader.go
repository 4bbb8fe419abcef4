package snapshot

import (
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/core/disk"
)

// A Reader reads one snapshot, and not a byte beyond it.
type Reader struct {
	Meta disk.SnapshotMeta

	r      io.Reader
	offset int64
	sum    uint64
	buf    []byte
	err    error
}

// NewReader reads a snapshot's meta from r. It fails with [ErrDamaged],
// [ErrTooNew] or r's error.
func NewReader(r io.Reader) (*Reader, error) {
	s := &Reader{r: r}
	b, err := s.summed(8)
	if err != nil {
		return nil, err
	}
	if string(b[:4]) != magic {
		return nil, fmt.Errorf("%w: it does not begin like a snapshot", ErrDamaged)
	}
	version := le.Uint32(b[4:])
	if version > Version {
		return nil, fmt.Errorf("%w (format %d; this release reads %d)", ErrTooNew, version, Version)
	}
	if b, err = s.frame(); err != nil {
		return nil, err
	}
	if s.Meta, err = parseMeta(b, version); err != nil {
		return nil, err
	}
	return s, nil
}

// Next returns the next chunk, verified, and valid until the next call. It
// returns io.EOF only at the end of a whole snapshot.
func (s *Reader) Next() (chunk []byte, err error) {
	if s.err == nil {
		if chunk, s.err = s.frame(); s.err == nil && len(chunk) == 0 {
			s.err = io.EOF
		}
	}
	return chunk, s.err
}

func (s *Reader) frame() ([]byte, error) {
	b, err := s.read(4)
	if err != nil {
		return nil, err
	}
	n := le.Uint32(b)
	if n > MaxChunk {
		return nil, fmt.Errorf("%w: impossible length before byte %d", ErrDamaged, s.offset)
	}
	return s.summed(int(n))
}

func (s *Reader) summed(n int) ([]byte, error) {
	b, err := s.read(n + 8)
	if err != nil {
		return nil, err
	}
	if s.sum = xxh3.HashSeed(b[:n], s.sum); s.sum != le.Uint64(b[n:]) {
		return nil, fmt.Errorf("%w: wrong checksum before byte %d", ErrDamaged, s.offset)
	}
	return b[:n], nil
}

func (s *Reader) read(n int) ([]byte, error) {
	s.buf = slices.Grow(s.buf[:0], n)[:n]
	got, err := io.ReadFull(s.r, s.buf)
	s.offset += int64(got)
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		err = fmt.Errorf("%w: cut short at byte %d", ErrDamaged, s.offset)
	}
	return s.buf, err
}
