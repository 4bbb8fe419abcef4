package sim

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// These seeds show bugs that have no story yet. Any change to the core can alter a seed's run, and so hide its bug.

func TestNoHoldIsLateAfterARunOfPowerCuts(t *testing.T) {
	playSeed(mark.OpenBugAtTimes(t, "C56", `a write's result does not follow`), 5004019)
}

func playSeed(t mark.Test, seed uint64) {
	if r := Run(seed, nil); r.Failure != nil {
		t.Errorf("seed %d: %v", seed, r.Failure)
	}
}
