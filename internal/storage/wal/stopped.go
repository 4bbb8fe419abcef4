package wal

import (
	"errors"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file is for a replica that has stopped with no state that it could save. Its entries
// are read back while the log runs, and those that no snapshot can cover are carried forward.

// Inspect returns what the log holds of g, and a Recovery that is good only for reading those entries.
// That fails if they are released meanwhile.
func (l *Log) Inspect(id cluster.GroupID) (found Found, r *Recovery, err error) {
	err = l.onWriter(func(w *writer) {
		r = &Recovery{folder: w.preallocator.folder}
		if g := w.groups[id]; g != nil {
			found = Found{g.head, g.log}
			for _, p := range g.pins {
				r.scans = append(r.scans, scan{number: p.segment, salt: w.salt, batches: 1})
			}
		}
	})
	if err != nil {
		return Found{}, nil, err
	}
	return found, r, nil
}

// Carry has the log keep the last entries of a replica in memory, and write them again when
// they grow old, as it does with uncommitted ones. It fails unless they still end that replica's log.
func (l *Log) Carry(id cluster.GroupID, replica cluster.ReplicaID, tail Run) error {
	fits := false
	err := l.onWriter(func(w *writer) {
		g, last := w.groups[id], tail.Entries[len(tail.Entries)-1]
		fits = g != nil && g.head.State.Replica == replica && g.log.End() == tail.end() && g.log.Has(last.GetTerm(), last.GetIndex())
		if fits {
			g.tail, g.carried = tail, true
			g.tail.Trim(g.head.Snapshot)
		}
	})
	if err == nil && !fits {
		return errors.New("the replica's log has changed")
	}
	return err
}

// onWriter has the writer call do, ahead of any records that wait. It returns once all that do has seen is durable.
func (l *Log) onWriter(do func(*writer)) error {
	l.mu.Lock()
	l.releases.issued++
	l.releases.queue = append(l.releases.queue, step{do: do})
	l.mu.Unlock()
	return l.SyncReleases()
}
