package uptime

import (
	"testing"
	"time"
)

func TestACacheIsNeverBehindOrAhead(t *testing.T) {
	var c Cache
	for range 20_000 {
		before := Millis()
		got := c.Millis(time.Now())
		if after := Millis(); got < before || got > after {
			t.Fatalf("got %d between %d and %d", got, before, after)
		}
	}
}
