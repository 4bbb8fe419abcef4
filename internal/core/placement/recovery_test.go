package placement

import (
	"errors"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestOnlyTheLatestAttemptIsPublishedAndNoOldPlanUndoesIt(t *testing.T) {
	m, v := leaderless(t, "TT---")
	first, rival, again := &Attempt{Generation: 101}, &Attempt{Generation: 201}, &Attempt{Seen: 101, Generation: 301}
	for _, a := range []*Attempt{first, rival, again} {
		m = BeginRecoveries(m, v, []*Attempt{a})
	}
	if first.Members == nil || rival.Members != nil || again.Members == nil || m.Group(0).Recovery.Began != 101 {
		t.Fatalf("the attempts are %+v, %+v and %+v", first, rival, again)
	}
	if err := FinishRecovery(m, *first, Copy{Node: 1}, 9); !errors.Is(err, ErrOvertaken) {
		t.Errorf("the first attempt is published with %v", err)
	}
	if err := FinishRecovery(m, *again, Copy{Node: 2}, 9); err != nil {
		t.Fatal(err)
	}
	late := &Attempt{Seen: 301, Generation: 401}
	if g := BeginRecoveries(m, v, []*Attempt{late}).Group(0); late.Members != nil || g.Generation != 302 || g.Recovery.Source != 2 {
		t.Errorf("after a late plan the group is %+v", g)
	}
}

// Every old voter is back, with its log.
func TestNoVoterCountsWhileARecoveryIsUnfinished(t *testing.T) {
	m, v := leaderless(t, "RRRRR")
	m = BeginRecoveries(m, v, []*Attempt{{Generation: 101}})
	var reports []Report
	for _, report := range v.nodes {
		reports = append(reports, report)
	}
	outages := Outages(m, See(m, reports))
	if o := outages[0]; o.Lossless() || !strings.Contains(o.Why(m), "unfinished") || !strings.Contains(o.Advice(m), "again, which finishes it") {
		t.Errorf("%s. %s", o.Why(m), o.Advice(m))
	}
	if o := outages[1]; !o.Lossless() {
		t.Errorf("another group has %+v", o)
	}
}

func TestACopyThatNeverServedLosesToOneThatDid(t *testing.T) {
	served := Copy{Replica: 2, Index: 50}
	seed := Copy{Replica: 103, Index: 103, Seed: true}
	for name, c := range map[string]struct {
		group      cluster.Group
		other, won Copy
	}{
		"it has applied more":        {cluster.Group{}, Copy{Replica: 1, Index: 51}, Copy{Replica: 1, Index: 51}},
		"an attempt has planted it":  {cluster.Group{Generation: 201, Recovery: cluster.Recovery{Began: 101}}, Copy{Replica: 104, Index: 105}, served},
		"an older release failed":    {cluster.Group{}, seed, served},
		"its recovery was published": {cluster.Group{Members: cluster.Members{List: []cluster.Member{{Replica: 103}}}}, seed, seed},
	} {
		if BetterCopy(&c.group, served, c.other) != c.won || BetterCopy(&c.group, c.other, served) != c.won {
			t.Errorf("%s: %+v does not win", name, c.won)
		}
	}
}

func TestARecoveryGivesNoNodeMoreThanItHasRoomFor(t *testing.T) {
	c := newModel(t, unzoned(3), 2, 3)
	c.add("")
	c.add("")
	c.add("")
	c.down[2], c.down[3] = true, true
	reports := c.reports()
	for i := range reports {
		reports[i].Room.KeysLimit = 150
		for j := range reports[i].Replicas {
			reports[i].Replicas[j].Bytes = 100
		}
	}
	first, second := &Attempt{Generation: 101}, &Attempt{Group: 1, Generation: 101}
	BeginRecoveries(c.m, See(c.m, reports), []*Attempt{first, second})
	if len(first.Members) != 3 || len(second.Members) != 2 {
		t.Errorf("each spare has room for one group, and they start on %v and %v", first.Members, second.Members)
	}
	for _, spares := range []int{2, 1} {
		BeginRecoveries(c.m, See(c.m, reports[:1+spares]), []*Attempt{first, second})
		if len(first.Members) != 2 || len(second.Members) != 2 {
			t.Errorf("with %d spares, they start on %v and %v", spares, first.Members, second.Members)
		}
	}
}
