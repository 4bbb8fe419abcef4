package e2e

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/server"
)

// The majority is lost during a rolling restart, for which the manual has placement paused.
func TestALossyRecoveryStartsAtFullStrengthThoughPlacementIsPaused(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 3, Groups: 1, Grace: time.Second})
	o.setPlacementApart()
	o.run("pause")
	o.loseDataGroups(o.Nodes()[1:3]...)
	o.run("recover", "--yes", "--accept-data-loss", o.gone())
	o.await("three nodes that are up vote", func(g server.GroupStatus) bool { return len(g.Voters) == 3 && len(g.Down) == 0 })
}
