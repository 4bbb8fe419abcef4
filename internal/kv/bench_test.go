package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyhoe/verdict/internal/arena"
	"github.com/tallyhoe/verdict/internal/command"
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

// bySize runs a benchmark on state that fits in the cache, and on a node's share
// of five million keys.
func bySize(b *testing.B, run func(b *testing.B, groups []*driver, keys int)) {
	for _, c := range []struct{ groups, keys int }{{1, 1000}, {64, 8000}, {64, 80_000}} {
		b.Run(fmt.Sprintf("%dx%d", c.groups, c.keys), func(b *testing.B) {
			mem, groups := arena.New(), make([]*driver, c.groups)
			for i := range groups {
				groups[i] = filled(b, mem, c.keys)
			}
			b.ReportAllocs()
			run(b, groups, c.keys)
		})
	}
}

const batch = 16 // operations on one group in a row

// BenchmarkApply holds, confirms and releases random seats, as if at 400,000
// writes a second, with outcomes kept for 5 s.
func BenchmarkApply(b *testing.B) {
	bySize(b, func(b *testing.B, groups []*driver, keys int) {
		var key []byte
		for i := 0; b.Loop(); i++ {
			d := groups[i/batch%len(groups)]
			if i%batch == 0 {
				now := int64(epoch + 2000 + i/400)
				d.begin(Stamp{Time: now, Floor: now - 5000})
			}
			switch key = binarySeat(key, rand.IntN(keys)); i % 4 {
			case 0, 1:
				d.do(command.Step{Op: command.IfAbsent, Key: key}, set(key, seatValue, 600_000))
			case 2:
				d.do(command.Step{Op: command.IfPresent, Key: key}, set(key, seatValue[:300], command.Forever))
			case 3:
				d.do(del(key))
			}
		}
	})
}

func BenchmarkRead(b *testing.B) {
	for _, seats := range []int{1, 16} {
		b.Run(fmt.Sprint(seats), func(b *testing.B) {
			bySize(b, func(b *testing.B, groups []*driver, keys int) {
				var key, q, items []byte
				for i := 0; b.Loop(); i++ {
					q = command.NewQuery(q, command.Values)
					for range seats {
						key = binarySeat(key, rand.IntN(keys))
						q = command.Query(q).With(key)
					}
					items = groups[i/batch%len(groups)].Read(items[:0], q, 0)
				}
			})
		})
	}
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
