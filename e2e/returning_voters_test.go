package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// The other node is slow to answer, as one at a distant site is. A long election timeout keeps it from counting as cut off.
func TestOldVotersThatAllReturnAfterASalvageAskBeforeTheyElect(t *testing.T) {
	heavy(t)
	t.Parallel()
	o, path := operate(t, local.Config{Nodes: 4, Replicas: 3, Groups: 1}), filepath.Join(t.TempDir(), "salvaged")
	gone := o.awaitSettled().Groups[0].Voters
	old := slices.DeleteFunc(slices.Clone(o.Nodes()), func(n *local.Node) bool { return !slices.Contains(gone, n.Name) })
	local.Kill(old...)
	o.run("backup", "--salvage", "--gone", strings.Join(gone, ","), path)
	survivor := o.Running()[0]
	survivor.Pause()
	elections := strings.Count(o.logs(), "elected leader")
	for _, n := range old {
		restartWith(t, n, "--min-election-timeout", "10s")
	}
	o.awaitListening(old...)
	time.Sleep(3 * time.Second) // for an election that must not come
	if strings.Count(o.logs(), "elected leader") > elections {
		t.Error("the old voters have elected a leader before the only node that knows better could answer")
	}
}
