package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A diskQueue holds the messages that must wait for the disk, and judges the disk by how long they wait.
type diskQueue struct {
	group  cluster.GroupID
	w      *world.World
	writes []write       // oldest first
	commit uint64        // the commit index last written
	took   time.Duration // the latest write that is durable
}

type write struct {
	ticket  disk.Ticket
	begun   time.Duration
	first   uint64        // the index of its first entry; 0 if it has none
	outrun  time.Duration // how long after it began the leader saw that entry committed; 0 until then
	then    []*raftpb.Message
	rejoins bool // it ends the doubt about a blank replica
}

// afterwards holds m until all that has been written so far is durable.
func (q *diskQueue) afterwards(m *raftpb.Message) {
	if len(q.writes) == 0 {
		q.writes = append(q.writes, write{})
	}
	last := &q.writes[len(q.writes)-1]
	last.then = append(last.then, m)
}

// supersede drops the messages that wait for the latest write, and say no more than m will.
func (q *diskQueue) supersede(m *raftpb.Message) {
	last := &q.writes[len(q.writes)-1]
	last.then = slices.DeleteFunc(last.then, func(old *raftpb.Message) bool {
		return old.GetType() == m.GetType() && old.GetTo() == m.GetTo() && old.Snapshot == nil
	})
}

func (q *diskQueue) ready() bool {
	return len(q.writes) > 0 && q.writes[0].ticket <= q.w.Disk.Durable()
}

// latest returns the ticket of the write that was queued last.
func (q *diskQueue) latest() disk.Ticket { return q.writes[len(q.writes)-1].ticket }

// oldest returns when the oldest write that is not known to be durable began.
func (q *diskQueue) oldest() (begun time.Duration, ok bool) {
	if i := slices.IndexFunc(q.writes, func(w write) bool { return w.ticket != 0 }); i >= 0 {
		return q.writes[i].begun, true
	}
	return 0, false
}

// stalled reports whether a write has been waiting for longer than any healthy disk takes.
func (q *diskQueue) stalled() bool { return q.waited(2) }

// mute reports whether it has been so long that the disk may never answer, and
// so the replica never vote. Elections then go on as if it were down, but it cuts nobody off.
func (q *diskQueue) mute() bool { return q.waited(20) }

func (q *diskQueue) waited(timeouts time.Duration) bool {
	return q.writing() >= timeouts*q.w.ElectionTimeout
}

// writing returns for how long the oldest write has been waiting, or 0 if none is.
func (q *diskQueue) writing() time.Duration {
	if begun, ok := q.oldest(); ok {
		return q.w.Since(begun)
	}
	return 0
}

// outrun reports whether the others committed an entry long ago that this replica
// still waits to write. An election takes about four writes in a row, so it is worth
// one only after five times as long as they needed. Three timeouts come on top: two
// until the disk counts as stalled, and one for a handover. A leader calls it on every tick.
func (q *diskQueue) outrun(commit uint64) bool {
	for i := range q.writes {
		w := &q.writes[i]
		if w.first == 0 || w.first > commit {
			continue
		}
		waited := q.w.Since(w.begun)
		if w.outrun == 0 {
			w.outrun = waited
		}
		if waited >= 3*q.w.ElectionTimeout+5*w.outrun {
			return true
		}
	}
	return false
}

func (q *diskQueue) unfit() bool {
	return q.w.Unfit || q.stalled() || slices.Contains(q.w.Guessed, q.group)
}

// voterWriteTime returns how long another voter's write may take. This replica's latest may have found
// its disk idle. Another's may wait for one batch and be part of the next, and each can take two syncs.
func (q *diskQueue) voterWriteTime() time.Duration { return max(q.took, 3*q.w.Health.WriteTime()) }
