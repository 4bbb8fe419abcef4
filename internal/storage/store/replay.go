package store

import (
	"cmp"
	"context"
	"runtime"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/semaphore"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/wal"
)

// This file streams the log through the snapshots' states, so that a start never holds much of it.
//
// An entry is applied as soon as a record shows it committed, before the rest of the log has been judged. That
// decides nothing. What each replica holds is settled afterwards from the log's outline, and finishReplay brings the
// state to just that. If the log is whole, only the uncommitted entries are left to add.

const (
	replayTail = 4 << 20 // bytes of applied entries that a group keeps for lagging members

	maxPlayers = 8
	readAhead  = 8 << 20   // bytes of entries that wait for all players
	bundleSize = 128 << 10 // and that go to one at a time
)

// A playback is a snapshot's state on its way through the log.
type playback struct {
	term, index uint64          // of the last entry taken
	replay      *machine.Replay // nil without Options.Apply
	unapplied   []*raftpb.Entry
}

func newPlayback(l *loaded, apply bool) playback {
	p := playback{term: l.meta.Term, index: l.meta.Index}
	if apply {
		p.replay = machine.NewReplay(l.meta, l.state, replayTail)
	}
	return p
}

// take takes those entries of run that follow the last one taken, and applies them up to commit.
func (p *playback) take(run wal.Run, commit, settled uint64) {
	prevTerm := run.PrevTerm
	for _, e := range run.Entries {
		follows := e.GetIndex() == p.index+1 && prevTerm == p.term
		prevTerm = e.GetTerm()
		if !follows {
			continue
		}
		p.term, p.index = e.GetTerm(), e.GetIndex()
		if p.replay != nil && p.index <= commit {
			p.replay.Apply(e, settled)
		} else {
			p.unapplied = append(p.unapplied, e)
		}
	}
}

// committedIn reports whether f shows the last entry taken as committed.
func (p *playback) committedIn(f wal.Found) bool {
	return p.index <= f.Head.State.Commit && f.Log.Has(p.term, p.index)
}

// players are the goroutines that take committed entries to the playbacks. Each group has one of them.
type players struct {
	snapshots map[cluster.GroupID]*loaded
	room      *semaphore.Weighted
	filling   []bundle
	queues    []chan bundle
}

type bundle struct {
	runs  []committedRun
	bytes int64
}

type committedRun struct {
	to      *loaded
	run     wal.Run
	settled uint64
}

func newPlayers(snapshots map[cluster.GroupID]*loaded) *players {
	n := min(runtime.GOMAXPROCS(0), maxPlayers)
	p := &players{snapshots: snapshots, room: semaphore.NewWeighted(readAhead), filling: make([]bundle, n)}
	for range n {
		p.queues = append(p.queues, make(chan bundle, readAhead/bundleSize))
	}
	return p
}

// add is a [wal.Committed]. It waits while the players have enough to do.
func (p *players) add(g cluster.GroupID, state *disk.State, run wal.Run) {
	l := p.snapshots[g]
	if l == nil || l.replica != state.Replica {
		return
	}
	i := int(g) % len(p.queues)
	b := &p.filling[i]
	b.runs = append(b.runs, committedRun{l, run, state.Acked.Settled()})
	for _, e := range run.Entries {
		b.bytes = min(b.bytes+int64(machine.EntryOverhead+len(e.Data)), readAhead)
	}
	if b.bytes >= bundleSize {
		p.send(i)
	}
}

func (p *players) send(i int) {
	_ = p.room.Acquire(context.Background(), p.filling[i].bytes) // only the context could fail it
	p.queues[i] <- p.filling[i]
	p.filling[i] = bundle{}
}

// close says that nothing more will be added.
func (p *players) close() {
	for i, queue := range p.queues {
		p.send(i)
		close(queue)
	}
}

// run plays all that is added until close. The snapshots must have been loaded.
func (p *players) run() {
	var all sync.WaitGroup
	for _, queue := range p.queues {
		all.Go(func() {
			for b := range queue {
				for _, c := range b.runs {
					if c.to.state != nil {
						c.to.played.take(c.run, c.run.First+uint64(len(c.run.Entries))-1, c.settled)
					}
				}
				p.room.Release(b.bytes)
			}
		})
	}
	all.Wait()
}

// A history is a replica's state and log, and where the entries can be read.
type history struct {
	wal.Found
	source *wal.Recovery
}

// readHistories passes the entries of histories to use. It reads each source once at most.
func readHistories(histories map[cluster.GroupID]history, use func(cluster.GroupID, wal.Run) error) error {
	wanted := map[*wal.Recovery]map[cluster.GroupID]wal.Found{}
	for g, h := range histories {
		if wanted[h.source] == nil {
			wanted[h.source] = map[cluster.GroupID]wal.Found{}
		}
		wanted[h.source][g] = h.Found
	}
	for source, groups := range wanted {
		if err := source.Read(groups, use); err != nil {
			return err
		}
	}
	return nil
}

// finishReplay gives each replica the entries that returns names, or else groups.
func (r *recovery) finishReplay(replicas []Replica, groups map[cluster.GroupID]wal.Found, returns map[cluster.GroupID]history) error {
	rest := map[cluster.GroupID]history{}
	for _, replica := range replicas {
		if replica.KV == nil {
			continue
		}
		h, returning := returns[replica.Group]
		if !returning {
			h = history{groups[replica.Group], r.found}
		}
		l := r.snapshots[replica.Group]
		if err := r.rewind(l, h.Found); err != nil {
			return err
		}
		h.Log.Trim(l.played.index)
		rest[replica.Group] = h
	}
	err := readHistories(rest, func(g cluster.GroupID, run wal.Run) error {
		state := rest[g].Head.State
		r.snapshots[g].played.take(run, state.Commit, state.Acked.Settled())
		return nil
	})
	for i := range replicas {
		if replica := &replicas[i]; replica.KV != nil {
			l := r.snapshots[replica.Group]
			if l.played.replay != nil {
				replica.Replayed, replica.Entries = l.played.replay.Result()
			}
			replica.KV, replica.Entries = l.state, append(replica.Entries, l.played.unapplied...)
			l.played = playback{}
		}
	}
	return err
}

// rewind loads l again, if it has taken an entry that f does not show committed.
func (r *recovery) rewind(l *loaded, f wal.Found) error {
	if l.played.index == l.meta.Index || l.played.committedIn(f) {
		return nil
	}
	l.discard()
	err := r.loadState(l)
	return cmp.Or(err, l.damage)
}
