package server

import (
	"log/slog"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestAnExpiredChangeGetsOnlyAnOutcomeThatTheMembersProve(t *testing.T) {
	const date = 1000
	voter, learner := cluster.Member{Replica: 1, Node: 1}, cluster.Member{Replica: 20, Node: 2, Learner: true}
	promoted, added := cluster.Member{Replica: 20, Node: 2}, cluster.Member{Replica: 30, Node: 3, Learner: true}
	members := func(epoch, term uint64, list ...cluster.Member) cluster.Members {
		return cluster.Members{Epoch: epoch, Term: term, List: list}
	}
	before := members(20, 2, voter, learner)
	for name, test := range map[string]struct {
		op    string
		node  cluster.NodeID
		after cluster.Members
		floor int64
		want  string
	}{
		"added":                 {"add-learner", 3, members(30, 3, voter, learner, added), date + 1, "committed"},
		"promoted":              {"promote", 2, members(30, 3, voter, promoted), date + 1, "committed"},
		"removed":               {"remove", 2, members(30, 3, voter), date + 1, "committed"},
		"unchanged":             {"promote", 2, before, date + 1, "not-applied"},
		"only an old report":    {"promote", 2, before, date, ""},
		"another change behind": {"promote", 2, members(30, 3, voter, promoted, added), date + 1, "expired"},
		"a lossy recovery":      {"remove", 2, members(1<<31, 0, cluster.Member{Replica: 1 << 31, Node: 1}), date + 1, "expired"},
	} {
		c := Change{Op: test.op, NodeID: test.node, ID: outcome.NewID(date, 1, 1)}
		var l ledger
		l.open(c, before)
		mv := newMover(&server{log: slog.New(slog.DiscardHandler)})
		mv.submitted[c.ID] = c
		c.Outcome = outcome.Expired.String()
		mv.outcomes <- c
		mv.collect()

		m := &cluster.Map{Groups: []cluster.Group{{Members: before}}}
		mv.concludeExpired(&l, placement.See(m, []placement.Report{{Node: 1, Replicas: []placement.Replica{{Members: test.after, Floor: test.floor}}}}))
		got := mv.submitted[c.ID]
		if got.Outcome != test.want || (got.Position != nil) != (test.want == "committed") {
			t.Errorf("%s: got %+v, want %q", name, got, test.want)
		} else if got.Position != nil && *got.Position != (outcome.Position{Term: 3, Index: 30}) {
			t.Errorf("%s: the position is %+v", name, *got.Position)
		}
	}
}

// The controller's promotion was in no log when it expired. An operator has changed the group meanwhile.
func TestAnExpiredChangeHasItsTrueOutcomeThoughAnOperatorHasMadeAnother(t *testing.T) {
	bug := mark.OpenBug(t, "M100", "never applied, got (committed|expired)")
	voter, learner := cluster.Member{Replica: 1, Node: 1}, cluster.Member{Replica: 20, Node: 2, Learner: true}
	before := cluster.Members{Epoch: 20, Term: 2, List: []cluster.Member{voter, learner}}
	for operators, after := range map[string][]cluster.Member{
		"promotion": {voter, {Replica: 20, Node: 2}},
		"removal":   {voter},
	} {
		c := Change{Op: "promote", NodeID: 2, ID: outcome.NewID(1000, 1, 1), Outcome: outcome.Expired.String()}
		if got := deduce(c, before, cluster.Members{Epoch: 30, Term: 3, List: after}); got.Outcome != outcome.NotApplied.String() {
			bug.Errorf("after an operator's %s, the controller's change, which was never applied, got %s", operators, got.Outcome)
		}
	}
}
