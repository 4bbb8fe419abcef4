// Package heap tunes the Go heap of a process that serves, or makes, a heavy load.
//
// Verdict's data lives outside the heap, which is therefore small, and under
// load is all garbage within milliseconds. An idle process keeps Go's defaults,
// so that hundreds fit on one machine.
package heap

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	gcPeriod    = 250 * time.Millisecond // aimed for, under load
	maxHeadroom = 256 << 20
	minHeap     = 4 << 20 // the runtime's own, which it scales by the percentage

	// garbagePerByte is more than serving a request allocates, for each byte that the request holds.
	garbagePerByte = 8

	// largeHeap is the size from which a heap is worth giving back.
	largeHeap = 512 << 20
)

// Tend looks after the heap until ctx ends.
func Tend(ctx context.Context) {
	go Limit(ctx, limitFloor)
	Tune(ctx, func() int64 { return 0 })
}

// CollectRarely is [Tend] for a process with memory to spare. Below size bytes, its heap may grow fivefold between collections.
func CollectRarely(ctx context.Context, size uint64) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
	go useHugePages(ctx)
	limitGarbage(ctx, max(size, limitFloor))
}

// Limit is the part of [Tend] that keeps garbage from taking the heap past size bytes.
func Limit(ctx context.Context, size int64) { limitGarbage(ctx, uint64(min(size, limitFloor))) }

// Tune is the rest of [Tend]. It suits the collector and the size of pages to the load.
// Backlog returns the bytes of the requests that wait to be served.
func Tune(ctx context.Context, backlog func() int64) {
	go useHugePages(ctx)
	t := tender{percent: 100, rest: time.Second}
	every := time.NewTicker(2 * gcPeriod)
	defer every.Stop()
	for {
		select {
		case <-every.C:
			u := measure()
			t.pace(u, uint64(max(backlog(), 0)))
			t.shrink(u)
		case <-ctx.Done():
			return
		}
	}
}

type tender struct {
	allocated uint64
	percent   int
	cycles    uint64
	collected time.Time     // when cycles last rose
	rest      time.Duration // how long a large heap may go without a collection
}

type usage struct {
	allocated, live, held uint64 // bytes
	cycles                uint64 // of the collector
}

func measure() usage {
	s := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(s)
	return usage{s[0].Value.Uint64(), s[1].Value.Uint64(), s[2].Value.Uint64() - s[3].Value.Uint64(), s[4].Value.Uint64()}
}

// pace leaves room for a period's garbage between collections, unless GOGC is
// set. By default there would be hundreds a second; yet a fixed allowance would
// be filled, in time, by every idle process too. A backlog that waits for a
// leader makes its garbage all at once, when its verdicts have no time to spare.
func (t *tender) pace(u usage, backlog uint64) {
	churn := max((u.allocated-t.allocated)/2, garbagePerByte*backlog)
	t.allocated = u.allocated
	want := max(100, int(100*min(churn, maxHeadroom)/max(u.live, minHeap)))

	// Setting it stops the world, so small differences are let be.
	if (want > t.percent*3/2 || want < t.percent*2/3) && os.Getenv("GOGC") == "" {
		t.percent = want
		debug.SetGCPercent(want)
	}
}

// shrink gives a large heap back as soon as it is garbage. A surge can leave
// gigabytes there, and the collector would not look again until
// they had doubled. A heap that is in use is left alone: in a surge, pages that
// were given back would be needed again at once, and each costs a fault.
func (t *tender) shrink(u usage) {
	if u.held < largeHeap {
		t.rest = time.Second
		return
	}
	if u.cycles != t.cycles {
		t.cycles, t.collected = u.cycles, time.Now()
	} else if time.Since(t.collected) >= t.rest {
		runtime.GC()
		t.rest, u = min(t.rest*3/2, time.Minute), measure()
	}
	if u.held > 4*u.live+largeHeap {
		debug.FreeOSMemory()
	}
}
