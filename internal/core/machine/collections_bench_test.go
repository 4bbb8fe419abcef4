package machine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/sys/arena"
)

// A timedLeader decides entries of 100 writes, and applies them ten entries late.
type timedLeader struct {
	m             *Machine
	f             Forecast
	log           []*raftpb.Entry
	now           int64
	serial        uint64
	decide, apply time.Duration
}

func newTimedLeader(b *testing.B) *timedLeader {
	l := &timedLeader{m: Of(kv.New(0, arena.New(), 1)), now: epoch}
	b.Cleanup(l.m.KV.Close)
	l.run(1, func(int) string { return "del x" })
	return l
}

func (l *timedLeader) Entry(index uint64) *raftpb.Entry { return l.log[index-1] }

func (l *timedLeader) applyUpTo(index int) {
	for i := int(l.m.Applied.Index); i < index; i++ {
		began := time.Now()
		l.m.Apply(l.log[i])
		applied := time.Now()
		l.f.Applied(l.m.Applied.Index)
		l.apply, l.decide, l.log[i] = l.apply+applied.Sub(began), l.decide+time.Since(applied), nil
	}
}

func (l *timedLeader) run(n int, line func(i int) string) {
	l.decide, l.apply = 0, 0
	for i := 0; i < n; {
		l.now++
		e := NewEntry(nil, 1)
		for j := i; j < min(i+100, n); j++ {
			l.serial += 4
			e = e.With(outcome.NewID(l.now, 7, l.serial), parsed(strings.Fields(line(j))...))
		}
		e.SetStamp(kv.Stamp{Time: l.now, Floor: l.now - 100, MarksSums: true, Level: cluster.NewestLevel})
		index, began := uint64(len(l.log)+1), time.Now()
		out, writes := l.f.Decide(l.m, l, index, e, nil)
		l.decide += time.Since(began)
		l.log, i = append(l.log, &raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: out}), i+writes
		l.applyUpTo(len(l.log) - 10)
	}
	l.applyUpTo(len(l.log))
}

const million = 1_000_000

// numbered returns the lines of a format, in which each # is a name of 15 digits. They come in a scattered order, from first on.
func numbered(format string, first int) func(int) string {
	return func(i int) string { return strings.ReplaceAll(format, "#", fmt.Sprintf("%015d", first+i*7919%million)) }
}

// BenchmarkOneOfAMillion gives the core's time for a write, at a leader, and the memory of a key or member. Use -benchtime 200000x.
func BenchmarkOneOfAMillion(b *testing.B) {
	const set, hset, zadd, xadd = "set k# v#", "hset h k# v#", "zadd z # k#", "xadd s * k v#"
	const rpush = "rpush l v#"
	const small = "hset user:# f1 value001 f2 value002 f3 value003 f4 value004 f5 value005"
	for _, c := range []struct {
		name, fill string
		write      func(int) string
	}{
		{"set-old", set, numbered(set, 0)}, {"set-new", set, numbered(set, million)}, {"del", set, numbered("del k#", 0)},
		{"hset-old", hset, numbered(hset, 0)}, {"hset-new", hset, numbered(hset, million)}, {"hdel", hset, numbered("hdel h k#", 0)},
		{"zadd-old", zadd, numbered("zadd z 1# k#", 0)}, {"zadd-new", zadd, numbered("zadd z # n#", 0)}, {"zpopmin", zadd, numbered("zpopmin z", 0)},
		{"xadd", xadd, numbered(xadd, 0)}, {"xadd-capped", xadd, numbered("xadd s maxlen ~ 1000000 * k v#", 0)}, {"xadd-exact", xadd, numbered("xadd s maxlen 1000000 * k v#", 0)},
		{"rpush", rpush, numbered(rpush, 0)}, {"lpush", rpush, numbered("lpush l v#", 0)}, {"lpop", rpush, numbered("lpop l", 0)}, {"rpoplpush", rpush, numbered("rpoplpush l l", 0)},
		{"hset-small", small, numbered("hset user:# f3 value009", 0)},
	} {
		b.Run(c.name, func(b *testing.B) {
			if b.N == 1 {
				return
			}
			l := newTimedLeader(b)
			l.run(million, numbered(c.fill, 0))
			b.ReportMetric(float64(l.m.KV.Stats().Reserved)/million, "B/each")
			l.run(b.N, c.write)
			b.ReportMetric(float64(l.decide)/float64(b.N), "ns/decision")
			b.ReportMetric(float64(l.apply)/float64(b.N), "ns/apply")
			b.ReportMetric(float64(l.decide+l.apply)/float64(b.N), "ns/op")
		})
	}
}

func BenchmarkReadsOfMembers(b *testing.B) {
	l := newTimedLeader(b)
	l.run(100_000, numbered("hset h k# v#", 0))
	l.run(100_000, numbered("zadd z # k#", 0))
	var e eval.Evaluator
	for _, line := range []string{"hget h k000000000007919", "hrandfield h", "hscan h 0 count 1000", "hgetall h", "zrank z k000000000007919", "zrange z 5000 5099"} {
		q := queued(line).Query
		b.Run(line, func(b *testing.B) {
			for b.Loop() {
				e.Read(l.m.KV, nil, q, 0)
			}
		})
	}
}
