package store

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// This file keeps retired replicas. Each is a snapshot that the log knows nothing of, and of which no start makes a
// replica. Its name is never used twice, its contents never change, and only an operator removes it.

const (
	retiredSuffix   = ".retired"
	spareSuffix     = ".spare"     // as older releases named them
	unappliedSuffix = ".unapplied" // in a snapshot's format, with one Raft entry in each chunk

	// retiredMargin is the room that retiring a replica leaves for the log.
	retiredMargin = 16 << 20
)

// A Retired is the file of a retired replica.
type Retired struct {
	Name string
	disk.SnapshotMeta
}

// retiredFiles lists the retired replicas that are not known to be unreadable.
type retiredFiles struct {
	fs       vfs.FS
	dir      string
	log      *slog.Logger
	newDraft func() string // returns a new path for a temporary file
	writing  atomic.Int64  // the expected bytes of those under way

	mu    sync.Mutex // never held while waiting for the disk
	files []Retired
}

func retiredStem(o owner) string {
	return fmt.Sprintf("%d-%d-%016x", o.group, o.replica, rand.Uint64())
}

// find lists those of earlier runs.
func (f *retiredFiles) find() error {
	names, err := f.fs.List(f.dir)
	for _, name := range names {
		if suffix := filepath.Ext(name); suffix == retiredSuffix || suffix == spareSuffix {
			f.add(name)
		}
	}
	return err
}

// adopt durably makes the synced snapshot at path a retired replica.
func (f *retiredFiles) adopt(path, stem string) error {
	name := stem + retiredSuffix
	if err := f.fs.Rename(path, filepath.Join(f.dir, name)); err != nil {
		if _, stat := f.fs.Stat(path); vfs.BadInode(stat) { // it holds nothing that can be read, and stays where it is
			return unlessBadInode(err)
		}
		return err
	}
	if err := f.fs.SyncDir(f.dir); err != nil {
		return err
	}
	f.log.Warn("a retired replica is kept, until an operator removes it", "file", filepath.Join(f.dir, name))
	f.add(name)
	return nil
}

func (f *retiredFiles) add(name string) {
	_ = f.read(name, func(file *pageReader) error { // which logs a failure
		meta, err := file.lastMeta()
		if err != nil {
			return err
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.files = append(f.files, Retired{name, meta})
		return nil
	})
}

func (f *retiredFiles) list() []Retired {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.files)
}

func (f *retiredFiles) forget(name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.files = slices.DeleteFunc(f.files, func(r Retired) bool { return r.Name == name })
}

// lookup fails unless name is listed. A name may come from another node, so no other is made a path.
func (f *retiredFiles) lookup(name string) (Retired, error) {
	for _, r := range f.list() {
		if r.Name == name {
			return r, nil
		}
	}
	return Retired{}, fmt.Errorf("this node has no retired replica %.80q", name)
}

// covers reports whether some file has o's state at index, or later.
func (f *retiredFiles) covers(o owner, index uint64) bool {
	return slices.ContainsFunc(f.list(), func(r Retired) bool { return owner{r.Group, r.Replica} == o && r.Index >= index })
}

// read passes a file to use. If that fails the file is kept, but not listed until the next start.
func (f *retiredFiles) read(name string, use func(*pageReader) error) (err error) {
	path := filepath.Join(f.dir, name)
	defer func() {
		if err != nil {
			f.log.Warn("a retired replica cannot be read", "file", path, "err", err)
			f.forget(name)
		}
	}()
	file, err := openPages(f.fs, path)
	if err != nil {
		return err
	}
	defer file.close()
	return use(file)
}

// Retired lists the retired replicas. It reads only memory.
func (s *Store) Retired() []Retired { return s.snapshotSet.retired.list() }

// ForgetRemovedRetired takes note of the retired replicas that an operator has removed.
func (s *Store) ForgetRemovedRetired() {
	listed := s.Retired()
	if len(listed) == 0 {
		return
	}
	names, err := s.fs.List(s.snapshotSet.dir)
	for _, r := range listed {
		if _, there := slices.BinarySearch(names, r.Name); err == nil && !there {
			s.snapshotSet.retired.forget(r.Name)
		}
	}
}

// KeepRetired durably saves a replica: the chunks of its state, which come from next and to about
// size bytes, and the entries that it has not applied. A failure does not fail the store.
func (s *Store) KeepRetired(meta disk.SnapshotMeta, size int64, next func() (chunk []byte, last bool, err error), unapplied []*raftpb.Entry) error {
	return s.snapshotSet.retired.keep(meta, size, next, unapplied)
}

func (f *retiredFiles) keep(meta disk.SnapshotMeta, size int64, next func() (chunk []byte, last bool, err error), unapplied []*raftpb.Entry) error {
	need := f.writing.Add(size) + retiredMargin
	defer f.writing.Add(-size)
	if free, err := f.fs.Free(f.dir); err == nil && free < need {
		return fmt.Errorf("%w: %s has %d MiB left, and needs %d", ErrFull, f.dir, free>>20, need>>20+1)
	}
	draft, stem := f.newDraft(), retiredStem(owner{meta.Group, meta.Replica})
	err := f.writeChunks(draft, meta, func(write func([]byte) error) error {
		for {
			chunk, last, err := next()
			if err != nil {
				return err
			}
			if err := write(chunk); err != nil || last {
				return err
			}
		}
	})
	if err == nil && len(unapplied) > 0 {
		err = f.keepUnapplied(stem, meta, func(keep func([]*raftpb.Entry) error) error { return keep(unapplied) })
	}
	if err == nil {
		err = f.adopt(draft, stem)
	}
	if err != nil {
		_ = f.fs.Remove(draft) // or else the next start does
	}
	return err
}

// keepUnapplied saves the entries that read passes to keep. It leaves the sync of the folder to its caller.
func (f *retiredFiles) keepUnapplied(stem string, meta disk.SnapshotMeta, read func(keep func([]*raftpb.Entry) error) error) error {
	draft := f.newDraft()
	err := f.writeChunks(draft, meta, func(write func([]byte) error) error {
		return read(func(entries []*raftpb.Entry) error {
			for _, e := range entries {
				chunk, err := proto.Marshal(e)
				if err != nil {
					return err
				}
				if err := write(chunk); err != nil {
					return err
				}
			}
			return nil
		})
	})
	if err == nil {
		err = f.fs.Rename(draft, filepath.Join(f.dir, stem+unappliedSuffix))
	}
	if err != nil {
		_ = f.fs.Remove(draft) // or else the next start does
	}
	return err
}

// writeChunks makes a synced file of the chunks that fill passes to write.
func (f *retiredFiles) writeChunks(name string, meta disk.SnapshotMeta, fill func(write func([]byte) error) error) error {
	file, err := f.fs.Create(name)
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
	err = fill(func(chunk []byte) error {
		err := encoder.Write(chunk)
		return cmp.Or(failure, err)
	})
	if err != nil {
		return err
	}
	err = encoder.Close()
	out.flush()
	if err := cmp.Or(failure, err); err != nil {
		return err
	}
	return finish(file, size)
}

// LoadRetired returns a retired replica's state.
func (s *Store) LoadRetired(name string) (state *kv.State, err error) {
	listed, err := s.snapshotSet.retired.lookup(name)
	if err != nil {
		return nil, err
	}
	err = s.snapshotSet.retired.read(name, func(file *pageReader) (err error) {
		state, err = s.Load(listed.Group, listed.Index, file)
		return err
	})
	return state, err
}

// VerifyRetired reads all of a listed file, and reports whether it is whole.
func (s *Store) VerifyRetired(name string) bool {
	listed, err := s.snapshotSet.retired.lookup(name)
	if err != nil {
		return false
	}
	err = s.snapshotSet.retired.read(name, func(file *pageReader) error {
		r, err := snapshot.NewReader(file)
		for err == nil {
			_, err = r.Next()
		}
		if err == io.EOF {
			return endsAt(r, listed.Index)
		}
		return err
	})
	return err == nil
}

// ReadRetired returns size bytes of a retired replica's file, or fewer at its end. Both numbers must be whole blocks.
func (s *Store) ReadRetired(name string, offset int64, size int) ([]byte, error) {
	if _, err := s.snapshotSet.retired.lookup(name); err != nil {
		return nil, err
	}
	file, err := s.fs.Open(filepath.Join(s.snapshotSet.dir, name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	buf := vfs.Buffer(size)
	n, err := file.ReadAt(buf, offset)
	if err != nil && err != io.EOF {
		return nil, err
	}
	return buf[:n], nil
}
