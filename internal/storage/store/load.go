package store

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// A loaded is a snapshot file found at a start.
type loaded struct {
	owner
	meta   disk.SnapshotMeta
	size   int64
	state  *kv.State // nil unless the file has been read, and is intact
	played playback  // of state
	damage error
}

// read opens l's file and passes it to use. Damage is noted, not returned.
func (s *Store) read(l *loaded, use func(*snapshot.Reader) error) error {
	path := s.shelf.path(l.owner)
	file, err := openPages(s.opts.FS, path)
	if err == nil {
		defer file.close()
		err = l.readFrom(file, use)
		l.size = file.offset
	}
	if err == nil {
		return nil
	}
	err = fmt.Errorf("%s: %w", path, err)
	if errors.Is(err, snapshot.ErrDamaged) || vfs.Unreadable(err) {
		l.damage = err
		return nil
	}
	return err
}

func (l *loaded) readFrom(file io.Reader, use func(*snapshot.Reader) error) error {
	r, err := snapshot.NewReader(file)
	if err != nil {
		return err
	}
	if (owner{r.Meta.Group, r.Meta.Replica}) != l.owner {
		return fmt.Errorf("%w: it is of replica %d of group %d", snapshot.ErrDamaged, r.Meta.Replica, r.Meta.Group)
	}
	l.meta = r.Meta
	return use(r)
}

func (s *Store) loadMeta(l *loaded) error {
	return s.read(l, func(*snapshot.Reader) error { return nil })
}

func (s *Store) loadState(l *loaded) error {
	return s.read(l, func(r *snapshot.Reader) (err error) {
		if l.state, err = s.stateOf(r); err != nil {
			return err
		}
		l.played = s.newPlayback(l)
		return nil
	})
}

// Load reads a snapshot of g, such as the file of another node's retired replica.
func (s *Store) Load(g cluster.GroupID, file io.Reader) (*kv.State, error) {
	r, err := snapshot.NewReader(file)
	if err != nil {
		return nil, err
	} else if r.Meta.Group != g {
		return nil, fmt.Errorf("%w: it is of group %d", snapshot.ErrDamaged, r.Meta.Group)
	}
	return s.stateOf(r)
}

func (s *Store) stateOf(r *snapshot.Reader) (state *kv.State, err error) {
	loader := kv.NewLoader(r.Meta.Group, s.opts.Memory, rand.Uint64())
	err = feed(loader, r)
	if err == nil {
		state, err = loader.Finish()
	}
	if err != nil {
		loader.Close()
	}
	return state, err
}

func feed(loader *kv.Loader, r *snapshot.Reader) error {
	for {
		chunk, err := r.Next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if err := loader.Load(chunk); err != nil {
			return err
		}
	}
}

func (l *loaded) discard() {
	if l.state != nil {
		l.state.Close()
		l.state = nil
	}
}
