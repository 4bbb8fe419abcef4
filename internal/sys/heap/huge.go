package heap

import (
	"context"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/cputime"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// useHugePages keeps the heap in huge pages while the process uses a quarter of a core or more, until ctx ends.
func useHugePages(ctx context.Context) {
	const period = 500 * time.Millisecond
	var pages hugePages
	for before := cputime.Used(); sleep.For(ctx, period); before = cputime.Used() {
		if cputime.Used()-before >= period/4 {
			pages.extend()
		}
	}
}
