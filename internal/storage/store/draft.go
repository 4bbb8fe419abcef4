package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

const (
	// maxPages is the backlog at which a draft stops being Ready.
	maxPages = 4

	// A draft is allocated and synced a stretch at a time. So it lies in few
	// pieces, which are cheap to free, and little of it waits in any cache where
	// a sync of the log might have to flush it.
	stretch = 16 << 20

	// A larger part gets nothing of the reserve. It would probably spend that, and still fail.
	smallPart = 64 << 10
)

var errAborted = errors.New("snapshot was given up")

// A draft is a snapshot being written. Its caller encodes chunks straight into
// pages, and a goroutine takes those to the disk.
type draft struct {
	store   *Store
	meta    disk.SnapshotMeta
	base    *snapshotFile    // the file that it is a delta to, or nil
	most    int64            // about how large it may get
	paced   bool             // it was asked for by the planner, so only the log waits for it
	fetched *disk.FetchSizes // nil for one of the node's own; only those take a turn of the planner's
	written atomic.Int64     // bytes
	encoder *snapshot.Writer
	pages   pageWriter
	work    chan struct{} // for the goroutine: queue, committed or err has changed
	moved   chan struct{} // from the goroutine: there is room, or the work is over

	mu        sync.Mutex
	queue     []*page
	committed bool
	done      bool
	err       error
}

// BeginSnapshot implements [disk.Disk].
func (s *Store) BeginSnapshot(meta disk.SnapshotMeta) disk.SnapshotWriter {
	return s.beginDraft(meta, nil, math.MaxInt64, (*draft).save)
}

func (s *Store) beginDraft(meta disk.SnapshotMeta, base *snapshotFile, most int64, save func(*draft) error) *draft {
	return s.startDraft(&draft{meta: meta, base: base, most: most}, save)
}

func (s *Store) startDraft(d *draft, save func(*draft) error) *draft {
	d.store, d.work, d.moved = s, make(chan struct{}, 1), make(chan struct{}, 1)
	d.pages.full, d.paced = d.push, s.planner.wants(d.meta.Group)
	_, _ = d.pages.Write(make([]byte, snapshot.HeadSize)) // it cannot fail
	d.encoder = snapshot.NewWriter(&d.pages, d.meta)
	if d.fetched == nil {
		s.planner.begin(d.meta.Group, d.base != nil)
	}
	s.underWay.add(d)
	s.logCeiling.tried.Store(int64(s.sinceOpen()))
	if !s.spawn(func() { d.end(save(d)) }) {
		d.end(errAborted)
	}
	return d
}

// Ready is also true after an error, when chunks are thrown away.
func (d *draft) Ready() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.queue) < maxPages
}

func (d *draft) Write(chunk []byte) {
	if err := d.encoder.Write(chunk); err != nil {
		d.stop(fmt.Errorf("%w: %w", errAborted, err))
	}
}

func (d *draft) Commit() {
	if err := d.encoder.Close(); err != nil {
		d.stop(fmt.Errorf("%w: %w", errAborted, err))
	}
	d.pages.flush()
	d.change(func() { d.committed = true })
}

func (d *draft) Abort() { d.stop(errAborted) }

func (d *draft) Done() (bool, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.done {
		return false, nil
	}
	return true, d.err
}

func (d *draft) push(p *page)   { d.change(func() { d.queue = append(d.queue, p) }) }
func (d *draft) stop(err error) { d.change(func() { d.err = err }) }

// change does something that the goroutine should hear of, unless it is too late.
func (d *draft) change(do func()) {
	d.mu.Lock()
	if !d.done && d.err == nil {
		do()
	}
	d.mu.Unlock()
	signal(d.work)
}

func (d *draft) end(err error) {
	d.store.underWay.remove(d)
	if d.fetched == nil {
		d.store.planner.end(d.meta.Group)
	}
	d.mu.Lock()
	d.done, d.err, d.queue = true, err, nil
	d.mu.Unlock()
	d.announce()
}

func (d *draft) announce() {
	signal(d.moved)
	d.store.notify()
}

// next waits for a page to write. It returns nil after the last.
func (d *draft) next() (*page, error) {
	for closed := false; ; {
		d.mu.Lock()
		var p *page
		full, committed, err := len(d.queue) == maxPages, d.committed, d.err
		if len(d.queue) > 0 {
			p, d.queue = d.queue[0], d.queue[1:]
		}
		d.mu.Unlock()
		if full {
			d.announce()
		}
		switch {
		case p != nil || committed || err != nil:
			return p, err
		case closed:
			return nil, errAborted
		}
		select {
		case <-d.work:
		case <-d.store.closed:
			closed = true
		}
	}
}

// save writes the draft and puts it in the snapshot folder. A fault of the disk fails the whole
// store. A draft that finds no room does not: it is given up.
func (d *draft) save() error {
	s := d.store
	if err := s.log.Err(); err != nil {
		return err
	}
	save := d.saveWhole
	if d.base != nil {
		save = d.saveDelta
	}
	err := save()
	harmless := err == nil || errors.Is(err, errAborted) || err == errSuperseded
	if !harmless || vfs.NoRoom(err) && d.succeeds() {
		s.log.Fail(err)
	}
	return err
}

func (d *draft) owner() owner { return owner{d.meta.Group, d.meta.Replica} }

// saveWhole writes a new file, which then takes the name of the old one.
func (d *draft) saveWhole() error {
	snapshotSet := d.store.snapshotSet
	name := snapshotSet.newDraft()
	create := d.store.fs.Create
	if d.succeeds() {
		create = d.store.patiently(d.store.whenRoom)
	} else if d.fetched != nil {
		create = d.store.patiently(d.store.afterOwn)
	}
	chain, err := d.writeFile(name, create)
	err = abortIfNoRoom(err)
	if err == nil {
		err = d.install(chain, func() error { return d.takeName(name) })
	}
	if err != nil {
		_ = snapshotSet.fs.Remove(name) // or else the next start does
	}
	return err
}

// takeName durably makes the named file the replica's snapshot. If the folder's sync finds no
// room, a start finds this snapshot or the one before. The log fits both, since it has released nothing.
func (d *draft) takeName(name string) error {
	s, set := d.store, d.store.snapshotSet
	rename := func() error { return set.rename(name, d.owner()) }
	if d.succeeds() {
		return set.unlink(s.fs, set.path(d.owner()), func(string) error { return s.whenRoom(rename) })
	}
	return abortIfNoRoom(set.unlink(s.impatient, set.path(d.owner()), func(string) error { return rename() }))
}

// abortIfNoRoom is for the error of a step that leaves nothing in doubt if it fails.
func abortIfNoRoom(err error) error {
	if vfs.NoRoom(err) {
		return fmt.Errorf("%w: %w", errAborted, err)
	}
	return err
}

// succeeds reports whether the draft is of a recovery, whose node has ended the replica that the log still has.
// If that fails, the log must not change until a start has loaded the replica again.
func (d *draft) succeeds() bool {
	heads := d.store.snapshotSet.heads.Load()
	if heads == nil { // the log has yet to start
		return false
	}
	old := (*heads)[d.meta.Group].State
	return old.Replica != 0 && old.Replica < d.meta.Replica && !old.Removed
}

func (d *draft) writeFile(name string, create func(string) (vfs.File, error)) (chain snapshot.Chain, err error) {
	file, err := create(name)
	if err != nil {
		return chain, err
	}
	defer file.Close()
	chain, err = d.writePart(file, chain)
	if err != nil {
		return chain, err
	}
	return chain, cmp.Or(writeHead(file, chain), file.Sync())
}

// writePart writes the draft as the next part of a chain, with zeros for its head, and ends the file there.
func (d *draft) writePart(file vfs.File, chain snapshot.Chain) (snapshot.Chain, error) {
	for written := int64(0); ; {
		p, err := d.next()
		if err != nil {
			return chain, err
		} else if p == nil {
			chain = chain.With(d.encoder)
			return chain, file.Truncate(chain.Size)
		}
		if err := d.writePage(file, p.data, chain.NextHead(), written); err != nil {
			return chain, err
		}
		written += int64(len(p.data))
		pages.Put(p)
	}
}

// writePage adds data to the written bytes of the part that begins at start.
func (d *draft) writePage(file vfs.File, data []byte, start, written int64) error {
	if d.paced && !d.store.logThrottle.on.Load() {
		d.store.pacer.wait(d.cost(len(data)))
	}
	if written+int64(len(data)) > smallPart {
		file = withoutReserve(file)
	}
	ahead := min(stretch, d.store.space.Load().free/16, d.most-written)
	if written%stretch == pageSize && ahead > 0 { // a part of one page needs neither
		if err := cmp.Or(file.Sync(), file.Allocate(start+written+ahead)); err != nil {
			return err
		}
	}
	d.store.logCeiling.tried.Store(int64(d.store.sinceOpen()))
	n, err := file.WriteAt(vfs.Pad(data), start+written)
	d.store.snapshotWritten.Add(int64(n))
	d.written.Add(int64(n))
	return err
}

// cost returns what the pacer is to charge for so many bytes.
func (d *draft) cost(bytes int) int {
	if d.base != nil && d.store.planner.catchingUp.Load() {
		return bytes / catchUpFactor
	}
	return bytes
}

// finish cuts the padding from a file, and syncs it.
func finish(file vfs.File, size int64) error {
	if err := file.Truncate(size); err != nil {
		return err
	}
	return file.Sync()
}

// install takes the three steps of the package comment, of which commit is the second. Without the first, a
// crash could keep a replica's snapshot and lose the record that made it Blank.
func (d *draft) install(chain snapshot.Chain, commit func() error) error {
	s, m := d.store, d.meta
	if err := s.log.SyncReplica(m.Group, m.Replica); err != nil {
		return err
	}
	if err := s.snapshotSet.put(m, chain, commit, func() { s.log.Release(m.Group, m.Replica, m.Index) }); err != nil {
		return err
	}
	s.snapshots.Add(1)
	if err := s.log.SyncReleases(); err != nil {
		return err
	}
	// An earlier replica's snapshot must be gone before anyone hears of this one.
	// A start on an old log could otherwise go back to it; see dropUnrecorded.
	return s.snapshotSet.sweep()
}
