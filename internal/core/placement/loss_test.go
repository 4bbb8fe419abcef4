package placement

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestALossNeedsExactlyTheSilentNodesNamed(t *testing.T) {
	for _, c := range []struct {
		nodes   string
		gone    []cluster.NodeID
		note    func(*View)
		refusal string
	}{
		{nodes: "TT---", gone: []cluster.NodeID{3, 4, 5}},
		{nodes: "RREEE"},
		{nodes: "TT---", refusal: "does not name them"},
		{nodes: "TT---", gone: []cluster.NodeID{3, 4}, refusal: "does not name them"},
		{nodes: "TT---", gone: []cluster.NodeID{2, 3, 4, 5}, refusal: "which answers"},
		{nodes: "TT---", gone: []cluster.NodeID{3, 4, 5, 6}, refusal: "#6"},
		{nodes: "RRR--", gone: []cluster.NodeID{4, 5}, refusal: "recover --yes"},
		{nodes: "TT---", gone: []cluster.NodeID{3, 4, 5}, note: func(v *View) { v.NoteStarting(4) }, refusal: "but they run"},
		{nodes: "TT---", gone: []cluster.NodeID{3, 4, 5}, note: func(v *View) { v.NoteFailedLookup(FailedLookup{4, "db4: no such host"}) }, refusal: "db4: no such host"},
	} {
		m, v := leaderless(t, c.nodes)
		if c.note != nil {
			c.note(&v)
		}
		var gone []string
		for _, node := range c.gone {
			gone = append(gone, NodeName(m, node))
		}
		err := CheckLoss(m, v, gone)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s with %v gone: got %v, want %q", c.nodes, gone, err, c.refusal)
		}
	}
}

func TestASalvageIsOnlyForAClusterThatNothingMilderMends(t *testing.T) {
	for nodes, refusal := range map[string]string{"RR---": "", "TTT--": "need lose nothing", "RRF--": "Mend the disk", "RRR--": "recover --yes"} {
		m, v := leaderless(t, nodes)
		var gone []string
		for _, n := range m.Nodes[strings.Index(nodes, "-"):] {
			gone = append(gone, n.Name)
		}
		lost, err := PlanSalvage(m, v, gone)
		if refusal == "" && len(lost) != 2 || refusal != "" && (err == nil || !strings.Contains(err.Error(), refusal)) {
			t.Errorf("%s: got %v, %v", nodes, lost, err)
		}
	}

	c := newModel(t, unzoned(3), 2, 3)
	reports := c.reports()
	if _, err := PlanSalvage(c.m, See(c.m, reports), nil); err == nil || !strings.Contains(err.Error(), "ordinary backup") {
		t.Errorf("with every group serving: %v", err)
	}
	for _, report := range reports {
		for i := range report.Replicas {
			if r := &report.Replicas[i]; r.Group == 0 {
				r.Leading, r.Doubt = false, emptyDisk
			}
		}
	}
	if _, err := PlanSalvage(c.m, See(c.m, reports), nil); err == nil || !strings.Contains(err.Error(), "--accept-data-loss") {
		t.Errorf("with the placement group serving: %v", err)
	}
}
