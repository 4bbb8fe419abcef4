package e2e

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// A rollback creates what the revision has besides its hooks, unless a hook of its own prevents that.
func TestARollbackOfTheChartFoundsNoCluster(t *testing.T) {
	t.Parallel()
	open := mark.OpenBug(t, "chart-1", "runs the founding job")
	if len(renderChart(t, "image=verdict", "--no-hooks")["Job"]) > 0 {
		open.Errorf("a rollback to the first revision runs the founding job again")
	}
}
