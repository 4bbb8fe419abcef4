package engine

import (
	"testing"
	"time"
)

func TestAConnectionLingersLongerForANodeThatHasAQueue(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		owed        int
		queue, want time.Duration
	}{
		"no queue":              {3, 0, 0},
		"one request at a time": {1, 40 * ms, 0},
		"a thin connection":     {3, 40 * ms, 20 * ms},
		"a long queue":          {3, time.Second, mostQueuedLinger},
		"packets that are full": {640, 40 * ms, ms},
	} {
		var p pace
		p.note(c.owed, 50*ms, c.queue, 0)
		if got := p.linger(); got != c.want {
			t.Errorf("%s: it lingers for %v, want %v", name, got, c.want)
		}
	}
}

func TestAConnectionKeepsTheNodesGapUnlessItsPacketsFillSooner(t *testing.T) {
	const ms = time.Millisecond
	for owed, want := range map[int]time.Duration{1: 0, 2: 12 * ms, 80: 12 * ms, 640: 2 * ms} {
		p := pace{reply: 40 * ms}
		p.note(owed, 40*ms, 0, 12*ms)
		if got := p.linger(); got != want {
			t.Errorf("with %d owed, it lingers for %v, want %v", owed, got, want)
		}
	}
}
