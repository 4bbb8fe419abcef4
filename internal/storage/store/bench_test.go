package store

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/sys/arena"
)

const benchGroups = 64

// round appends an entry for each group.
func round(s *Store, index uint64, data []byte) {
	for g := range cluster.GroupID(benchGroups) {
		s.Append(disk.Record{
			Group: g, State: disk.State{Replica: 1, Term: 1, Commit: index - 1}, PrevTerm: 1,
			Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: &index, Data: data}},
		})
	}
	s.Kick()
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkBusy offers 170 MB/s of entries in a round every 2 ms, to groups with
// snapshots of 8 MiB. Run it with -benchtime 10000x to go round the log three times.
func BenchmarkBusy(b *testing.B) {
	var mu sync.Mutex
	var syncs []time.Duration
	s, _, err := Open(b.TempDir(), Options{LogBudget: 1 << 30, ObserveSync: func(d time.Duration) {
		mu.Lock()
		defer mu.Unlock()
		syncs = append(syncs, d)
	}})
	must(b, err)
	data, chunk := make([]byte, 340_000/benchGroups), make([]byte, 256<<10)
	var writers [benchGroups]disk.SnapshotWriter
	var left [benchGroups]int
	start, cpu := time.Now(), cpuTime()
	for index := uint64(1); b.Loop(); index++ {
		time.Sleep(time.Until(start.Add(time.Duration(index) * 2 * time.Millisecond)))
		round(s, index, data)
		for g, w := range writers {
			if w == nil && s.WantsSnapshot(cluster.GroupID(g)) {
				writers[g], left[g] = s.BeginSnapshot(metaAt(cluster.GroupID(g), 1, 1, index-1)), 32
			} else if w != nil && left[g] > 0 && w.Ready() {
				w.Write(chunk)
				if left[g]--; left[g] == 0 {
					w.Commit()
				}
			} else if w != nil {
				if done, _ := w.Done(); done {
					writers[g] = nil
				}
			}
		}
	}
	must(b, s.Close())
	stats := s.Stats()
	written := float64(stats.LogWritten + stats.SnapshotWritten)
	slices.Sort(syncs)
	b.ReportMetric((cpuTime()-cpu).Seconds()*1e9/written, "cpu-s/GB")
	b.ReportMetric(written/float64(b.N*benchGroups*len(data)), "written/offered")
	b.ReportMetric(float64(stats.LogSize>>20), "log-MiB")
	for name, q := range map[string]float64{"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1} {
		b.ReportMetric(syncs[int(q*float64(len(syncs)-1))].Seconds()*1e3, "sync-"+name+"-ms")
	}
}

// BenchmarkOpen recovers 2 GB of snapshots and 4 GB of log, half of it covered by them.
func BenchmarkOpen(b *testing.B) {
	const keys, rounds = 2e9 / benchGroups / 400, 4e9 / benchGroups / 5000
	dir, opts := b.TempDir(), Options{Memory: arena.New()}
	s, _, err := Open(dir, opts)
	must(b, err)
	state, value := kv.New(0, opts.Memory, 1), make([]byte, 380)
	state.Begin(1, 1, kv.Stamp{Time: 1})
	for i := range uint64(keys) {
		set := command.Step{Op: command.Set, Key: fmt.Appendf(nil, "seat:%015d", i), Value: value}
		machine.Of(state).Write(outcome.NewID(1, 0, i<<2), command.NewTxn(nil, command.ReplyOK).With(set), 0)
	}
	for g := range cluster.GroupID(benchGroups) {
		_, err := s.Bootstrap(metaAt(g, 1, 1, 1), state)
		must(b, err)
	}
	data := make([]byte, 5000)
	for index := uint64(2); index < rounds; index++ {
		round(s, index, data)
	}
	for g := range cluster.GroupID(benchGroups) {
		must(b, s.saveNow(metaAt(g, 1, 1, 2+rounds*uint64(g)/benchGroups), state, (*draft).save))
	}
	must(b, s.Close())

	for b.Loop() {
		s, replicas, err := Open(dir, opts)
		must(b, err)
		b.StopTimer()
		b.ReportMetric(float64(s.Stats().LogSize)/1e9, "log-GB")
		b.ReportMetric(float64(s.Stats().SnapshotSize)/1e9, "snapshot-GB")
		for _, r := range replicas {
			r.KV.Close()
		}
		must(b, s.Close())
		b.StartTimer()
	}
}
