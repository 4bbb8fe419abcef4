package placement

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// The last node is the one that applies. A cluster with fewer replicas than voters is in a move.
func TestAFolderIsNeededUnlessTheOtherLogsHoldEveryWrite(t *testing.T) {
	for _, want := range []struct {
		nodes    string
		replicas int
		needed   bool
	}{
		{"-", 1, true},
		{"R-", 2, false},
		{"R-", 1, true},
		{"R-", 3, true},
		{"RR-", 3, false},
		{"RE-", 3, true},
		{"RR--", 4, false},
		{"RE--", 4, true},
		{"RR--", 3, true},
		{"RRR-", 3, false},
		{"RRR--", 5, false},
		{"RRS--", 5, true},
		{"RRF--", 5, true},
		{"RRR---", 5, true},
	} {
		m, v := leaderless(t, want.nodes)
		m.Replicas = want.replicas
		groups := GroupsThatNeedFolder(m, v, cluster.NodeID(len(want.nodes)))
		if len(groups) > 0 != want.needed {
			t.Errorf("%+v: got %v", want, groups)
		}
		for _, o := range Outages(m, v) {
			if o.Replaceable && slices.Contains(groups, o.Group) {
				t.Errorf("%+v: status advises an empty node, which would have to wait", want)
			}
		}
	}
}
