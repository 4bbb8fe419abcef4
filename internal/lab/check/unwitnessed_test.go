package check

import (
	"fmt"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// Without a gap, the key may be seen until 3001 ms.
func TestLateExpiryIsExcusedByExactlyTheUnwitnessedTime(t *testing.T) {
	gap := func(start, end int, groups ...int64) history.Gap {
		return history.Gap{Start: ms(start), End: ms(end), Groups: groups}
	}
	for name, c := range map[string]struct {
		gaps []history.Gap
		last int
	}{
		"in the key's life":   {[]history.Gap{gap(500, 5500)}, 8001},
		"two, out of order":   {[]history.Gap{gap(5600, 6600), gap(500, 5500)}, 9001},
		"two that overlap":    {[]history.Gap{gap(500, 5500), gap(4500, 6500)}, 9001},
		"partly before it":    {[]history.Gap{gap(-4000, 1001)}, 4001},
		"after it is overdue": {[]history.Gap{gap(3002, 9000)}, 3001},
		"of another group":    {[]history.Gap{gap(500, 5500, 99)}, 3001},
	} {
		t.Run(name, func(t *testing.T) {
			seenAt := func(at int) *history.History {
				h := script(t, fmt.Sprintf("0-1 req=a | SET k v PX 1000 | @1.1 1\n%d-%d | GET k | 'v", at, at+1))
				h.Unwitnessed = c.gaps
				return h
			}
			passes(t, seenAt(c.last))
			caught(t, seenAt(c.last+1), Expiry)
		})
	}
}
