package heap

import (
	"context"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/cputime"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// useHugePages keeps the heap in huge pages while the process uses a quarter of a core or more, until ctx ends.
// It begins after two seconds of that, since a shorter burst would not repay the copying.
func useHugePages(ctx context.Context) {
	const period = 500 * time.Millisecond
	var pages hugePages
	var busy time.Duration
	for before := cputime.Used(); sleep.For(ctx, period); before = cputime.Used() {
		busy += period
		if cputime.Used()-before < period/4 {
			busy = 0
		}
		if busy >= 2*time.Second {
			pages.extend()
		}
	}
}
