package heap

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// By default a heap may double between collections. But a large one is mostly
// buffers, such as those of clients, which have no pointers and cost the
// collector almost nothing. So from limitFloor on, garbage gets only as much
// room as the collector has to scan, or an eighth of what is live.

// limitFloor is the runtime's memory limit while little is live, unless the process is small. It is above the hard
// limit on what connections hold, and below the 1 GiB that the manual asks for them.
const limitFloor = 832 << 20

// limitGarbage keeps the runtime's memory limit a little above what is live, until ctx ends.
// It acts after each collection, since clients can fill the heap between two ticks of a timer.
func limitGarbage(ctx context.Context, floor uint64) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	defer debug.SetMemoryLimit(math.MaxInt64)
	for {
		collected := make(chan struct{})
		runtime.AddCleanup(new(*byte), func(c chan struct{}) { close(c) }, collected)
		// Setting it stops the world, so small differences are let be.
		if want, have := limits(floor); want > have+have/64 || want < have-have/64 || want == floor && have > want {
			debug.SetMemoryLimit(int64(want))
		}
		select {
		case <-collected:
		case <-ctx.Done():
			return
		}
	}
}

// limits returns the memory limit that suits the last collection, and the one that is set.
func limits(floor uint64) (want, have uint64) {
	s := []metrics.Sample{
		{Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(s)
	value := func(i int) uint64 { return s[i].Value.Uint64() }
	live, scanned := value(1), value(2)
	overhead := value(3) - value(4) - value(5) - value(6) // stacks, tables and the gaps between objects
	// The limit falls only as pages are given back. Otherwise the next goroutine
	// to allocate, which may be the node's loop, would give back gigabytes at once.
	have, held := value(0), value(3)-value(6)
	return max(floor, overhead+live+max(scanned, live/8), min(have, held)), have
}
