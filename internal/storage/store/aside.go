package store

import (
	"cmp"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/disk"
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
	groups              map[cluster.GroupID]wal.Found
	damaged, unreadable bool
}

// SetAside lists the groups whose replicas are blank because a file could not be read. A restart may bring them back.
func (s *Store) SetAside() (groups []cluster.GroupID) {
	for id, head := range *s.shelf.heads.Load() {
		if head.Aside != 0 {
			groups = append(groups, id)
		}
	}
	slices.Sort(groups)
	return groups
}

// GiveUpAside sees to it that no later start brings back what g's replica has set aside. It waits for the disk, if there is any such thing.
func (s *Store) GiveUpAside(g cluster.GroupID) error {
	if (*s.shelf.heads.Load())[g].Aside == 0 {
		return nil
	}
	s.log.DropAside(g)
	return s.log.Sync()
}

// keepCommitted takes from replica and f the entries that are not known to be committed. The part of
// the log that was not read may have replaced them by older ones, and would then never be taken back.
func keepCommitted(replica *Replica, f *wal.Found) {
	committed := max(replica.State.Commit, replica.Snapshot.Index) - replica.Snapshot.Index
	if committed == 0 {
		f.Run = wal.Run{}
	} else {
		f.Run.Entries = f.Run.Entries[:committed]
	}
	replica.Entries = f.Run.Entries
}

// retryAside returns, by their places in replicas, what those become that get something back.
func (r *recovery) retryAside(replicas []Replica, groups map[cluster.GroupID]wal.Found) (map[int]Replica, error) {
	returns := map[int]Replica{}
	for i, now := range replicas {
		last := groups[now.Group].Head.Aside
		if last == r.found.Last() {
			continue // it is being set aside now
		}
		whole, ok, err := r.withPast(now, last)
		if err != nil {
			return nil, err
		} else if ok {
			returns[i] = whole
		}
	}
	return returns, nil
}

// withPast returns now together with what the log that ends with segment last holds of it, if they can be joined.
func (r *recovery) withPast(now Replica, last uint64) (_ Replica, ok bool, err error) {
	if last == 0 || now.KV == nil {
		return now, false, nil
	}
	log, err := r.readAside(last)
	if err != nil {
		return now, false, err
	}
	f, l := log.groups[now.Group], r.snapshots[now.Group]
	if log.unreadable || f.Head.Supersedes(l.replica) {
		return now, false, nil
	}
	past, loss := combine(now.Group, &f, l, log.damaged)
	if loss != nil {
		return now, false, nil
	}
	if !log.damaged && f.Head.Aside < last {
		if past, _, err = r.withPast(past, f.Head.Aside); err != nil {
			return now, false, err
		}
	}
	newer := cmp.Or(cmp.Compare(lastTerm(now), lastTerm(past)), cmp.Compare(len(now.Entries), len(past.Entries))) > 0
	committed := min(now.State.Commit, now.Snapshot.Index+uint64(len(now.Entries)))
	if newer || now.Snapshot.Index+uint64(sharedEntries(now, past)) < committed {
		return now, false, nil
	}
	past.State = joinStates(past.State, now.State)
	past.State.Commit = max(past.State.Commit, committed)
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
		r.aside[last] = &asideLog{found.Groups(), found.Empty || found.Damage != nil, found.Unreadable}
	}
	return r.aside[last], nil
}

func lastTerm(r Replica) uint64 {
	if n := len(r.Entries); n > 0 {
		return r.Entries[n-1].GetTerm()
	}
	return r.Snapshot.Term
}

// sharedEntries counts the first entries that a and b agree on. They must have the same snapshot.
func sharedEntries(a, b Replica) (n int) {
	for n < min(len(a.Entries), len(b.Entries)) && a.Entries[n].GetTerm() == b.Entries[n].GetTerm() {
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

// bringBack makes returns durable, and puts them in replicas. Each stays blank until the log has all its entries.
func (r *recovery) bringBack(replicas []Replica, returns map[int]Replica) error {
	for i, whole := range returns {
		meanwhile := replicas[i].State
		for n := sharedEntries(replicas[i], whole); n < len(whole.Entries); n++ {
			prevTerm := whole.Snapshot.Term
			if n > 0 {
				prevTerm = whole.Entries[n-1].GetTerm()
			}
			r.log.Append(disk.Record{Group: whole.Group, State: meanwhile, PrevTerm: prevTerm, Entries: whole.Entries[n : n+1]})
			if n%entriesPerSync == entriesPerSync-1 {
				if err := r.log.Sync(); err != nil {
					return err
				}
			}
		}
		r.log.Append(disk.Record{Group: whole.Group, State: whole.State})
		if err := r.log.Sync(); err != nil {
			return err
		}
		r.opts.Logger.Info("a replica has got back what an earlier start could not read", "group", whole.Group, "blank", whole.State.Blank)
		replicas[i] = whole
	}
	return nil
}

// entriesPerSync keeps bringBack well within the log's queue.
const entriesPerSync = 1 << 16
