package faultbench

import (
	"testing"
	"time"
)

func TestOnlyHealthyLeadersCountAsDeposed(t *testing.T) {
	at := func(s int64) time.Time { return time.Unix(s, 0) }
	all := []election{
		{Time: at(1), winner: "n1"},
		{Time: at(11), winner: "n2"}, // before n1 was struck
		{Time: at(12), winner: "n1", Predecessor: "handed-over"},
		{Time: at(21), winner: "n3"},
		{Time: at(22), winner: "n4"}, // n3 was well
	}
	if got := deposedSince(all, at(10), "n1", at(20)); got != 2 {
		t.Errorf("%d were deposed, want 2", got)
	}
}
