package store

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/wal"
)

// errSuperseded ends a snapshot that something newer has overtaken.
var errSuperseded = errors.New("snapshot is out of date: its replica is gone, or has a later one")

// A snapshotSet is the folder of snapshots.
//
// Invariants:
//  1. A replica's file only ever gains a part, or is replaced by one with no lower index.
//  2. It is removed only when the log durably says that the replica is gone.
//  3. If a recovery has ended the replica, a retired file then has at least as much.
type snapshotSet struct {
	fs     vfs.FS
	dir    string
	erode  func(vfs.File)
	bytes  atomic.Int64 // the sum of the files' sizes
	drafts atomic.Uint64
	heads  atomic.Pointer[map[cluster.GroupID]wal.Head] // durable

	retired    *retiredFiles
	extensible sync.Map // of owner and *snapshotFile: the files that may take a delta
	second     sync.Map // of the owners whose files have their second names

	mu    sync.Mutex // held across changes to the folder, so never taken by a loop
	files map[owner]*snapshotFile
	needs needs
}

// An owner is the replica that a snapshot belongs to.
type owner struct {
	group   cluster.GroupID
	replica cluster.ReplicaID
}

// A snapshotFile is one state of a file. It is never changed.
type snapshotFile struct {
	index uint64
	size  int64
	chain snapshot.Chain // zero in the formats that had none
}

const draftSuffix = ".tmp"

func newSnapshotSet(fs vfs.FS, dir string, erode func(vfs.File)) *snapshotSet {
	return &snapshotSet{fs: fs, dir: dir, erode: erode, files: map[owner]*snapshotFile{}}
}

func (s *snapshotSet) newDraft() string {
	return filepath.Join(s.dir, fmt.Sprint(s.drafts.Add(1), draftSuffix))
}

// list removes the drafts of an earlier run, and returns the owners of the
// snapshots. Their names are then durable, whatever that run left undone.
func (s *snapshotSet) list() (owners []owner, err error) {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if o, ok := s.ownerOf(name); ok && !slices.Contains(owners, o) {
			owners = append(owners, o)
		} else if strings.HasSuffix(name, draftSuffix) {
			if err := s.fs.Remove(filepath.Join(s.dir, name)); err != nil {
				return nil, err
			}
		}
	}
	return owners, s.fs.SyncDir(s.dir)
}

func (s *snapshotSet) superseded(o owner) bool {
	return (*s.heads.Load())[o.group].Supersedes(o.replica)
}

// put has commit durably make a snapshot its replica's, and calls then before any
// other can take its place.
func (s *snapshotSet) put(meta disk.SnapshotMeta, chain snapshot.Chain, commit func() error, then func()) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := owner{meta.Group, meta.Replica}
	if s.superseded(o) || s.file(o).index > meta.Index {
		return errSuperseded
	}
	if err := commit(); err != nil {
		return err
	}
	s.note(o, snapshotFile{meta.Index, chain.Size, chain})
	if err := s.needs.add(o); err != nil {
		return err
	}
	then()
	return nil
}

// unlink durably takes path from the file that has it, if any, by calling change.
// The file is held open meanwhile, so that it is not freed all at once.
func (s *snapshotSet) unlink(fs vfs.FS, path string, change func(path string) error) error {
	old, absent := fs.Open(path)
	err := change(path)
	if err == nil {
		err = fs.SyncDir(s.dir)
	}
	if absent == nil && err == nil {
		s.erode(old)
	} else if absent == nil {
		old.Close()
	}
	return err
}

func (s *snapshotSet) note(o owner, f snapshotFile) {
	s.bytes.Add(f.size - s.file(o).size)
	s.files[o] = &f
	if f.chain.Parts > 0 {
		s.extensible.Store(o, &f)
	}
}

// file returns the zero value if o has none.
func (s *snapshotSet) file(o owner) snapshotFile { return *cmp.Or(s.files[o], &snapshotFile{}) }

// sweep removes the snapshots of replicas that are gone.
func (s *snapshotSet) sweep() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for o, f := range s.files {
		if s.superseded(o) {
			if err := s.needs.remove(o); err != nil {
				return err
			}
			if err := s.discard(o, f.index); err != nil {
				return err
			}
			s.bytes.Add(-f.size)
			delete(s.files, o)
			s.extensible.Delete(o)
		}
	}
	for o := range s.needs.owners { // of snapshots that were lost
		if o != allListed && s.superseded(o) {
			if err := s.needs.remove(o); err != nil {
				return err
			}
		}
	}
	return nil
}

// discard takes a snapshot that ends at index out of the snapshot folder.
func (s *snapshotSet) discard(o owner, index uint64) error {
	if s.mustRetire(o, index) {
		return s.retired.adopt(s.path(o), retiredStem(o))
	}
	return s.unlink(s.fs, s.path(o), func(path string) error { return unlessBadInode(s.fs.Remove(path)) })
}

// mustRetire reports whether a snapshot is of a replica that a recovery has ended, and has not been
// saved. The node may have been unable to read it at the time, or its volume may have been away.
func (s *snapshotSet) mustRetire(o owner, index uint64) bool {
	return (*s.heads.Load())[o.group].State.Generation.Ended(o.replica) && !s.retired.covers(o, index)
}

// logChanged runs on the log's writer.
func (s *Store) logChanged(v wal.View) {
	s.snapshotSet.heads.Store(&v.Heads)
	s.planner.see(v)
	signal(s.sweep)
}

func (s *Store) sweepSnapshots() {
	for {
		select {
		case <-s.sweep:
			if err := s.snapshotSet.sweep(); err != nil {
				s.log.Fail(err)
			}
		case <-s.closed:
			return
		}
	}
}

// signal leaves a token in c, unless one is there.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
