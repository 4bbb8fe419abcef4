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
	bug := mark.OpenBugAtTimes(t, "spared-1", "after a freeze")
	follower, proxy := pipelineAtFollower(t), pipelineAtProxy(t)
	if late := append(scriptsAtProxy(t), follower[0], follower[2], proxy[0], proxy[2]); slices.Max(late) > 0 {
		t.Errorf("writes were late after a kill: %v", late)
	}
	if late := []int{follower[1], proxy[1], proxy[3]}; slices.Max(late) > 0 {
		bug.Errorf("writes were late after a freeze: %v", late)
	}
}
