package backup

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
)

// A Summary describes a backup that has been read or written.
type Summary struct {
	Header
	Bytes int64 `json:"bytes"`
}

// A scanner checks a backup from start to end, a group at a time.
type scanner struct {
	Summary // Bytes is how many it has read
	in      io.Reader
	next    int               // group
	meta    disk.SnapshotMeta // of the one before
}

// newScanner reads the header. The scanner is never nil.
func newScanner(in io.Reader) (*scanner, error) {
	s := &scanner{in: bufio.NewReader(in)}
	err := s.snapshot(headerMeta.Group, io.Discard, func(text []byte) error { return json.Unmarshal(text, &s.Header) })
	if err == nil && s.Groups < 1 {
		err = errors.New("its header lists no groups")
	}
	return s, err
}

// ReadHeader reads only the beginning of a backup.
func ReadHeader(in io.Reader) (Header, error) {
	s, err := newScanner(in)
	return s.Header, err
}

func (s *scanner) Read(b []byte) (int, error) {
	n, err := s.in.Read(b)
	s.Bytes += int64(n)
	return n, err
}

// group checks the next group, and copies its bytes to w. After the last, the input must end.
func (s *scanner) group(w io.Writer) error { return s.groupBy(w, checkFormat) }

// load is group, and also loads the group as a restore would.
func (s *scanner) load() (*kv.State, error) {
	g := cluster.GroupID(s.next)
	loader := kv.NewLoader(g, kv.Heap, rand.Uint64())
	defer loader.Close()
	err := s.groupBy(io.Discard, func(chunk []byte) error { return cmp.Or(checkFormat(chunk), loader.Load(chunk)) })
	if err != nil {
		return nil, err
	}
	state, err := loader.Finish()
	if err != nil {
		return nil, fmt.Errorf("group %d: %w", g, err)
	}
	return state, nil
}

func (s *scanner) groupBy(w io.Writer, check func(chunk []byte) error) error {
	if err := s.snapshot(cluster.GroupID(s.next), w, check); err != nil {
		return fmt.Errorf("group %d: %w", s.next, err)
	}
	s.next++
	if s.next < s.Groups {
		return nil
	}
	if n, _ := io.ReadFull(s.in, make([]byte, 1)); n > 0 {
		return errors.New("it goes on after its last group")
	}
	return nil
}

func (s *scanner) snapshot(g cluster.GroupID, w io.Writer, use func(chunk []byte) error) error {
	r, err := snapshot.NewReader(io.TeeReader(s, w))
	if err != nil {
		return err
	}
	s.meta = r.Meta
	if r.Meta.Group != g {
		return fmt.Errorf("group %d is out of place", r.Meta.Group)
	}
	if r.Meta.Replica != s.Tie {
		return errors.New("it belongs to another backup")
	}
	if at, ok := s.Cut[g]; ok && at.Index != r.Meta.Index && s.Apart == "" {
		s.Apart = fmt.Sprintf("group %d was copied later", g)
	}
	for {
		chunk, err := r.Next()
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return err
		}
		if err := use(chunk); err != nil {
			return err
		}
	}
}

func checkFormat(chunk []byte) error {
	if err := kv.CheckFormat(chunk); err != nil {
		return fmt.Errorf("%w; use a newer release", err)
	}
	return nil
}
