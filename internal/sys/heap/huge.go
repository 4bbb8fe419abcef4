package heap

import (
	"context"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/cputime"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const (
	hugePage = 2 << 20

	// restFactor is how many times as long as a copy has taken the process is then left alone. Whoever touches the
	// range, or maps memory, waits for a copy, so one after another they would stop the process. See journal 524.
	restFactor = 20
)

// useHugePages keeps the heap in huge pages while the process uses a quarter of a core or more, until ctx ends.
// It begins after two seconds of that, since a shorter burst would not repay the copying.
func useHugePages(ctx context.Context) {
	const period = 500 * time.Millisecond
	pages := hugePages{collapse: collapse, rest: func(d time.Duration) bool { return sleep.For(ctx, d) }}
	var busy time.Duration
	for before := cputime.Used(); sleep.For(ctx, period); before = cputime.Used() {
		busy += period
		if cputime.Used()-before < period/4 {
			busy = 0
		}
		if busy >= 2*time.Second {
			pages.extend(fullRanges(), 2*period)
		}
	}
}

// hugePages moves the full parts of the heap to huge pages. Thousands of connections or calls lie on more small
// pages than a processor keeps addresses for, and in a virtual machine each look-up costs several cache misses.
//
// Only a range that is nearly all in memory is moved, and the kernel gets no lasting advice. So the process
// grows by a seventh of its heap at most, and what the runtime gives back stays given back.
type hugePages struct {
	collapse func(at uintptr) (took time.Duration)
	rest     func(time.Duration) (goOn bool)

	tried map[uintptr]bool // since they were last found not to be full
}

// extend moves those of the full ranges that are new. It stops after about the given time, since the list goes out of date.
func (h *hugePages) extend(full []uintptr, most time.Duration) {
	tried := make(map[uintptr]bool, len(full))
	for _, at := range full {
		tried[at] = h.tried[at]
		if tried[at] || most <= 0 {
			continue
		}
		pause := restFactor * h.collapse(at)
		tried[at], most = true, most-pause
		if !h.rest(pause) {
			return
		}
	}
	h.tried = tried
}
