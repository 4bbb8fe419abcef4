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
		p.note(c.owed, 50*ms, c.queue)
		if got := p.linger(0, 0); got != c.want {
			t.Errorf("%s: it lingers for %v, want %v", name, got, c.want)
		}
	}
}

func TestAConnectionKeepsTheNodesGapUnlessItsPacketsFillSooner(t *testing.T) {
	const ms = time.Millisecond
	for commands, want := range map[int]time.Duration{2: 12 * ms, 80: 12 * ms, 640: 2 * ms} {
		p := pace{commands: commands}
		p.note(commands, 0, 0) // a pong, or a refusal
		if got := p.linger(40*ms, 12*ms); got != want {
			t.Errorf("after %d commands in 40 ms, it lingers for %v, want %v", commands, got, want)
		}
	}
}
