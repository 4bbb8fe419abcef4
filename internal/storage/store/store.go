// Package store is a node's data directory, and the [disk.Disk] of a real node.
//
//	LOCK                             held by the process that uses the directory
//	log/<number>.wal                 the log of all groups (package wal)
//	log/<number>.aside               says that a newer log follows one that was set aside
//	log/end                          says how far the log has been durable, and has a copy of its last batch if that is small
//	log/reserve                      holds room for a time when the disk is full; it has no contents
//	log/knows-<token>                says that this log has been the current one under that token
//	log/knows-<token>-<group>        says that the group's replica has been made blank for another log's token
//	log/old-tokens                   says the same of earlier tokens, one a line
//	log/run-<token>                  says that the running process uses this log
//	log/needs-<group>-<replica>      says that the log relies on that snapshot
//	snapshots/<group>-<replica>.snap a replica's snapshot, and the deltas since (package snapshot)
//	snapshots/<name>.2.snap          takes the place of <name>.snap, if the inode of that is damaged
//	snapshots/<name>.retired         the state of a replica whose history a recovery has ended; only an operator removes it
//	snapshots/<name>.unapplied       the entries in that replica's log that it did not know to be committed, or that were away when it was retired
//	snapshots/<group>.spare          a retired replica, as older releases named it
//	current-<group>-<token>          says which log is the group's current one; its replica is blank in any other
//	start-<number>                   also in log; says when that folder last gave up other logs
//	folder-<label>                   also in log and snapshots; says that the three belong together
//	chain-<number>                   also in log; ties the two to the node's sync mark (package syncmark)
//	<name>                           small files, such as the node's identity
//
// A snapshot takes effect in three durable steps. The records that say what its replica is
// reach the log; its file gets its name, or a delta its head; and the log notes its index, ahead of any entries that wait.
// Only the last lets the log drop entries, so a start always finds a snapshot
// at least as new as the log expects, or knows that one has been lost.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/syncmark"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/wal"
)

// DefaultLogBudget is the LogBudget of Options that give none.
const DefaultLogBudget = 64 << 20

// Options configure a Store. Each has a default.
type Options struct {
	FS     vfs.FS
	Memory kv.Memory // for recovered states; used by several goroutines at once
	Logger *slog.Logger

	// LogBudget is the size to which the log may grow before snapshots cut it
	// back. It is raised as the snapshots grow,
	// and lowered if the disk has no room for it.
	LogBudget int64

	// Apply has Open apply the committed entries as it reads them. Without it they are
	// returned as they are, whatever their format, and must all fit in memory.
	Apply bool

	// Marks is the place for the sync mark. Without one, no start can prove that its folder is current.
	Marks string

	// ObserveSync is told how long each batch took to write and sync. It must not block.
	ObserveSync func(time.Duration)

	// Accept, if set, may refuse the directory before Open changes it. It can read the
	// small files, and is told whether there is any replica, tombstone or retired replica.
	Accept func(readFile func(name string) ([]byte, error), used bool) error

	// HeldElsewhere, if set, is given the groups whose replay has met an ambiguous entry. It returns those that serve without this
	// node. Their replicas are set aside like ones that cannot be read, and so get their data from a replica that did not have to guess.
	HeldElsewhere func([]cluster.GroupID) []cluster.GroupID
	Guessed       []cluster.GroupID // it is given these too: an earlier start has guessed at them, and may have saved that
}

// A Replica is what a Store holds of one group at a start.
type Replica struct {
	disk.Saved
	KV *kv.State // nil if there is no snapshot
}

// A Store is safe for use by several goroutines.
type Store struct {
	folder
	opts        Options
	impatient   vfs.FS      // is fs, but the sync of a folder does not wait for room
	byPath      vfs.FS      // sees what is mounted now
	held        []io.Closer // the pins of the data folder and the log's, and the lock
	log         *wal.Log
	mark        *syncmark.Mark
	snapshotSet *snapshotSet
	planner     planner
	underWay    underWay
	pacer       *pacer
	logThrottle logThrottle
	logCeiling  logCeiling
	opened      time.Time
	reserve     *vfs.Reserve
	logTokens   logTokens
	shelves     shelves
	wake        atomic.Pointer[func()]

	logEroder, snapshotEroder *eroder

	meters
	filesMu sync.Mutex // one WriteFile at a time

	mu      sync.Mutex // orders the start of workers with Close
	closed  chan struct{}
	workers sync.WaitGroup
	sweep   chan struct{} // some snapshot may have been superseded

	listing listing // the latest, for measureSpace
}

var _ disk.Disk = (*Store)(nil)

// Open locks dir, making it if need be, and returns the replicas and tombstones
// that it holds, in order of group.
//
// Damage is logged, not returned: a replica that may have lost something comes
// back durably Blank, with only what is certainly intact. If a file could
// not be read, what that costs is set aside, and each later Open tries to bring it back.
// Open fails if it can neither read the log nor find all the snapshots that it needs.
func Open(dir string, o Options) (*Store, []Replica, error) {
	o.FS = cmp.Or[vfs.FS](o.FS, vfs.OS{Logger: o.Logger})
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.LogBudget = cmp.Or(o.LogBudget, DefaultLogBudget)
	o.Memory = cmp.Or(o.Memory, kv.Heap)
	s := &Store{folder: folder{o.FS, dir}, opts: o, opened: time.Now(), byPath: o.FS, mark: new(syncmark.Mark), closed: make(chan struct{}), sweep: make(chan struct{}, 1)}
	if err := s.claim(); err != nil {
		s.release()
		return nil, nil, err
	}
	s.logEroder, s.snapshotEroder = s.newEroder(), s.newEroder()
	s.snapshotSet = newSnapshotSet(s.fs, s.snapshotDir(), s.snapshotEroder.erode)
	s.snapshotSet.retired = &retiredFiles{fs: s.fs, dir: s.snapshotSet.dir, log: s.opts.Logger, newDraft: s.snapshotSet.newDraft}
	s.logTokens.folder = &s.folder
	s.snapshotSet.needs = needs{fs: s.fs, dir: s.logDir()}
	s.pacer, s.shelves.turn = s.newPacer(), make(chan struct{}, 1)
	s.measureSpace()
	s.planner.init(s.budget)
	s.planner.crowded = &s.logThrottle.on
	replicas, err := s.recover()
	if err != nil {
		s.release()
		return nil, nil, fmt.Errorf("cannot use data directory %s: %w", dir, err)
	}
	s.listing = listing{} // the recovery has removed files
	s.measureSpace()
	s.keepReserve()
	s.spawn(s.watch)
	s.spawn(s.sweepSnapshots)
	return s, replicas, nil
}

// claim pins and locks the directory. The snapshots are not pinned: one that
// is written to a volume that was mounted late is where the next start looks for it.
func (s *Store) claim() error {
	fs := s.fs
	if err := cmp.Or(fs.MkdirAll(s.logDir()), fs.MkdirAll(s.snapshotDir())); err != nil {
		return fmt.Errorf("cannot make data directory: %w", err)
	}
	for _, dir := range []string{s.dir, s.logDir()} {
		pinned, pin, err := vfs.Pin(fs, dir)
		if err != nil {
			return fmt.Errorf("cannot use data directory %s: %w", s.dir, err)
		}
		fs, s.held = pinned, append(s.held, pin)
	}
	lock, err := fs.Lock(filepath.Join(s.dir, "LOCK"))
	if errors.Is(err, vfs.ErrLocked) {
		return fmt.Errorf("data directory %s is %w: stop that node, or give this one another directory", s.dir, vfs.ErrLocked)
	} else if err != nil {
		return err
	}
	vfs.AwaitWrites(fs, s.logDir())
	s.reserve = vfs.NewReserve(vfs.Gentle(fs), filepath.Join(s.logDir(), reserveFile))
	redo := newRedoFS(s.reserve, s.dir, s.logDir(), s.snapshotDir())
	s.fs, s.impatient, s.held = patientFS{redo, s.whenRoom}, redo, append(s.held, lock)
	return nil
}

func (s *Store) release() error {
	err := s.mark.Close()
	for _, c := range s.held {
		err = errors.Join(err, c.Close())
	}
	return err
}

// Append implements [disk.Disk]. The record may wait for the next [Store.Kick].
func (s *Store) Append(r disk.Record) disk.Ticket { return s.log.Append(r) }

// Kick has what was appended written and synced.
func (s *Store) Kick() { s.log.Kick() }

// Sync waits until all that was appended is durable.
func (s *Store) Sync() error { return s.log.Sync() }

// Durable implements [disk.Disk].
func (s *Store) Durable() disk.Ticket { return s.log.Durable() }

// Notify has wake called whenever Durable rises, a snapshot writer gets room or
// ends, or the disk fails. It replaces any earlier function, and must not block.
func (s *Store) Notify(wake func()) { s.wake.Store(&wake) }

func (s *Store) notify() {
	if wake := s.wake.Load(); wake != nil {
		(*wake)()
	}
}

// spawn runs work in a goroutine that Close waits for, unless it is too late.
func (s *Store) spawn(work func()) (ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-s.closed:
		return false
	default:
		s.workers.Go(work)
		return true
	}
}

// closeTimeout is how long Close waits for the disk.
const closeTimeout = 3 * time.Second

// Close makes what was appended durable, and gives up snapshots that are not
// committed. If the disk has stalled it returns an error, and the directory stays
// locked for as long as a write could still land. Later calls do nothing.
func (s *Store) Close() error {
	s.mu.Lock()
	select {
	case <-s.closed:
		s.mu.Unlock()
		return nil
	default:
		close(s.closed)
		s.mu.Unlock()
	}
	done := make(chan error, 1)
	go func() {
		s.workers.Wait()
		done <- errors.Join(s.log.Close(), s.release())
	}()
	select {
	case err := <-done:
		return err
	case <-time.After(closeTimeout):
		return fmt.Errorf("%w: gave up closing %s after %v", ErrStalled, s.dir, closeTimeout)
	}
}
