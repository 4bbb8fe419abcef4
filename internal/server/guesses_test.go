package server

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// reportOnGroup7 is a node's report on group 7, whose third voter is starting.
func reportOnGroup7(node cluster.NodeID, r placement.Replica, guessed ...cluster.GroupID) report {
	r.Group, r.Term = 7, 2
	r.Members.List = []cluster.Member{{Replica: 1, Node: 1}, {Replica: 2, Node: 2}, {Replica: 3, Node: 3}}
	return report{Report: placement.Report{Node: node, Replicas: []placement.Replica{r}}, Guessed: guessed}
}

// The leader, node 1, has missed nobody yet.
func TestWhoServesAGroupWithoutAStartingNode(t *testing.T) {
	leader, follower := reportOnGroup7(1, placement.Replica{Leading: true, Healthy: []cluster.NodeID{2, 3}}), reportOnGroup7(2, placement.Replica{})
	stopped := follower
	stopped.Stopped = map[cluster.GroupID]string{7: "an effect does not fit its key"}
	for name, c := range map[string]struct {
		reports       []report
		serves, knows bool
	}{
		"both others":              {[]report{leader, follower}, true, true},
		"the follower starts too":  {[]report{leader, {}}, false, true},
		"the follower is blank":    {[]report{leader, reportOnGroup7(2, placement.Replica{Doubt: message.Doubt{Nonce: 1, Blank: true}})}, false, true},
		"no leader yet":            {[]report{{}, follower}, false, true},
		"the only one has guessed": {[]report{{}, reportOnGroup7(2, placement.Replica{}, 7)}, false, false},
		"the only one has stopped": {[]report{{}, stopped}, false, false},
		"all are starting":         {[]report{{}, {}}, false, false},
	} {
		if serves, knows := holdersOf(7, c.reports); serves != c.serves || knows != c.knows {
			t.Errorf("%s: serves is %v, and knows is %v", name, serves, knows)
		}
	}
}

func TestAGuessIsNotCopiedForTheTruth(t *testing.T) {
	open := mark.OpenBug(t, "up11-3", "would copy")
	leader := reportOnGroup7(1, placement.Replica{Leading: true, Healthy: []cluster.NodeID{2}}, 7)
	if serves, _ := holdersOf(7, []report{leader, reportOnGroup7(2, placement.Replica{}, 7)}); serves {
		open.Errorf("a starting node would copy their guess, and give no warning")
	}
}
