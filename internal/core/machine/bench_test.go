package machine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/sys/arena"
)

// A saleGroup is a leader with one entry that it has yet to apply, and a follower.
type saleGroup struct {
	leader, follower *Machine
	forecast         Forecast
	last             *raftpb.Entry
	buffers          [2]Entry
	now              int64
}

func (g *saleGroup) Entry(uint64) *raftpb.Entry { return g.last }

// BenchmarkSale times a follower's and a leader's part in entries of 16 writes, at 8,000 writes a second to each of 64 groups.
// A group has 6,000 seats, of which two in three are taken.
func BenchmarkSale(b *testing.B) {
	for _, form := range []string{"whole", "decided"} {
		b.Run(form, func(b *testing.B) { benchmarkSale(b, form == "decided") })
	}
}

func benchmarkSale(b *testing.B, decide bool) {
	const batch, seats, warmUp = 16, 6000, 64 * 1500
	mem, token, groups := arena.New(), make([]byte, 384), make([]saleGroup, 64)
	for i := range groups {
		groups[i] = saleGroup{leader: Of(kv.New(0, mem, 1)), follower: Of(kv.New(0, mem, 2)), now: epoch}
		b.Cleanup(groups[i].leader.KV.Close)
		b.Cleanup(groups[i].follower.KV.Close)
	}
	var whole Entry
	var w command.Write
	var key []byte
	var leading, following time.Duration
	var bytes int
	for i := range warmUp + b.N {
		if i == warmUp {
			leading, following, bytes = 0, 0, 0
			b.ResetTimer()
		}
		g := &groups[i%len(groups)]
		g.now += 2
		whole = NewEntry(whole, 1)
		for n := range batch {
			key = fmt.Appendf(key[:0], "seat:{s12}:%d", rand.IntN(seats))
			w = command.NewTxn(w, command.ReplyOK)
			switch n % 4 {
			case 0, 1:
				w = w.With(command.Step{Op: command.IfAbsent, Key: key}).With(command.Step{Op: command.Set, Key: key, Value: token, N: 600_000})
			case 2:
				w = w.With(command.Step{Op: command.IfEqual, Key: key, Value: token}).With(command.Step{Op: command.Set, Key: key, Value: token})
			case 3:
				w = w.With(command.Step{Op: command.IfEqual, Key: key, Value: token}).With(command.Step{Op: command.Delete, Key: key})
			}
			whole = whole.With(outcome.NewID(g.now, 0, rand.Uint64()), w)
		}
		whole.SetStamp(kv.Stamp{Time: g.now, Floor: g.now - 2000, MarksSums: true, Level: cluster.NewestLevel})

		index, e, start := g.last.GetIndex()+1, whole, time.Now()
		if buf := &g.buffers[index%2]; decide {
			*buf, _ = g.forecast.Decide(g.leader, g, index, whole, *buf)
			e = *buf
		}
		next := &raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: slices.Clone(e)}
		if g.last != nil {
			g.leader.Apply(g.last)
			g.forecast.Applied(index - 1)
		}
		led := time.Now()
		g.follower.Apply(next)
		g.last, leading, following, bytes = next, leading+led.Sub(start), following+time.Since(led), bytes+len(e)
	}
	writes := float64(b.N * batch)
	b.ReportMetric(float64(leading)/writes, "leader-ns/write")
	b.ReportMetric(float64(following)/writes, "follower-ns/write")
	b.ReportMetric(float64(bytes)/writes, "B/write")
}
