package placement

import (
	"maps"
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestARecoveryThatMayBeUnderWayBarsAnother(t *testing.T) {
	for _, want := range []struct {
		nodes      string
		source     cluster.NodeID // of a claim at n2
		recovering bool           // at n1
		remedy     Remedy
		abandoned  int
	}{
		{"NT---", 1, true, Recovering, 0},
		{"-T---", 1, false, Claimed, 0},
		{"-RRR-", 1, false, Claimed, 0},
		{"RT---", 1, false, AcceptLoss, 1}, // it has restarted before its replica was written
		{"-T---", 9, false, AcceptLoss, 1}, // it has been removed
	} {
		m, v := leaderless(t, want.nodes)
		reports := slices.Collect(maps.Values(v.nodes))
		for i := range reports {
			if reports[i].Node == 2 {
				reports[i].Claims = []Claim{{Source: want.source, Nonce: 7}}
			} else if reports[i].Node == 1 && want.recovering {
				reports[i].Recovering = []cluster.GroupID{0}
			}
		}
		outages := Outages(m, See(m, reports))
		if o := outages[0]; o.Remedy != want.remedy || len(o.Abandoned) != want.abandoned || len(o.With(Empty)) > 0 {
			t.Errorf("%+v: got %+v", want, o)
		}
		if o := outages[1]; o.Claimant != 0 {
			t.Errorf("%+v: another group has %+v", want, o)
		}
	}
}
