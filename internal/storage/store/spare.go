package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// This file keeps spares. A spare is a snapshot that belongs to no replica: the log knows nothing
// of it, and no start makes a replica of it. Calls that change one group's spare must not overlap.

const spareName = "%d.spare"

// spareMargin is the room that writing a spare leaves for the log.
const spareMargin = 16 << 20

type spares struct {
	mu      sync.Mutex
	metas   map[cluster.GroupID]disk.SnapshotMeta
	writing atomic.Int64 // the expected bytes of those under way
}

func (s *Store) sparePath(g cluster.GroupID) string {
	return filepath.Join(s.shelf.dir, fmt.Sprintf(spareName, g))
}

// Spares describes the spares that are durable. It reads only memory.
func (s *Store) Spares() map[cluster.GroupID]disk.SnapshotMeta {
	s.spares.mu.Lock()
	defer s.spares.mu.Unlock()
	return maps.Clone(s.spares.metas)
}

// KeepSpare durably makes the chunks from next its group's spare. They come to about size bytes.
// A failure leaves the earlier spare, and does not fail the store.
func (s *Store) KeepSpare(meta disk.SnapshotMeta, size int64, next func() (chunk []byte, last bool, err error)) error {
	need := s.spares.writing.Add(size) + spareMargin
	defer s.spares.writing.Add(-size)
	if free, err := s.opts.FS.Free(s.shelf.dir); err == nil && free < need {
		return fmt.Errorf("%w: %s has %d MiB left, and needs %d", ErrFull, s.shelf.dir, free>>20, need>>20+1)
	}
	name := s.shelf.newDraft()
	err := s.writeSpare(name, meta, next)
	if err == nil {
		err = s.shelf.unlink(s.sparePath(meta.Group), func(path string) error { return s.opts.FS.Rename(name, path) })
	}
	if err != nil {
		_ = s.opts.FS.Remove(name) // or else the next start does
		return err
	}
	s.spares.mu.Lock()
	defer s.spares.mu.Unlock()
	s.spares.metas[meta.Group] = meta
	return nil
}

func (s *Store) writeSpare(name string, meta disk.SnapshotMeta, next func() ([]byte, bool, error)) error {
	file, err := s.opts.FS.Create(name)
	if err != nil {
		return err
	}
	defer file.Close()
	var size int64
	var failure error
	out := pageWriter{full: func(p *page) {
		_, err := file.WriteAt(vfs.Pad(p.data), size)
		size, failure = size+int64(len(p.data)), cmp.Or(failure, err)
		pages.Put(p)
	}}
	encoder := snapshot.NewWriter(&out, meta)
	for last := false; !last && failure == nil; {
		var chunk []byte
		if chunk, last, err = next(); err != nil {
			return err
		}
		if err := encoder.Write(chunk); err != nil {
			return err
		}
	}
	err = encoder.Close()
	out.flush()
	if err := cmp.Or(failure, err); err != nil {
		return err
	}
	return finish(file, size)
}

// LoadSpare reads g's spare. One that cannot be read is kept, but not listed until the next start.
func (s *Store) LoadSpare(g cluster.GroupID) (state *kv.State, err error) {
	err = s.readSpare(g, func(r *snapshot.Reader) error {
		loader := kv.NewLoader(g, s.opts.Memory, rand.Uint64())
		err := feed(loader, r)
		if err == nil {
			state, err = loader.Finish()
		}
		if err != nil {
			loader.Close()
		}
		return err
	})
	if err != nil {
		s.unlistSpare(g)
	}
	return state, err
}

// DropSpare removes g's spare.
func (s *Store) DropSpare(g cluster.GroupID) error {
	s.unlistSpare(g)
	if err := s.shelf.unlink(s.sparePath(g), s.opts.FS.Remove); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *Store) unlistSpare(g cluster.GroupID) {
	s.spares.mu.Lock()
	defer s.spares.mu.Unlock()
	delete(s.spares.metas, g)
}

func (s *Store) readSpare(g cluster.GroupID, use func(*snapshot.Reader) error) error {
	file, err := openPages(s.opts.FS, s.sparePath(g))
	if err != nil {
		return err
	}
	defer file.close()
	r, err := snapshot.NewReader(file)
	if err == nil && r.Meta.Group != g {
		err = fmt.Errorf("%w: it is of group %d", snapshot.ErrDamaged, r.Meta.Group)
	}
	if err == nil {
		err = use(r)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", s.sparePath(g), err)
	}
	return nil
}

// findSpares lists the spares of earlier runs.
func (s *Store) findSpares() error {
	s.spares.metas = map[cluster.GroupID]disk.SnapshotMeta{}
	names, err := s.opts.FS.List(s.shelf.dir)
	for _, name := range names {
		var g cluster.GroupID
		if _, bad := fmt.Sscanf(name, spareName, &g); bad != nil || fmt.Sprintf(spareName, g) != name {
			continue
		}
		if err := s.readSpare(g, func(r *snapshot.Reader) error { s.spares.metas[g] = r.Meta; return nil }); err != nil {
			s.opts.Logger.Warn("a spare copy of a group cannot be read", "group", g, "err", err)
		}
	}
	return err
}
