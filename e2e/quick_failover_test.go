package e2e

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// The tests of these pipelines' order accept that a machine which stands still makes plain writes late.
// On a quiet one, and beside no other test, no failover may do so.
func TestNoFailoverMakesAPipelinesWriteLate(t *testing.T) {
	mark.Large(t)
	for name, failOver := range map[string]func(*testing.T) (late []int){
		"at a follower": pipelineAtFollower,
		"at a proxy":    pipelineAtProxy,
		"of scripts":    scriptsAtProxy,
	} {
		t.Run(name, func(t *testing.T) {
			if late := failOver(t); slices.Max(late) > 0 {
				t.Errorf("so many writes were late in each round: %v", late)
			}
		})
	}
}
