package api

import (
	"testing"
	"time"
)

func TestADelayCoversWaitsThatOverlap(t *testing.T) {
	for _, c := range []struct {
		waits      [][2]time.Duration // in the order of their ends
		came, want time.Duration
	}{
		{[][2]time.Duration{{10, 35}}, 10, 25},
		{[][2]time.Duration{{10, 35}}, 30, 5},
		{[][2]time.Duration{{10, 35}}, 40, 0},
		{[][2]time.Duration{{10, 14}, {14, 35}}, 10, 25},
		{[][2]time.Duration{{28, 29}, {10, 35}}, 10, 25},
		{[][2]time.Duration{{10, 14}, {30, 35}}, 10, 5},
	} {
		var d delay
		for _, wait := range c.waits {
			k := &call{began: wait[0]}
			k.reqs, k.one[0].Refused = k.one[:], true
			d.noteEnd(k, wait[1])
		}
		if got := d.of(&call{came: c.came}); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
