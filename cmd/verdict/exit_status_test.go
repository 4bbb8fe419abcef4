package main

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

func TestAGrowthThatIsCalledOffFails(t *testing.T) {
	o := orderer{Order: server.Order{Replicas: 5}}
	plan := server.Plan{Moves: []server.Move{{Group: 0, Joining: []string{"d", "e"}}}}
	for voters, want := range map[string]int{"a b c": 1, "a b c d e": 0, "a b c d f": 0} {
		if errs := o.calledOff(plan, map[cluster.GroupID][]string{0: strings.Fields(voters)}); len(errs) != want {
			t.Errorf("at rest on %s: %v", voters, errs)
		}
	}
}

func TestABenchThatLacksAnswersFails(t *testing.T) {
	for counts, fails := range map[load.Counts]bool{{Served: 9, Unanswered: 1}: true, {Failed: 10}: true, {Committed: 9, Failed: 1}: false} {
		var said strings.Builder
		if err := noteUnserved(&said, counts); (err != nil) != fails || !strings.Contains(said.String(), "of 10 operations were not served") {
			t.Errorf("%+v: %v: %s", counts, err, &said)
		}
	}
}
