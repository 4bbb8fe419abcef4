package store

import (
	"fmt"
	"math"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
)

// Bootstrap durably makes a replica out of state, which it gives back in the result.
// It is for founding, restoring or recovering a group. Nothing else may write to that group meanwhile.
func (s *Store) Bootstrap(meta disk.SnapshotMeta, state *kv.State) (Replica, error) {
	s.logTokens.bootstrapping.Add(1)
	defer s.logTokens.bootstrapping.Add(-1)
	saved := disk.Saved{
		Group:    meta.Group,
		State:    disk.State{Replica: meta.Replica, Term: meta.Term, Commit: meta.Index},
		Snapshot: meta,
	}
	var err error
	if old := (*s.snapshotSet.heads.Load())[meta.Group].State; old.Replica == meta.Replica && old.Term > meta.Term {
		err = fmt.Errorf("its replica here has already reached term %d", old.Term)
	} else {
		err = s.saveNow(meta, state, (*draft).save)
		if err == nil {
			s.Append(disk.Record{Group: meta.Group, State: saved.State})
			err = s.log.Sync()
		}
	}
	if err != nil {
		return Replica{}, fmt.Errorf("cannot create group %d in %s: %w", meta.Group, s.dir, err)
	}
	state.MarkSaved(meta.Index)
	return Replica{saved, state}, nil
}

func (s *Store) saveNow(meta disk.SnapshotMeta, state *kv.State, save func(*draft) error) error {
	source := state.Snapshot()
	defer source.Close()
	d := s.beginDraft(meta, nil, math.MaxInt64, save)
	var chunk []byte
	for last := false; !last; {
		for !d.Ready() {
			<-d.moved
		}
		chunk, last = source.Next(chunk[:0])
		d.Write(chunk)
	}
	d.Commit()
	for {
		if done, err := d.Done(); done {
			return err
		}
		<-d.moved
	}
}
