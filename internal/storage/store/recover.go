package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/wal"
)

// A recovery is the work of one Open.
type recovery struct {
	*Store
	owners    []owner                     // of all snapshot files
	snapshots map[cluster.GroupID]*loaded // of each group's newest replica
	found     *wal.Recovery
	labels    map[string]string    // from checkLabels
	aside     map[uint64]*asideLog // by their last segments

	unheard     map[cluster.GroupID][]string // the data folder's tokens that this log does not have
	unnamed     []string                     // the tokens that have a file in this log, and that the data folder does not name
	olderTokens map[cluster.GroupID]string   // from givenUpFile
}

func (s *Store) recover() ([]Replica, error) {
	start := time.Now()
	r := &recovery{Store: s, snapshots: map[cluster.GroupID]*loaded{}, aside: map[uint64]*asideLog{}}
	replicas, err := r.run()
	if err != nil {
		for _, l := range r.snapshots {
			l.discard()
		}
		return nil, err
	}
	s.opts.Logger.Info("opened the data directory", "dir", s.dir, "replicas", len(replicas),
		"log_bytes", s.log.Size(), "snapshot_bytes", s.snapshotSet.bytes.Load(), "took", time.Since(start))
	return replicas, nil
}

// inspect reads the folder, and fails if it must not be used. It changes nothing, but for removing unfinished snapshots.
func (r *recovery) inspect() (err error) {
	r.labels, err = r.checkLabels()
	if err != nil {
		return err
	}
	if err := r.readAll(); err != nil {
		return err
	}
	if err := r.snapshotSet.retired.find(); err != nil {
		return err
	}
	if r.opts.Accept != nil {
		if err := r.opts.Accept(r.ReadFile, len(r.found.Groups())+len(r.snapshots)+len(r.Retired()) > 0); err != nil {
			return err
		}
	}
	if err := r.checkNeeds(); err != nil {
		return err
	}
	if err := r.loadGivenUp(); err != nil {
		return err
	}
	if err := r.loadStarts(); err != nil {
		return err
	}
	return r.checkStarts()
}

func (r *recovery) run() (replicas []Replica, err error) {
	if err := r.inspect(); err != nil {
		return nil, err
	}
	r.mistrustGuesses()
	if err := r.coverFullLog(); err != nil {
		return nil, err
	}
	if err := r.openMark(); err != nil {
		return nil, err
	}
	if err := r.addLabels(r.labels); err != nil {
		return nil, err
	}
	damage := r.found.Damage
	if damage == nil && r.found.Empty && len(r.owners) > 0 {
		damage = fmt.Errorf("%s holds no log", r.logDir())
	}
	if r.found.Unreadable {
		r.opts.Logger.Error("the log cannot be read; every replica here will be mended from its peers. "+asideAdvice, "err", damage)
	} else if damage != nil {
		r.opts.Logger.Error("the log is damaged; every replica here keeps what is intact, and will be mended from its peers", "err", damage)
	}
	groups := r.found.Groups()
	for id := range r.snapshots {
		if f, ok := groups[id]; !ok {
			groups[id] = wal.Found{} // a snapshot may be all that is known of a replica
		} else if damage == nil {
			if err := r.dropUnrecorded(id, f); err != nil {
				return nil, err
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		f := groups[id]
		if err := r.keepReturnedEntries(id, f); err != nil {
			return nil, err
		}
		replica := r.reconcile(id, &f, damage != nil)
		r.applyGivenUp(&replica, &f)
		replicas = append(replicas, replica)
		groups[id] = f
	}
	if err := r.listNeeds(groups); err != nil {
		return nil, err
	}
	returns, err := r.retryAside(replicas, groups)
	if err != nil {
		return nil, err
	}
	if err := r.finishReplay(replicas, groups, returns); err != nil {
		return nil, err
	}
	r.log, err = r.found.Start(groups, wal.Options{
		Counts: r.makeOwnOrWait, AwaitRoom: r.awaitRoom, Hold: r.holdLog, Refuse: r.refuseRecords, Budget: r.budget, Erode: r.logEroder.erode,
		Ended: r.mark.Synced, Synced: r.synced, Changed: r.logChanged, Failed: r.failed, CopyFailed: r.copyFailed,
	})
	if err != nil {
		return nil, err
	}
	err = r.addUnheardTokens()
	if err == nil {
		err = r.replaceGivenUpFile()
	}
	if err == nil {
		err = r.packTokens()
	}
	if err == nil {
		err = r.markRun()
	}
	if err == nil {
		err = r.removeUnused()
	}
	if err == nil {
		err = r.bringBack(replicas, groups, returns)
	}
	if err != nil {
		return nil, errors.Join(err, r.log.Close())
	}
	for i := range replicas {
		replicas[i].Proof = r.mark.Proof(replicas[i].Group)
	}
	r.logTokens.whole = counting(replicas)
	r.logTokens.opened.Store(true)
	return replicas, nil
}

// readAll loads the snapshots, and streams the log through them.
func (r *recovery) readAll() (err error) {
	r.owners, err = r.snapshotSet.list()
	if err != nil {
		return err
	}
	for _, o := range r.owners {
		if l := r.snapshots[o.group]; l == nil || l.replica < o.replica {
			r.snapshots[o.group] = &loaded{owner: o}
		}
	}
	if err := r.eachSnapshot(r.loadMeta); err != nil {
		return err
	}
	covered := map[owner]uint64{}
	for _, l := range r.snapshots {
		covered[l.owner] = l.meta.Index
	}
	states, players := make(chan error, 1), newPlayers(r.snapshots)
	go func() {
		err := r.eachSnapshot(r.loadState)
		players.run()
		states <- err
	}()
	r.found, err = wal.Recover(r.impatient, r.logDir(), func(g cluster.GroupID, id cluster.ReplicaID) uint64 {
		return covered[owner{g, id}]
	}, players.add)
	players.close()
	return cmp.Or(<-states, err)
}

// eachSnapshot calls do, in parallel, for the snapshots not known to be damaged.
func (r *recovery) eachSnapshot(do func(*loaded) error) error {
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0) + 4) // so many may wait for the disk
	for _, l := range r.snapshots {
		if l.damage == nil {
			all.Go(func() error { return do(l) })
		}
	}
	return all.Wait()
}

// dropUnrecorded goes back to the replica that an intact log has, if that is whole and the newest snapshot is of a later one.
// The recovery that wrote that snapshot has then failed before anyone heard of it, and the old group may have served since.
// This log may also be an old copy, so removeUnused keeps that snapshot as a retired replica.
func (r *recovery) dropUnrecorded(id cluster.GroupID, f wal.Found) error {
	newest, older := r.snapshots[id], &loaded{owner: owner{id, f.Head.State.Replica}}
	if newest.replica <= older.replica || !slices.Contains(r.owners, older.owner) {
		return nil
	}
	if f.Head.State.Removed || f.Head.Aside != 0 || r.isGivenUp(id) { // another log may have the record
		return nil
	}
	if err := r.loadState(older); err != nil {
		return err
	}
	if older.damage != nil || connect(&f, older.meta) != nil {
		older.discard()
		return nil
	}
	r.opts.Logger.Warn("a recovery was not finished, so the replica from before it is kept", "group", id, "replica", older.replica)
	newest.discard()
	r.snapshots[id] = older
	return nil
}

// reconcile makes one replica of a group's log and snapshot, and changes f to match.
func (r *recovery) reconcile(id cluster.GroupID, f *wal.Found, logDamaged bool) Replica {
	l := cmp.Or(r.snapshots[id], &loaded{})
	if f.Head.Supersedes(l.replica) {
		l.discard()
		l = &loaded{}
	}
	// An earlier start may have found the snapshot unreadable too, and nothing has been built on it since.
	known := f.Head.Aside != 0 && f.Head.Snapshot == 0 && f.Log.Len == 0 && !logDamaged
	unrecorded := l.replica > f.Head.State.Replica
	replica, loss := combine(id, f, l, logDamaged)
	unreadable := vfs.Unreadable(l.damage) || l.damage == errAmbiguous
	if l.state != nil {
		r.snapshotSet.note(l.owner, snapshotFile{l.meta.Index, l.size, l.chain})
	} else if unreadable {
		r.snapshotSet.note(l.owner, snapshotFile{}) // it stays until a peer's snapshot takes its place
	}

	log := r.opts.Logger.With("group", id, "replica", f.Head.State.Replica, "err", loss)
	switch {
	case f.Head.State.Removed:
	case unreadable && known && f.Head.Aside != 0:
		log.Warn("a replica's snapshot still cannot be read")
	case unreadable:
		log.Error("a replica's snapshot cannot be read; it will be mended from its peers. " + asideAdvice)
		f.Head.Aside = r.found.Last()
	case loss != nil && l.damage == nil && !logDamaged: // its volume may only be unmounted, with an older snapshot beneath it
		log.Error("a replica's snapshot is not there; it will be mended from its peers. " + asideAdvice)
		f.Head.Aside = r.found.Last()
	case r.found.Unreadable: // without all of the log, even a loss is not certain
		f.Head.Aside = r.found.Last()
		keepCommitted(f)
	case loss != nil || logDamaged:
		f.Head.Aside = 0 // what the replica has promised since then may be lost
		if !logDamaged || l.damage != nil {
			log.Error("a replica has lost data, and will be mended from its peers")
		}
	case unrecorded:
		log.Warn("the log has no record of a replica whose snapshot is here, so it counts as empty")
	}
	return replica
}

// combine returns the replica that f and l make, as yet without entries. It is blank if either has lost something.
// It changes f to match. The snapshot must not be of a replica that f supersedes.
func combine(id cluster.GroupID, f *wal.Found, l *loaded, logDamaged bool) (_ Replica, loss error) {
	if l.replica > f.Head.State.Replica {
		// A crash may have come before its first record. But its records may as well be in a log that is gone.
		*f = wal.Found{Head: wal.Head{State: disk.State{Replica: l.replica, Blank: true, Generation: f.Head.State.Generation}}}
	}
	replica := Replica{Saved: disk.Saved{Group: id}, KV: l.state}
	if l.state != nil {
		replica.Snapshot = l.meta
	}
	loss = cmp.Or(l.damage, connect(f, replica.Snapshot))
	if state := &f.Head.State; (loss != nil || logDamaged) && !state.Removed {
		state.Blank = true
		state.Commit = min(state.Commit, replica.Snapshot.Index+uint64(f.Log.Len))
		if l.meta.Term > state.Term {
			state.Term, state.Vote = l.meta.Term, 0
		}
	}
	replica.State = f.Head.State
	return replica, loss
}

// connect leaves in f only the entries that follow snap, which may be zero. It
// returns an error if the log was relying on a later snapshot.
func connect(f *wal.Found, snap disk.SnapshotMeta) (loss error) {
	f.Log.Trim(snap.Index)
	needs := f.Head.Snapshot
	if f.Log.Len > 0 {
		needs = max(needs, f.Log.First-1)
	}
	if needs > snap.Index {
		loss = fmt.Errorf("its snapshot at index %d is missing", needs)
	}
	// Entries of another term were on their way out when a leader's snapshot came.
	if loss != nil || snap.Index == 0 || f.Log.PrevTerm != snap.Term || f.Log.Len == 0 {
		f.Log = wal.Outline{}
	}
	f.Head.Snapshot = snap.Index
	return loss
}

// removeUnused removes the snapshots that are damaged or superseded, now that
// the log says what became of their replicas.
func (r *recovery) removeUnused() (err error) {
	for _, o := range r.owners {
		switch _, used := r.snapshotSet.files[o]; {
		case used:
		case r.mayBeLast(o) || r.snapshotSet.mustRetire(o, r.indexOf(o)):
			err = r.snapshotSet.retired.adopt(r.snapshotSet.path(o), retiredStem(o))
		default:
			err = unlessBadInode(r.fs.Remove(r.snapshotSet.path(o)))
		}
		if err != nil {
			return err
		}
	}
	return r.fs.SyncDir(r.snapshotSet.dir)
}

// mayBeLast reports whether an unused snapshot could be the last of its group. One that is newer than the
// log's replica may be all that another copy of the log relies on. An older one is, if that replica has none.
func (r *recovery) mayBeLast(o owner) bool {
	state := (*r.snapshotSet.heads.Load())[o.group].State
	hasOwn := r.snapshotSet.file(owner{o.group, state.Replica}).index > 0
	return o.replica > state.Replica || o.replica < state.Replica && !state.Removed && !hasOwn
}

// indexOf returns the index at which a snapshot ends, or zero if that cannot be read.
func (r *recovery) indexOf(o owner) uint64 {
	l := &loaded{owner: o}
	_ = r.loadMeta(l) // the meta stays zero
	return l.meta.Index
}
