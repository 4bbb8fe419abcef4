package server

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

const changeDate = 1_000_000

// A changingGroup is a group's state, in which each entry has one change or none.
type changingGroup struct {
	state        *kv.State
	index, epoch uint64
}

func newChangingGroup() *changingGroup {
	return &changingGroup{state: kv.New(0, kv.Heap, 0), index: 29}
}

func (g *changingGroup) commit(c Change) {
	g.index++
	g.state.Begin(3, g.index, kv.Stamp{Time: changeDate})
	machine.Of(g.state).Write(c.ID, c.write(), 0)
	g.epoch = g.index
}

func (g *changingGroup) commitAnother(op string) {
	g.commit(Change{Op: op, NodeID: 2, ID: outcome.NewID(changeDate, 2, g.index<<2)})
}

// history raises the floor, and returns what a replica says that has started from a snapshot.
func (g *changingGroup) history(t *testing.T, floor int64) changeHistory {
	g.state.Begin(3, g.index+1, kv.Stamp{Time: floor, Floor: floor})
	snapshot, loader := g.state.Snapshot(), kv.NewLoader(0, kv.Heap, 0)
	for !snapshot.Closed() {
		chunk, _ := snapshot.Next(nil)
		_ = loader.Load(chunk) // Finish repeats the error
	}
	loaded, err := loader.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return changeHistory{loaded.Changes(), g.epoch, loaded.Floor()}
}

func TestAnExpiredChangeGetsOnlyAnOutcomeThatTheHistoryProves(t *testing.T) {
	commit := func(others int) func(*changingGroup, Change) {
		return func(g *changingGroup, c Change) {
			g.commit(c)
			for range others {
				g.commitAnother("add-learner")
			}
		}
	}
	nothing := func(*changingGroup, Change) {}
	for name, test := range map[string]struct {
		op      string
		happens func(*changingGroup, Change)
		floor   int64
		want    string
	}{
		"added":                 {"add-learner", commit(0), changeDate + 1, "committed"},
		"promoted":              {"promote", commit(0), changeDate + 1, "committed"},
		"removed":               {"remove", commit(0), changeDate + 1, "committed"},
		"unchanged":             {"promote", nothing, changeDate + 1, "not-applied"},
		"only an old report":    {"promote", nothing, changeDate, ""},
		"another change behind": {"promote", commit(1), changeDate + 1, "committed"},
		"the oldest kept":       {"promote", commit(kv.KeptChanges - 1), changeDate + 1, "committed"},
		"no longer kept":        {"promote", commit(kv.KeptChanges), changeDate + 1, "expired"},
		"a lost history":        {"remove", func(g *changingGroup, _ Change) { g.state.Reopen(changeDate, 4) }, changeDate + 1, "expired"},
		"another under its ID":  {"remove", func(g *changingGroup, c Change) { c.NodeID++; g.commit(c) }, changeDate + 1, "id-reused"},
	} {
		g, c := newChangingGroup(), Change{Op: test.op, NodeID: 2, ID: outcome.NewID(changeDate, 1, 1)}
		test.happens(g, c)
		got, ok := g.history(t, test.floor).outcomeOf(c)
		if got.Outcome != test.want || ok != (test.want != "") || (got.Position != nil) != (test.want == "committed") {
			t.Errorf("%s: got %+v, want %q", name, got, test.want)
		} else if got.Position != nil && *got.Position != (outcome.Position{Term: 3, Index: 30}) {
			t.Errorf("%s: the position is %+v", name, *got.Position)
		}
	}
}

// The controller's promotion was in no log when it expired. An operator has changed the group meanwhile.
func TestAnExpiredChangeHasItsTrueOutcomeThoughAnOperatorHasMadeAnother(t *testing.T) {
	for _, op := range []string{"promote", "remove"} {
		g := newChangingGroup()
		g.commitAnother(op)
		c := Change{Op: "promote", NodeID: 2, ID: outcome.NewID(changeDate, 1, 1), Outcome: outcome.Expired.String()}
		if got, _ := g.history(t, changeDate+1).outcomeOf(c); got.Outcome != outcome.NotApplied.String() {
			t.Errorf("after an operator's %s, the controller's change, which was never applied, got %s", op, got.Outcome)
		}
	}
}

func TestTheRemovalThatEndsASwapHasItsOwnIDAndPosition(t *testing.T) {
	g := newChangingGroup()
	swap := Change{Op: "promote", NodeID: 4, ReplacesID: 2, ID: outcome.NewID(changeDate, 1, 1), Position: &outcome.Position{Term: 3, Index: 30}}
	g.commit(swap)
	if got, ok := g.history(t, changeDate).endAfter(swap); ok {
		t.Fatalf("the group is still joint, and the removal is %+v", got)
	}
	removal := Change{Op: command.Remove.String(), NodeID: 2, ID: outcome.NewID(changeDate, 3, 3)}
	g.commit(removal)
	g.commitAnother("add-learner")
	got, ok := g.history(t, changeDate+1).endAfter(swap)
	if !ok || got.ID != removal.ID || got.NodeID != 2 || got.Outcome != "committed" || got.Position.Index != 31 {
		t.Errorf("got %+v at %v", got, got.Position)
	}
}
