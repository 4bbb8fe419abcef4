package e2e

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// The other nodes stand still until the first has been refused a read of the placement group.
func TestAChangeWaitsForThePlacementGroupsElection(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{})
	first, others := o.Nodes()[0], o.Nodes()[1:]
	for _, n := range others {
		n.Pause()
	}
	before := metric(t, first, "refused_reads_total")
	ended := make(chan error, 1)
	go func() {
		_, err := o.Run(t.Context(), "pause")
		ended <- err
	}()
	eventually(t, "reads are refused", func() bool { return len(ended) > 0 || metric(t, first, "refused_reads_total") >= before+3 })
	for _, n := range others {
		n.Resume()
	}
	must(t, <-ended)
	same(t, o.awaitLeaders().Paused, true)
}
