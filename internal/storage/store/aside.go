package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/wal"
)

// This file brings back what an earlier start could not read.
//
// That start set the log aside, kept the snapshot, and made the replica blank. The replica may have
// voted and acknowledged since. So it takes back its old log only if that is no less up to date than
// its present one, and keeps the later term and vote. It then remembers all that it ever promised,
// and is blank no longer. A replica that has rejoined, or has really lost something, takes nothing back.

const asideAdvice = "Nothing is deleted until then, and the next start tries again"

// An asideLog is a log that was set aside, as this start has read it.
type asideLog struct {
	source              *wal.Recovery
	groups              map[cluster.GroupID]wal.Found
	damaged, unreadable bool
}

// SetAside lists the groups whose replicas are blank because a file could not be read. A restart may bring them back.
func (s *Store) SetAside() (groups []cluster.GroupID) {
	for id, head := range *s.snapshotSet.heads.Load() {
		if head.Aside != 0 {
			groups = append(groups, id)
		}
	}
	slices.Sort(groups)
	return groups
}

// MayComeBack reports whether a restart may bring back g's replica. One that was retired already has no snapshot to come back to.
func (s *Store) MayComeBack(g cluster.GroupID) bool {
	head := (*s.snapshotSet.heads.Load())[g]
	return head.Aside != 0 && !s.snapshotSet.retired.covers(owner{g, head.State.Replica}, 0)
}

// keepCommitted takes from f the entries that are not known to be committed. The part of
// the log that was not read may have replaced them by older ones, and would then never be taken back.
func keepCommitted(f *wal.Found) { f.Log.Cut(f.Head.State.Commit) }

// retryAside returns what those replicas become that get something back.
func (r *recovery) retryAside(replicas []Replica, groups map[cluster.GroupID]wal.Found) (map[cluster.GroupID]history, error) {
	returns := map[cluster.GroupID]history{}
	for _, replica := range replicas {
		now := history{groups[replica.Group], r.found}
		if replica.KV == nil || now.Head.Aside == r.found.Last() { // the latter is being set aside now
			continue
		}
		whole, ok, err := r.withPast(r.snapshots[replica.Group], now)
		if err != nil {
			return nil, err
		} else if ok {
			returns[replica.Group] = whole
		}
	}
	return returns, nil
}

// withPast returns now together with what it has set aside, if they can be joined. Both follow the snapshot l.
func (r *recovery) withPast(l *loaded, now history) (_ history, ok bool, err error) {
	last := now.Head.Aside
	if last == 0 {
		return now, false, nil
	}
	log, err := r.readAside(last)
	if err != nil {
		return now, false, err
	}
	past := history{log.groups[l.group], log.source}
	if log.unreadable || past.Head.Supersedes(l.replica) {
		return now, false, nil
	}
	if _, loss := combine(l.group, &past.Found, l, log.damaged); loss != nil {
		return now, false, nil
	}
	if !log.damaged && past.Head.Aside < last {
		past, _, err = r.withPast(l, past)
		if err != nil {
			return now, false, err
		}
	}
	newer := cmp.Or(cmp.Compare(lastTerm(now.Log, l.meta), lastTerm(past.Log, l.meta)), cmp.Compare(now.Log.Len, past.Log.Len)) > 0
	committed := min(now.Head.State.Commit, l.meta.Index+uint64(now.Log.Len))
	if newer || l.meta.Index+sharedEntries(now.Log, past.Log) < committed {
		return now, false, nil
	}
	past.Head.State = joinStates(past.Head.State, now.Head.State)
	past.Head.State.Commit = max(past.Head.State.Commit, committed)
	return past, true, nil
}

func (r *recovery) readAside(last uint64) (*asideLog, error) {
	if r.aside[last] == nil {
		found, err := r.found.Aside(last)
		if err != nil {
			return nil, err
		}
		if found.Unreadable {
			r.opts.Logger.Warn("the log that was set aside still cannot be read", "err", found.Damage)
		}
		r.aside[last] = &asideLog{found, found.Groups(), found.Empty || found.Damage != nil, found.Unreadable}
	}
	return r.aside[last], nil
}

func lastTerm(log wal.Outline, snap disk.SnapshotMeta) uint64 {
	if log.Len > 0 {
		return log.Term(log.End() - 1)
	}
	return snap.Term
}

// sharedEntries counts the first entries that a and b agree on. They must follow the same snapshot.
func sharedEntries(a, b wal.Outline) (n uint64) {
	for index := a.First; index < a.End() && b.Has(a.Term(index), index); index++ {
		n++
	}
	return n
}

// joinStates returns past, with what the replica has promised and learned while it was blank.
func joinStates(past, now disk.State) disk.State {
	switch {
	case now.Term > past.Term || now.Term == past.Term && past.Vote == 0:
		past.Term, past.Vote = now.Term, now.Vote
	case now.Term == past.Term && now.Vote != 0 && now.Vote != past.Vote:
		past.Term, past.Vote = past.Term+1, 0 // it had forgotten its vote, and must not repeat either
	}
	past.Generation = max(past.Generation, now.Generation)
	if now.Stale {
		past.Blank, past.Stale = true, true // it is on the same old copy of the disk
	}
	for _, x := range now.Incarnations {
		past.Incarnations, _ = past.Incarnations.With(x)
	}
	past.Acked = slices.Clone(past.Acked)
	for _, a := range now.Acked {
		if i := slices.IndexFunc(past.Acked, func(b cluster.Ack) bool { return b.Replica == a.Replica }); i >= 0 {
			past.Acked[i].Index = max(past.Acked[i].Index, a.Index)
		} else {
			past.Acked = append(past.Acked, a)
		}
	}
	return past
}

// bringBack makes returns durable, and gives replicas their states. Each stays blank until the log has the entries of all.
func (r *recovery) bringBack(replicas []Replica, groups map[cluster.GroupID]wal.Found, returns map[cluster.GroupID]history) error {
	missing := map[cluster.GroupID]history{}
	for g, whole := range returns {
		whole.Log.Trim(whole.Head.Snapshot + sharedEntries(groups[g].Log, whole.Log))
		missing[g] = whole
	}
	queued := 0
	err := readHistories(missing, func(g cluster.GroupID, run wal.Run) error {
		r.log.Append(disk.Record{Group: g, State: groups[g].Head.State, PrevTerm: run.PrevTerm, Entries: run.Entries})
		for _, e := range run.Entries {
			queued += machine.EntryOverhead + len(e.Data)
		}
		if queued < readAhead {
			return nil
		}
		queued = 0
		return r.log.Sync()
	})
	if err != nil {
		return err
	}
	for i, replica := range replicas {
		whole, ok := returns[replica.Group]
		if !ok {
			continue
		}
		r.log.Append(disk.Record{Group: replica.Group, State: whole.Head.State})
		if err := r.log.Sync(); err != nil {
			return err
		}
		r.opts.Logger.Info("a replica has got back what an earlier start could not read", "group", replica.Group, "blank", whole.Head.State.Blank)
		replicas[i].State = whole.Head.State
	}
	return nil
}

var errAmbiguous = errors.New("its log has an entry of level 11 whose result it could only guess")

// mistrustGuesses drops the states that [Options.HeldElsewhere] names.
func (r *recovery) mistrustGuesses() {
	var groups []cluster.GroupID
	found := r.found.Groups()
	for g, l := range r.snapshots {
		if l.state == nil {
			continue
		}
		// A log that an earlier start has set aside would come back, and be replayed, only later.
		mayGuessLater := found[g].Head.Aside != 0 && l.state.RowsLoaded() && l.state.Rules().Level < cluster.MemberChargeLevel
		if mayGuessLater || slices.Contains(r.opts.Guessed, g) || l.played.replay != nil && l.played.replay.Ambiguous() {
			groups = append(groups, g)
		}
	}
	if len(groups) == 0 || r.opts.HeldElsewhere == nil {
		return
	}
	for _, g := range r.opts.HeldElsewhere(groups) {
		l := r.snapshots[g]
		l.discard()
		l.damage, l.played = errAmbiguous, playback{}
	}
}
