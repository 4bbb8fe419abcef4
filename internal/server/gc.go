package server

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// The data lives outside the Go heap, which is therefore small, and under load
// is all garbage within milliseconds. By default it would be collected hundreds
// of times a second; yet a fixed allowance would be filled, in time, by every
// idle process too. So the allowance follows the rate of allocation.
const (
	gcPeriod    = 250 * time.Millisecond // aimed for, under load
	maxHeadroom = 256 << 20
	minHeap     = 4 << 20 // the runtime's own, which it scales by the percentage
)

// paceGC adjusts the garbage collector until ctx ends, unless GOGC is set.
func paceGC(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var allocated uint64
	for percent := 100; sleep(ctx, 2*gcPeriod); {
		metrics.Read(samples)
		churn := (samples[0].Value.Uint64() - allocated) / 2
		allocated = samples[0].Value.Uint64()

		// Setting it stops the world, so small differences are let be.
		if want := gcPercent(churn, samples[1].Value.Uint64()); want > percent*3/2 || want < percent*2/3 {
			percent = want
			debug.SetGCPercent(percent)
		}
	}
}

// largeHeap takes Linux some 30 ms to free.
const largeHeap = 512 << 20

// shrinkHeap gives a large heap back as soon as it is garbage, until ctx ends.
// A start leaves gigabytes of replayed log there, and the collector would not look
// again until they had doubled. Were the node killed meanwhile, its sockets would
// stay open while all those small pages were freed, and failover would wait.
func shrinkHeap(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	held := func() uint64 {
		metrics.Read(samples)
		return samples[0].Value.Uint64() - samples[1].Value.Uint64()
	}
	for wait := time.Second; sleep(ctx, wait); {
		before := held()
		if before < largeHeap {
			wait = time.Second
			continue
		}
		if debug.FreeOSMemory(); held() > before/2 {
			wait = min(wait*3/2, time.Minute) // it is in use
		}
	}
}

// gcPercent returns the setting that leaves room for churn bytes between collections.
func gcPercent(churn, live uint64) int {
	return max(100, int(100*min(churn, maxHeadroom)/max(live, minHeap)))
}
