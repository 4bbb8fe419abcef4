package transport

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// The peer's ticks fall at the same moments as the link's, and each beat comes a little before or after one.
func TestABusyLinkIsNotSilentWhenBothNodesTickTogether(t *testing.T) {
	l := &link{t: &Transport{}}
	l.t.peers.Store(new(map[cluster.NodeID]*peer))
	const interval = tick / beatsPerTick
	beats, nextBeat := 1, interval-time.Millisecond
	for now := time.Millisecond; now < 20*tick; now += time.Millisecond {
		if now == nextBeat {
			l.silence.Store(0)
			beats++
			nextBeat = time.Duration(beats)*interval + []time.Duration{leastTrip, -time.Millisecond}[beats%2]
		}
		l.silence.CompareAndSwap(0, 1) // a frame is sent
		if now%tick == 0 {
			l.checkPulse()
		}
		if l.silent() {
			t.Fatalf("frames are dropped at %v", now)
		}
	}
}
