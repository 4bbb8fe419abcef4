package server

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// survivors returns a cluster of five, of which only the first two nodes run.
func survivors(t *testing.T) *rig {
	r := newRig(t, 5)
	r.must(r.init(0))
	for i := range r.cfgs {
		r.until(func() bool { return len(ask[report](r, i, "report", nil).Replicas) > 0 })
	}
	for _, stop := range r.stops {
		stop()
	}
	r.start(0)
	r.start(1)
	for i := range 2 {
		r.until(func() bool { _, err := r.peer.Call(r.ctx, r.cfgs[i].Peer, "report", nil); return err == nil })
	}
	// One may yet hear from the other that entries of its log are committed, which would outdate a plan.
	// It never does if their logs differ.
	began := time.Now()
	r.until(func() bool {
		a, b := ask[report](r, 0, "report", nil).Replicas[0], ask[report](r, 1, "report", nil).Replicas[0]
		return a.Applied == b.Applied || min(a.Last, b.Last) < max(a.Applied, b.Applied) || time.Since(began) > 5*time.Second
	})
	return r
}

// planFrom returns a call that recovers group 0 from a survivor, as if none had applied more.
func (r *rig) planFrom(i int, nonce uint64) (c recoverCall) {
	for j := range 2 {
		seen := ask[report](r, j, "report", nil)
		c.Holders, c.Term = append(c.Holders, seen.Node), max(c.Term, seen.Replicas[0].Term)
		if j == i {
			c.Source, c.Index = seen.Node, seen.Replicas[0].Applied
		}
	}
	c.Nonce, c.Time = nonce, ask[description](r, i, "describe", nil).Clock
	return c
}

func (r *rig) tell(i int, verb string, arg any) error {
	text, err := json.Marshal(arg)
	r.must(err)
	_, err = r.peer.Call(r.ctx, r.cfgs[i].Peer, verb, text)
	return err
}

// A call that has waited in a queue, or a second operator's, comes after the first recovery.
func TestARecoveryWhosePlanIsOutOfDateIsRefused(t *testing.T) {
	r := survivors(t)
	plans := []recoverCall{r.planFrom(0, 1), r.planFrom(1, 2)}
	best := 0
	if plans[1].Index > plans[0].Index {
		best = 1
	}
	r.must(r.tell(best, "recover", plans[best]))
	for i, plan := range plans {
		if r.tell(i, "recover", plan) == nil {
			t.Errorf("the group was recovered a second time, from node %d", i)
		}
	}
}

func TestOfTwoRecoveriesAtOnceAtMostOneRuns(t *testing.T) {
	r := survivors(t)
	plans := []recoverCall{r.planFrom(0, 1), r.planFrom(1, 2)}
	_, errs := each([]int{0, 1}, func(i int) (none, error) { return none{}, r.tell(i, "recover", plans[i]) })
	if errs[0] == nil && errs[1] == nil {
		t.Error("both ran")
	}
}

func TestAClaimOutlastsARestartAndYieldsOnlyToAPlanThatNamesIt(t *testing.T) {
	r := survivors(t)
	plan := r.planFrom(1, 2)
	plan.Holders = []cluster.NodeID{plan.Source}
	r.must(r.tell(1, "claim", claimCall{Claim: placement.Claim{Source: r.planFrom(0, 1).Source, Nonce: 1, Term: plan.Term}, Index: plan.Index}))
	r.stops[1]()
	r.start(1)
	r.until(func() bool { return r.tell(1, "report", nil) == nil })

	plan.Index = r.planFrom(1, 2).Index
	if r.tell(1, "recover", plan) == nil {
		t.Fatal("a claimed replica was recovered")
	}
	plan.Abandoned = []uint64{1}
	r.must(r.tell(1, "recover", plan))
}

// A later restore knows only the clock.
func TestPositionsAfterARecoveryDoNotFollowAGroupTimeThatIsAhead(t *testing.T) {
	const day = 24 * 60 * 60 * 1000
	r := survivors(t)
	plan := r.planFrom(0, 1)
	plan.Holders, plan.Latest = nil, plan.Time+day
	r.must(r.tell(0, "recover", plan))

	state := kv.New(0, kv.Heap, 1)
	defer state.Close()
	restored := replica.Reopen(state, message.EntryID{}, plan.Time+day/2, 0)
	if got := ask[report](r, 0, "report", nil).Replicas[0]; got.Term >= restored.Term || got.Last >= restored.Index || got.LatestTime < plan.Latest {
		t.Errorf("the recovery gives %+v, and a restore half a day later %+v", got, restored)
	}
}

// The node has restarted since the plan was made, and could read its files.
func TestAClaimIsRefusedByAReplicaThatIsNoLongerSetAside(t *testing.T) {
	r := survivors(t)
	plan := r.planFrom(0, 1)
	plan.Index = max(plan.Index, r.planFrom(1, 2).Index)
	plan.SetAside = plan.Holders[1:]
	if r.tell(1, "claim", plan.claimCall) == nil {
		t.Error("the claim was taken")
	}
	plan.SetAside = nil
	r.must(r.tell(1, "claim", plan.claimCall))
}

// The group has served again since the plan was made, though the source has not heard of it.
func TestAClaimIsRefusedByAReplicaThatHasAppliedMore(t *testing.T) {
	r := survivors(t)
	plan := r.planFrom(0, 1)
	plan.Index = r.planFrom(1, 2).Index - 1
	if r.tell(1, "claim", plan.claimCall) == nil {
		t.Error("the claim was taken")
	}
}

// One node takes the claim, which binds it from then on, and another is down.
func TestARecoveryThatFailsHalfwayDoesNotSayThatNothingWasChanged(t *testing.T) {
	r := survivors(t)
	plans := []recoverCall{r.planFrom(0, 1), r.planFrom(1, 2)}
	best := 0
	if plans[1].Index > plans[0].Index {
		best = 1
	}
	plan := plans[best]
	plan.Holders = []cluster.NodeID{1, 2, 3, 4, 5}
	if err := r.tell(best, "recover", plan); err == nil || strings.Contains(err.Error(), "nothing was changed") {
		t.Errorf("got %v", err)
	}
	if _, err := os.Stat(filepath.Join(r.cfgs[1-best].Data, claimsFile)); err != nil {
		t.Errorf("the other survivor has taken no claim: %v", err)
	}
}

// The source cannot write the new snapshot. Its old one, and its log, are whole.
func TestAFailedRecoveryDoesNotHideItsSource(t *testing.T) {
	r := survivors(t)
	m := ask[*cluster.Map](r, 0, "map", nil)
	outage := func(nodes ...int) placement.Outage {
		var reports []placement.Report
		for _, i := range nodes {
			reports = append(reports, ask[report](r, i, "report", nil).Report)
		}
		return placement.Outages(m, placement.See(m, reports))[0]
	}
	plan := r.planFrom(0, 1)
	plan.Holders = nil
	snapshots := filepath.Join(r.cfgs[0].Data, "snapshots")
	r.must(os.Rename(snapshots, snapshots+".away"))
	if r.tell(0, "recover", plan) == nil {
		t.Fatal("the recovery has succeeded")
	}
	r.must(os.Rename(snapshots+".away", snapshots))

	for _, o := range []placement.Outage{outage(0), outage(0, 1)} {
		if o.Claimant != plan.Source || len(o.With(placement.Empty)) > 0 || !strings.Contains(o.Advice(m), "restart it, and do not empty it") {
			t.Errorf("%s. %s", o.Why(m), o.Advice(m))
		}
	}
	r.restartAfter(0, func(string) {})
	if o := outage(0); o.Remedy != placement.AcceptLoss || o.Source != plan.Source {
		t.Errorf("after a restart: %s. %s", o.Why(m), o.Advice(m))
	}
}
