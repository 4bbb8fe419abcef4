package sim

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// Any change to the core can make this seed tell another story.
func TestAMutedNodeAnswersBeforeItsIDExpires(t *testing.T) {
	open := mark.OpenBugAtTimes(t, "mute-1", "an ID that was young")
	pools := slices.DeleteFunc(slices.Clone(scripts), func(sc script) bool { return sc.name != "pools" })
	if r := runScripts(7700073, pools, nil); r.Failure != nil {
		open.Error(r.Failure)
	}
}
