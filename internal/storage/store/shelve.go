package store

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/wal"
)

// This file takes the snapshot of a replica that has stopped at an entry that does not fit, and so has no sound state in memory.
// The state before that entry is rebuilt from the disk. The log keeps the entries from there on, so a start finds the same replica.

// shelveRetry is the pause after a try that has failed, as for lack of room.
const shelveRetry = time.Second

type shelves struct {
	begun sync.Map      // of groups
	turn  chan struct{} // held while a state is in memory
}

// Shelve implements [disk.Disk].
func (s *Store) Shelve(g cluster.GroupID) {
	if _, again := s.shelves.begun.LoadOrStore(g, true); again {
		return
	}
	s.spawn(func() {
		for tries := 0; s.log.Err() == nil; tries++ {
			s.shelves.turn <- struct{}{}
			err := s.shelve(g)
			<-s.shelves.turn
			if err == nil {
				return
			} else if tries == 0 {
				s.opts.Logger.Warn("cannot save a stopped replica, so the log is not cut; trying again", "group", g, "err", err)
			}
			select {
			case <-time.After(shelveRetry):
			case <-s.closed:
				return
			}
		}
	})
}

func (s *Store) shelve(g cluster.GroupID) error {
	found, source, err := s.log.Inspect(g)
	if err != nil || found.Log.Len == 0 {
		return err
	}
	l := &loaded{owner: owner{g, found.Head.State.Replica}}
	defer l.discard()
	if err := s.rebuild(l, history{found, source}, found.Head.State.Commit); err != nil {
		return err
	}
	played, _ := l.played.replay.Result()
	if played.Misfit != "" {
		if err := s.rebuild(l, history{found, source}, played.Index); err != nil {
			return err
		}
		played, _ = l.played.replay.Result()
	}
	if played.Misfit != "" {
		return errors.New(played.Misfit)
	}
	if rest := l.played.unapplied; len(rest) > 0 {
		if err := s.log.Carry(g, l.replica, wal.Run{First: played.Index + 1, PrevTerm: played.Term, Entries: rest}); err != nil {
			return err
		}
	}
	if played.Index <= found.Head.Snapshot {
		return nil
	}
	meta := l.meta
	meta.Term, meta.Index, meta.Members = played.Term, played.Index, played.Members
	return s.saveNow(meta, l.state, (*draft).save)
}

// rebuild loads l's snapshot, and applies h to it up to an index.
func (s *Store) rebuild(l *loaded, h history, upTo uint64) error {
	l.discard()
	if err := s.loadState(l); err != nil || l.damage != nil {
		return cmp.Or(err, l.damage)
	}
	l.played = newPlayback(l, true)
	return h.source.Read(map[cluster.GroupID]wal.Found{l.group: h.Found}, func(_ cluster.GroupID, run wal.Run) error {
		l.played.take(run, upTo, run.First)
		select {
		case <-s.closed:
			return errAborted
		default:
			return nil
		}
	})
}
