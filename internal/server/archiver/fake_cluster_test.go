package archiver

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const fakeGroups = 4

// A rig is an archiver between a fakeBucket and a cluster of one node, whose entries are empty. Its time is synctest's.
type rig struct {
	*testing.T
	Config
	bucket *fakeBucket
	stop   func() error

	mu       sync.Mutex
	applied  [fakeGroups]uint64
	oldest   [fakeGroups]uint64 // entry after which each log has all
	surveyed time.Time
	ahead    time.Duration // the cluster's clocks, of the archiver's
	layout   server.Layout
	version  uint64
	refusal  error // of the archive's verbs
	leadless bool
	copyTime time.Duration

	copies  [fakeGroups]int
	backups int
	cuts    []archive.Cut
	log     strings.Builder
	ended   error
}

func simulate(t *testing.T, story func(*rig)) {
	made(t) // the compressor's channels must be made outside the bubble
	_, _ = decompressor.DecodeAll(compress([]byte("x")), nil)
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, applied: [fakeGroups]uint64{1, 1, 1, 1}, oldest: [fakeGroups]uint64{1, 1, 1, 1}, version: 1, surveyed: time.Now()}
		r.Config = Config{Ask: r.ask, Every: time.Second, BaseEvery: 6 * time.Hour, Keep: 48 * time.Hour, Logger: slog.New(slog.NewTextHandler(r, nil))}
		r.Stored = func(cut archive.Cut) { r.with(func() { r.cuts = append(r.cuts, cut) }) }
		r.bucket, r.Store = newFakeBucket(t)
		defer func() {
			if r.stop != nil {
				r.stop()
			}
			if t.Failed() {
				t.Log(r.log.String())
			}
		}()
		story(r)
	})
}

func (r *rig) with(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *rig) Write(line []byte) (int, error) {
	r.with(func() { r.log.Write(line) })
	return len(line), nil
}

// start runs an archiver, in place of any earlier one.
func (r *rig) start() {
	if r.stop != nil {
		must(r, r.stop())
	}
	ctx, cancel := context.WithCancel(r.Context())
	var running sync.WaitGroup
	cfg := r.Config
	running.Go(func() {
		err := Run(ctx, cfg)
		r.with(func() { r.ended = err })
	})
	r.stop = func() error {
		cancel()
		running.Wait()
		return r.ended
	}
}

// now is the cluster's time. The lock must be held, or the archiver stopped.
func (r *rig) now() time.Time { return time.Now().Add(r.ahead) }

// loseEntries trims g's log beyond what the archiver has read.
func (r *rig) loseEntries(g int) {
	r.with(func() { r.applied[g] += 100; r.oldest[g] = r.applied[g] })
}

// expectFresh lets d pass. The last cut must then be recent, and restore.
func (r *rig) expectFresh(d time.Duration) *Replayed {
	r.Helper()
	time.Sleep(d)
	var now time.Time
	var ended error
	r.with(func() { now, ended = r.now(), r.ended })
	must(r, ended)
	replayed, err := Replay(r.Context(), r.Store, time.Time{})
	must(r, err)
	if age := now.Sub(time.UnixMilli(replayed.Cut.Asked)); age > r.Every+time.Second {
		r.Fatalf("the last cut is %v old", age)
	}
	return replayed
}

func (r *rig) ask(ctx context.Context, _, verb string, arg, reply any) (err error) {
	delay := time.Millisecond
	if verb == "backup" {
		r.with(func() { delay += r.copyTime })
	}
	if !sleep.For(ctx, delay) {
		return ctx.Err()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.refusal != nil && verb != "status" {
		return r.refusal
	}
	if time.Since(r.surveyed) > 5*time.Minute { // the logs' holds have run out
		for g := range r.applied {
			r.applied[g]++
			r.oldest[g] = r.applied[g]
		}
	}
	switch verb {
	case "status":
		status := server.Status{Level: cluster.NewestLevel, Nodes: []server.NodeStatus{{Node: cluster.Node{ID: 1, Name: "n1", Addr: "n1"}, Up: true}}}
		status.Replicas, status.LeaderZone = r.layout.Replicas, r.layout.LeaderZone
		for g := range cluster.GroupID(fakeGroups) {
			status.Groups = append(status.Groups, server.GroupStatus{ID: g, Voters: []string{"n1"}})
		}
		*reply.(*server.Status) = status
	case "archive-cut":
		*reply.(*server.ArchiveFindings) = r.survey(arg.(server.ArchiveSurvey))
	case "archive-read":
		reply.(*server.ArchiveRuns).Runs = r.runs(arg.(server.ArchiveRead).After)
	case "backup":
		*reply.(*server.Piece) = r.copyOf(arg.(server.BackupRequest).Group)
	case "backed-up":
		r.backups++
	default:
		return errors.New("unknown verb")
	}
	return nil
}

func (r *rig) survey(req server.ArchiveSurvey) server.ArchiveFindings {
	r.surveyed = time.Now()
	found := server.ArchiveFindings{Addrs: map[cluster.NodeID]string{1: "n1"}, Level: cluster.NewestLevel, Layout: r.layout, Version: r.version}
	tails := archive.Tails{}
	for g := range cluster.GroupID(fakeGroups) {
		tails[g] = message.EntryID{Term: 1, Index: r.applied[g]}
		found.Holdings = append(found.Holdings, archive.Holding{
			Node: 1, Group: g, Applied: tails[g], Leads: true, Follows: req.Read[g].Index >= r.oldest[g], Time: r.now().UnixMilli(),
		})
		r.applied[g]++
	}
	if r.leadless {
		found.Failed = "some group has no leader"
	} else if req.Cut {
		found.Tails, found.Paused = tails, time.Millisecond
	}
	return found
}

func (r *rig) runs(after archive.Tails) (runs []archive.Run) {
	for g, at := range after {
		var entries []*raftpb.Entry
		for i := at.Index + 1; at.Index >= r.oldest[g] && i <= r.applied[g]; i++ {
			entries = append(entries, &raftpb.Entry{Term: new(uint64(1)), Index: new(i)})
		}
		runs = append(runs, archive.NewRun(g, at, entries))
	}
	return runs
}

func (r *rig) copyOf(g cluster.GroupID) server.Piece {
	r.copies[g]++
	p, source := server.Piece{Group: g, Term: 1, Index: r.applied[g]}, kv.New(g, kv.Heap, 0).Snapshot()
	for !p.Last {
		var chunk []byte
		chunk, p.Last = source.Next(nil)
		p.Chunks = append(p.Chunks, chunk)
	}
	return p
}
