package server

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// The command repairs the carts. That of 1b9dac7c, which names no level, knows no refunds.
func TestAnOlderCommandBeginsNoLossyRecovery(t *testing.T) {
	r := lostGroup(t)
	for _, level := range []cluster.Level{0, cluster.NewestLevel - 1, cluster.NewestLevel} {
		req := acceptingLoss("n1", "n2")
		req.Level = level
		recoveries, err := operate[[]Recovery](r, 0, "recover", req)
		r.must(err)
		if got := recoveries[0]; level == cluster.NewestLevel && got.Outcome != "recovered" || level < cluster.NewestLevel && got.Reason != errOldRecover.Error() {
			t.Fatalf("with a command of level %d: %+v", level, got)
		}
	}
}
