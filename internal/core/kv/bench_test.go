package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/sys/arena"
)

var seatValue = make([]byte, 384)

// filled returns a group with so many keys of 400 bytes, and no outcomes. Every
// other key expires, within ten minutes.
func filled(b *testing.B, mem Memory, keys int) *driver {
	d := newDriver(mem)
	b.Cleanup(d.Close)
	for i := range keys {
		d.do(set(binarySeat(nil, i), seatValue, int64(i%2)*(300_000+rand.Int64N(300_000))))
	}
	d.begin(Stamp{Time: epoch + 2000, Floor: epoch + 2000})
	for d.Tidy() {
	}
	return d
}

func binarySeat(buf []byte, i int) []byte {
	return le.AppendUint64(append(buf[:0], "seat:map"...), uint64(i))
}

// inBatches runs a benchmark on state that fits in the cache, and on half a
// million and five million keys in 64 groups; with and without announcing each
// batch. Its unit is a batch.
func inBatches(b *testing.B, run func(d *driver, keys int, announce bool)) {
	for _, c := range []struct{ groups, keys int }{{1, 1000}, {64, 8000}, {64, 80_000}} {
		for _, announce := range []bool{false, true} {
			b.Run(fmt.Sprintf("%dx%d/announced=%t", c.groups, c.keys, announce), func(b *testing.B) {
				mem, groups := arena.New(), make([]*driver, c.groups)
				for i := range groups {
					groups[i] = filled(b, mem, c.keys)
				}
				b.ReportAllocs()
				for i := 0; b.Loop(); i++ {
					run(groups[i%len(groups)], c.keys, announce)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*batch), "ns/request")
			})
		}
	}
}

const batch = 16 // requests

// BenchmarkApply holds, confirms and releases random seats, as if at 8,000
// writes a second to each group, with outcomes kept for 5 s.
func BenchmarkApply(b *testing.B) {
	var key []byte
	var writes [batch]command.Write
	inBatches(b, func(d *driver, keys int, announce bool) {
		d.begin(Stamp{Time: d.Time() + 2, Floor: d.Time() - 5000})
		for i := range writes {
			w := command.NewTxn(writes[i], command.ReplyOK)
			switch key = binarySeat(key, rand.IntN(keys)); i % 4 {
			case 0, 1:
				w = w.With(command.Step{Op: command.IfAbsent, Key: key}).With(set(key, seatValue, 600_000))
			case 2:
				w = w.With(command.Step{Op: command.IfPresent, Key: key}).With(set(key, seatValue[:300], command.Forever))
			case 3:
				w = w.With(del(key))
			}
			if writes[i] = w; announce {
				d.ExpectWrite(w)
			}
		}
		for i, w := range writes {
			d.Apply(outcome.NewID(d.Time(), 0, rand.Uint64()), w, uint16(i))
		}
	})
}

func BenchmarkRead(b *testing.B) {
	var key, items []byte
	var queries [batch]command.Query
	inBatches(b, func(d *driver, keys int, announce bool) {
		for i := range queries {
			key = binarySeat(key, rand.IntN(keys))
			if queries[i] = command.NewQuery(queries[i], command.Values).With(key); announce {
				d.ExpectRead(queries[i])
			}
		}
		for _, q := range queries {
			items = d.Read(items[:0], q, 0)
		}
	})
}

const groupKeys = 1_000_000

func BenchmarkSnapshot(b *testing.B) {
	d, buf := filled(b, arena.New(), groupKeys), make([]byte, ChunkSize)
	b.SetBytes(groupKeys * 400)
	for b.Loop() {
		for p, last := d.Snapshot(), false; !last; {
			_, last = p.Next(buf)
		}
	}
}

func BenchmarkLoad(b *testing.B) {
	mem := arena.New()
	chunks := chunksOf(filled(b, mem, groupKeys).State, ChunkSize)
	b.SetBytes(groupKeys * 400)
	for b.Loop() {
		s, err := load(mem, chunks)
		must(b, err)
		s.Close()
	}
}

// BenchmarkTidy times one call during a wave of expiries.
func BenchmarkTidy(b *testing.B) {
	var d *driver
	for more := false; b.Loop(); more = d.Tidy() {
		if !more {
			b.StopTimer()
			d = filled(b, arena.New(), groupKeys)
			d.begin(Stamp{Time: epoch + 600_000})
			b.StartTimer()
		}
	}
}

func BenchmarkNew(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		d := newDriver(Heap)
		d.do(set(seatValue[:8], seatValue[:8], 0))
	}
}
