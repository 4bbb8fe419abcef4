package server

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/store"
)

// outageAt returns the outage of group 0 as node i alone shows it.
func (r *rig) outageAt(i int, abandon ...cluster.NodeID) placement.Outage {
	m := ask[*cluster.Map](r, i, "map", nil)
	v := placement.See(m, []placement.Report{ask[report](r, i, "report", nil).Report})
	for _, node := range abandon {
		v.Abandon(node)
	}
	return placement.Outages(m, v)[0]
}

// The placement group is down, so the new history gets no second replica. Then its source is lost.
func TestAnotherSurvivorsCopyOutlastsALossyRecovery(t *testing.T) {
	r := survivors(t)
	plans := []recoverCall{r.planFrom(0, 1), r.planFrom(1, 2)}
	source, other := 0, 1
	if plans[1].Index > plans[0].Index {
		source, other = 1, 0
	}
	first := plans[source]
	r.must(r.tell(source, "recover", first))
	lost := ask[report](r, source, "report", nil).Replicas[0]
	destroyed := func() bool { return ask[report](r, other, "report", nil).Replicas[0].Group != 0 }
	r.until(destroyed)
	r.stops[source]()
	r.restartAfter(other, func(string) {})
	if !destroyed() && ask[report](r, other, "report", nil).Replicas[0].Applied != 0 {
		t.Fatal("the old replica is back")
	}

	if o := r.outageAt(other); o.Remedy != placement.Claimed {
		t.Fatalf("while the source may only be silent, the group needs %s", o.Remedy)
	}
	second := plans[other]
	second.Holders = nil
	if r.tell(other, "recover", second) == nil {
		t.Fatal("a second history was begun, though the first was not abandoned")
	}
	o := r.outageAt(other, first.Source)
	if o.Remedy != placement.AcceptLoss || o.Source != second.Source || o.Index < second.Index {
		t.Fatalf("the group needs %s, from index %d at node %d", o.Remedy, o.Index, o.Source)
	}
	second.Index, second.Abandoned, second.Time = o.Index, o.Abandoned, ask[description](r, other, "describe", nil).Clock
	r.must(r.tell(other, "recover", second))
	if got := ask[report](r, other, "report", nil).Replicas[0]; got.Group != 0 || got.ID <= lost.ID || got.Term <= lost.Term {
		t.Errorf("the first history has %+v, and the second %+v", lost, got)
	}
	r.until(func() bool {
		spares, _ := filepath.Glob(filepath.Join(r.cfgs[other].Data, "snapshots", "*.spare"))
		return len(spares) == 0
	})
}

// The node cannot write the new snapshot. Its store has then failed, until it restarts.
func TestAFailedRecoveryFromASpareSaysToRestart(t *testing.T) {
	r := survivors(t)
	plans := []recoverCall{r.planFrom(0, 1), r.planFrom(1, 2)}
	source, other := 0, 1
	if plans[1].Index > plans[0].Index {
		source, other = 1, 0
	}
	r.must(r.tell(source, "recover", plans[source]))
	r.until(func() bool { return ask[report](r, other, "report", nil).Replicas[0].Group != 0 })
	r.stops[source]()

	drafts := func(change func(path string) error) {
		for i := range 20 {
			r.must(change(filepath.Join(r.cfgs[other].Data, "snapshots", fmt.Sprint(i, ".tmp"))))
		}
	}
	drafts(func(path string) error { return os.Mkdir(path, 0o700) })
	o, second := r.outageAt(other, plans[source].Source), plans[other]
	second.Holders, second.Index, second.Abandoned = nil, o.Index, o.Abandoned
	for range 2 {
		if err := r.tell(other, "recover", second); err == nil || !strings.Contains(err.Error(), "restart it") {
			t.Errorf("the recovery says %v", err)
		}
	}
	if o := r.outageAt(other, plans[source].Source); o.Remedy != placement.Restart {
		t.Errorf("the group needs %s", o.Remedy)
	}
	r.restartAfter(other, func(string) { drafts(os.RemoveAll) })
	r.must(r.tell(other, "recover", second))
}

// The spare's history ends with term 5.
func TestASpareIsKeptUntilTheNewHistoryHasOtherCopies(t *testing.T) {
	for name, c := range map[string]struct {
		own              replica.Report
		term             uint64 // in the map
		voters, replicas int
		needed           bool
	}{
		"the old replica is still here":   {replica.Report{Applied: 9, LastTerm: 5}, 5, 5, 5, true},
		"it is gone, and the map is old":  {replica.Report{}, 5, 5, 5, true},
		"the new history has two voters":  {replica.Report{}, 6, 2, 5, true},
		"the new replica has no state":    {replica.Report{LastTerm: 6}, 6, 1, 5, true},
		"the new replica has its state":   {replica.Report{Applied: 99, LastTerm: 6}, 5, 5, 5, false},
		"it has three voters elsewhere":   {replica.Report{}, 6, 3, 5, false},
		"it has all its voters elsewhere": {replica.Report{}, 6, 2, 2, false},
	} {
		members := cluster.Founders([]cluster.NodeID{1, 2, 3, 4, 5}[:c.voters])
		m := &cluster.Map{Replicas: c.replicas, Groups: []cluster.Group{{Term: c.term, Members: members}}}
		if got := needsSpare(m, 0, c.own, 5); got != c.needed {
			t.Errorf("%s: needed is %v", name, got)
		}
	}
}

// The old history may have gone on past the spare's last entry. With too low a term, that would end the claim and remove the spare.
func TestAClaimThatWasLostCoversEveryTermThatTheNodeKnows(t *testing.T) {
	r := newRig(t, 0)
	st, _, err := store.Open(t.TempDir(), store.Options{})
	r.must(err)
	defer st.Close()
	r.must(st.KeepSpare(disk.SnapshotMeta{Term: 5, Index: 1}, 0, func() ([]byte, bool, error) { return []byte("x"), true, nil }))
	for _, c := range []struct{ inMap, inReplica, want uint64 }{{0, 0, 5}, {7, 6, 7}, {6, 7, 7}} {
		s := &server{store: st, log: slog.New(slog.DiscardHandler), saved: []store.Replica{{Saved: disk.Saved{State: disk.State{Term: c.inReplica}}}}}
		s.record.Store(&record{current: &cluster.Map{Groups: []cluster.Group{{Term: c.inMap}}}})
		r.must(s.loadClaims())
		if got := s.claims.taken[0].Term; got != c.want {
			t.Errorf("%+v: the claim has term %d", c, got)
		}
	}
}
