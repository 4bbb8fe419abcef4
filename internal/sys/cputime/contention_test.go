package cputime

import (
	"testing"
	"time"
)

func TestOnlyWhatOthersTakeOfTheCoresScalesWithTheLoad(t *testing.T) {
	const ms = time.Millisecond
	idle := threadTime{ran: 100 * ms, waited: 100 * ms}
	for name, c := range map[string]struct{ busy, steal, denied, scaling time.Duration }{
		"alone":             {100 * ms, 0, 0, 0},
		"a light neighbour": {200 * ms, 0, 100 * ms, 10 * ms},
		"a busy loop":       {1000 * ms, 0, 100 * ms, 90 * ms},
		"a host that takes": {100 * ms, 80 * ms, 80 * ms, 80 * ms},
	} {
		if denied, scaling := denial(idle, time.Second, c.busy, c.steal); denied != c.denied || scaling != c.scaling {
			t.Errorf("%s: it is denied %v, of which %v scales; want %v and %v", name, denied, scaling, c.denied, c.scaling)
		}
	}
}
