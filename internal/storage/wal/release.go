package wal

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file lets the news of a snapshot pass the records that wait. On a disk that is nearly full,
// those must wait until the log has been cut, so cutting it cannot wait for them.

type releases struct {
	queue           []step
	issued, durable int
}

// A role is the part of a replica's state without which a start would misjudge its snapshot.
// In all else, a snapshot may be ahead of the log.
type role struct {
	replica               cluster.ReplicaID
	generation            cluster.Generation
	blank, stale, removed bool

	since disk.Ticket // of the record that first said so
}

// noteRole is called with mu held.
func (l *Log) noteRole(r *disk.Record, ticket disk.Ticket) {
	old, s := l.roles[r.Group], &r.State
	if next := (role{s.Replica, s.Generation, s.Blank, s.Stale, s.Removed, old.since}); next != old {
		next.since = ticket
		l.roles[r.Group] = next
	}
}

// SyncReplica waits until the log may be given a snapshot of a replica. That is once all queued
// records are durable or, if they are being held, the one that gave the replica its role.
func (l *Log) SyncReplica(g cluster.GroupID, replica cluster.ReplicaID) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	all, holds, role := l.issued, l.holds, l.roles[g]
	return l.await(func() bool {
		mayPass := l.holds > holds && role.replica == replica
		return l.Durable() >= all || mayPass && l.Durable() >= role.since
	})
}

// pause lets snapshots pass the records that are held.
func (l *Log) pause() {
	l.mu.Lock()
	l.holds++
	l.progress.Broadcast()
	l.mu.Unlock()
	time.Sleep(time.Millisecond)
}

// Release queues the news that a snapshot is durable, so that the entries which
// it covers are no longer needed. Call [Log.SyncReplica] before that is so.
func (l *Log) Release(g cluster.GroupID, replica cluster.ReplicaID, index uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.releases.issued++
	l.releases.queue = append(l.releases.queue, step{Record: disk.Record{Group: g, State: disk.State{Replica: replica}}, snapshot: index})
}

// SyncReleases waits until all releases are durable, and Changed knows of them.
func (l *Log) SyncReleases() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := l.releases.issued
	return l.await(func() bool { return l.releases.durable >= all })
}

// takeReleases also reports whether records may be held, which they may not once the log is closing or has failed.
func (l *Log) takeReleases() (steps []step, mayHold bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	steps, l.releases.queue = l.releases.queue, nil
	return steps, !l.closing && l.Err() == nil && l.opts.Hold != nil
}
