package front

import (
	"testing"
	"time"
)

func TestRepliesThatWaitInTheSocketCountAsAQueue(t *testing.T) {
	const ms = time.Millisecond
	var l linkQueue
	for _, step := range []struct {
		now             time.Duration
		written, unsent int64
		want            time.Duration
	}{
		{20 * ms, 1000, 0, 0},
		{40 * ms, 2000, 900, 0},
		{100 * ms, 3000, 1500, 60 * ms},  // some of the first 2000 bytes still wait
		{140 * ms, 4000, 2000, 100 * ms}, // they have just left
		{180 * ms, 4100, 50, 40 * ms},
		{200 * ms, 4200, 0, 0},
	} {
		if l.look(step.now, step.written, step.unsent); l.wait != step.want {
			t.Fatalf("%+v: got %v", step, l.wait)
		}
	}
}
