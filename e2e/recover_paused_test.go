package e2e

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/server"
)

// The majority is lost during a rolling restart, for which the manual has placement paused.
func TestALossyRecoverySaysThatAPauseKeepsItsGroupsAtOneReplica(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 3, Groups: 1, Grace: time.Second})
	o.awaitSettled()
	o.run("pause", "--addr", o.Node("n1").Addr)
	local.Kill(o.Nodes()[1:]...)
	o.await("no group has a leader", func(g server.GroupStatus) bool { return g.Leader == "" })
	plan, _ := exec.CommandContext(bounded(t), binary(t), "recover", "--addr", o.Node("n1").Addr).CombinedOutput()
	if !strings.Contains(string(plan), "verdict pause --undo") {
		t.Errorf("the plan does not mention the pause: %s", plan)
	}
}
