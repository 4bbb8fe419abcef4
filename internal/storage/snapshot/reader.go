package snapshot

import (
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/core/disk"
)

// A Reader reads one snapshot, and not a byte beyond it. Or it reads a chain, as if that were one snapshot.
type Reader struct {
	Meta  disk.SnapshotMeta // in a chain, of the part that is being read
	Chain Chain             // up to that part; zero if there is no chain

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
	version, length, err := s.preamble()
	if err == nil && length == headMark {
		version, length, err = s.firstHead()
	}
	if err == nil {
		s.Meta, err = s.meta(version, length)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// preamble also reads the length that follows it.
func (s *Reader) preamble() (version, length uint32, err error) {
	s.sum = 0
	b, err := s.summed(8)
	if err != nil {
		return 0, 0, err
	}
	if string(b[:4]) != magic {
		return 0, 0, fmt.Errorf("%w: it does not begin like a snapshot", ErrDamaged)
	}
	version = le.Uint32(b[4:])
	if version > Version {
		return 0, 0, fmt.Errorf("%w (format %d; this release reads %d)", ErrTooNew, version, Version)
	}
	length, err = s.length()
	return version, length, err
}

// firstHead reads the rest of a chain's first head, and then its snapshot's preamble.
func (s *Reader) firstHead() (version, length uint32, err error) {
	rest, err := s.read(HeadSize - preambleSize - 4)
	if err != nil {
		return 0, 0, err
	}
	chain, ok := Chain{}.follow(slices.Concat(le.AppendUint32(make([]byte, preambleSize), headMark), rest))
	if !ok {
		return 0, 0, fmt.Errorf("%w: wrong checksum in its head", ErrDamaged)
	}
	s.Chain = chain
	return s.preamble()
}

func (s *Reader) meta(version, length uint32) (disk.SnapshotMeta, error) {
	b, err := s.frame(length)
	if err != nil {
		return disk.SnapshotMeta{}, err
	}
	return parseMeta(b, version)
}

// beginPart reads the meta of a part other than the first.
func (s *Reader) beginPart() error {
	version, length, err := s.preamble()
	if err != nil {
		return err
	}
	meta, err := s.meta(version, length)
	if err != nil {
		return err
	}
	if meta.Group != s.Meta.Group || meta.Replica != s.Meta.Replica || meta.Index < s.Meta.Index {
		return fmt.Errorf("%w: the part before byte %d is out of place", ErrDamaged, s.offset)
	}
	s.Meta = meta
	return nil
}

// nextPart goes on from the end of a snapshot. It returns io.EOF if no part follows.
func (s *Reader) nextPart() error {
	if s.Chain.Parts == 0 {
		return io.EOF
	}
	if s.offset != s.Chain.Size || s.sum != s.Chain.bodySum {
		return fmt.Errorf("%w: the part before byte %d does not match its head", ErrDamaged, s.offset)
	}
	_, err := io.CopyN(io.Discard, s.r, s.Chain.NextHead()-s.offset)
	if err == nil {
		s.Chain, err = s.Chain.readNext(s.r)
	}
	if err != nil {
		return err
	}
	s.offset = s.Chain.Size - s.Chain.length
	return s.beginPart()
}

// Next returns the next chunk, verified, and valid until the next call. It
// returns io.EOF only at the end of a whole snapshot or chain.
func (s *Reader) Next() (chunk []byte, err error) {
	for s.err == nil && len(chunk) == 0 {
		var length uint32
		length, s.err = s.length()
		if s.err == nil {
			chunk, s.err = s.frame(length)
		}
		if s.err == nil && length == 0 {
			s.err = s.nextPart()
		}
	}
	return chunk, s.err
}

func (s *Reader) length() (uint32, error) {
	b, err := s.read(4)
	return le.Uint32(b), err
}

func (s *Reader) frame(length uint32) ([]byte, error) {
	if length > MaxChunk {
		return nil, fmt.Errorf("%w: impossible length before byte %d", ErrDamaged, s.offset)
	}
	return s.summed(int(length))
}

func (s *Reader) summed(n int) ([]byte, error) {
	b, err := s.read(n + 8)
	if err != nil {
		return nil, err
	}
	s.sum = xxh3.HashSeed(b[:n], s.sum)
	if s.sum != le.Uint64(b[n:]) {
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
