package server

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// reportOnGroup7 is a node's report on group 7, whose third voter is starting.
func reportOnGroup7(node cluster.NodeID, r placement.Replica, guessed ...cluster.GroupID) report {
	r.Group, r.Term = 7, 2
	r.Members.List = []cluster.Member{{Replica: 1, Node: 1}, {Replica: 2, Node: 2}, {Replica: 3, Node: 3}}
	return report{Report: placement.Report{Node: node, Replicas: []placement.Replica{r}, Guessed: guessed}}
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
		"the follower has guessed": {[]report{leader, reportOnGroup7(2, placement.Replica{}, 7)}, true, true},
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
	leader := reportOnGroup7(1, placement.Replica{Leading: true, Healthy: []cluster.NodeID{2}}, 7)
	if serves, _ := holdersOf(7, []report{leader, reportOnGroup7(2, placement.Replica{}, 7)}); serves {
		t.Errorf("a starting node would copy their guess, and give no warning")
	}
}

// Node 3 has guessed, and so has node 1.
func TestAGuessIsAcceptedOnlyIfNobodyCanKnowBetter(t *testing.T) {
	guesser, accepter := reportOnGroup7(1, placement.Replica{}, 7), reportOnGroup7(1, placement.Replica{})
	accepter.Accepted = []cluster.GroupID{7}
	for name, c := range map[string]struct {
		reports []report
		want    bool
	}{
		"node 2 knows":        {[]report{guesser, reportOnGroup7(2, placement.Replica{})}, false},
		"node 2 is down":      {[]report{guesser, {}}, false},
		"node 2 has guessed":  {[]report{guesser, reportOnGroup7(2, placement.Replica{}, 7)}, true},
		"node 2 is blank":     {[]report{guesser, reportOnGroup7(2, placement.Replica{Doubt: message.Doubt{Nonce: 1, Blank: true}})}, true},
		"node 1 has accepted": {[]report{accepter, {}}, true},
	} {
		if got := nobodyKnows(7, 3, guesser.Replicas[0].Members, c.reports); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
