package store

import (
	"cmp"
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
	chain  snapshot.Chain
	state  *kv.State // nil unless the file has been read, and is intact
	played playback  // of state
	damage error
}

// read opens l's file and passes it to use, which sets l.meta. Damage is noted, not returned.
func (s *Store) read(l *loaded, use func(*pageReader) error) error {
	path := s.snapshotSet.path(l.owner)
	file, err := openPages(s.fs, path)
	if err == nil {
		defer file.close()
		err = use(file)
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

// setMeta fails if meta is of another replica.
func (l *loaded) setMeta(meta disk.SnapshotMeta) error {
	if (owner{meta.Group, meta.Replica}) != l.owner {
		return fmt.Errorf("%w: it is of replica %d of group %d", snapshot.ErrDamaged, meta.Replica, meta.Group)
	}
	l.meta = meta
	return nil
}

func (s *Store) loadMeta(l *loaded) error {
	return s.read(l, func(file *pageReader) error {
		meta, err := file.lastMeta()
		if err != nil {
			return err
		}
		return l.setMeta(meta)
	})
}

func (s *Store) loadState(l *loaded) error {
	return s.read(l, func(file *pageReader) error {
		r, err := snapshot.NewReader(file)
		if err != nil {
			return err
		}
		l.state, err = s.stateOf(r)
		if err != nil {
			return err
		}
		err = l.setMeta(r.Meta)
		if err == nil && r.Chain.Parts > 1 {
			err = file.file.Sync() // the last process may have died before it synced the last head
		}
		if err != nil {
			l.discard()
			return err
		}
		l.size, l.chain = cmp.Or(r.Chain.Size, file.offset), r.Chain
		l.state.MarkSaved(l.meta.Index)
		l.played = newPlayback(l, s.opts.Apply)
		return nil
	})
}

// Load reads a snapshot of g that ends at index, such as the file of another node's retired replica.
func (s *Store) Load(g cluster.GroupID, index uint64, file io.Reader) (*kv.State, error) {
	r, err := snapshot.NewReader(file)
	if err != nil {
		return nil, err
	} else if r.Meta.Group != g {
		return nil, fmt.Errorf("%w: it is of group %d", snapshot.ErrDamaged, r.Meta.Group)
	}
	state, err := s.stateOf(r)
	if err != nil {
		return nil, err
	}
	if err := endsAt(r, index); err != nil {
		state.Close()
		return nil, err
	}
	return state, nil
}

// endsAt checks a file that r has read to its end. A chain may have lost parts since it was listed.
func endsAt(r *snapshot.Reader, index uint64) error {
	if r.Meta.Index != index {
		return fmt.Errorf("%w: it ends at index %d, and not %d", snapshot.ErrDamaged, r.Meta.Index, index)
	}
	return nil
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
