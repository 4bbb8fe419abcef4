package sim

import (
	"slices"
	"testing"
)

func TestAMutedNodeAnswersBeforeItsIDExpires(t *testing.T) {
	pools := slices.DeleteFunc(slices.Clone(scripts), func(sc script) bool { return sc.name != "pools" })
	if r := runScripts(7700073, pools, nil); r.Failure != nil {
		t.Error(r.Failure)
	}
}
