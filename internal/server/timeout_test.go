package server

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/health"
	"github.com/tallyhoe/verdict/internal/core/placement"
)

func TestALinkIsJudgedByItsQuickestNewPing(t *testing.T) {
	meter := tripMeter{}
	observe := func(trips int, latest time.Duration) {
		meter.observe([]placement.Report{{Node: 1, Neighbours: []health.Report{{Node: 2, Trips: trips, Trip: latest}}}})
	}
	observe(7, time.Millisecond) // from before the link became slow
	observe(7, time.Millisecond)
	if meter.complete() {
		t.Error("an old ping counts")
	}
	observe(8, 90*time.Millisecond)
	observe(9, 40*time.Millisecond)
	observe(10, 70*time.Millisecond)
	if _, trip := meter.slowest(); !meter.complete() || trip != 40*time.Millisecond {
		t.Errorf("the round trip is %v", trip)
	}
}
