package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server/recovery"
	"github.com/tallyhoe/verdict/internal/storage/store"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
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
	for i := range 2 {
		r.restartAfter(i, func(string) {})
	}
	return r
}

// placementApart returns a cluster with its one data group on n0, n1 and n2, and its placement group on n3, n4 and n5.
// Each voter has applied the sale of a seat to ann.
func placementApart(t *testing.T) *rig {
	r := newRig(t, 3)
	req := r.initRequest()
	req.Groups = 1
	r.must(r.admin(0, "init", req))
	r.awaitReady(0, 1, 2)
	for i := range 3 {
		r.add()
		order := Order{Groups: []cluster.GroupID{cluster.PlacementGroup}, From: fmt.Sprint("n", i), To: fmt.Sprint("n", i+3)}
		r.until(func() bool { return r.admin(0, "move", order) == nil })
	}
	r.until(func() bool {
		s, err := operate[Status](r, 3, "status", nil)
		return err == nil && slices.Equal(s.Placement.Voters, []string{"n3", "n4", "n5"}) && len(s.Placement.Learners) == 0
	})
	if o := r.gateway(0).Set(r.ctx, "seat", "ann", 0); o.Status != client.Committed {
		t.Fatal(o)
	}
	for i := range 3 {
		r.expectSeatAt(i)
	}
	return r
}

// lostGroup is placementApart after the loss of n1 and n2.
func lostGroup(t *testing.T) *rig {
	r := placementApart(t)
	r.stops[1]()
	r.stops[2]()
	r.awaitLoss()
	return r
}

// awaitLoss waits until n0, the last voter of group 0, does not lead it. Until then the group passes for healthy.
func (r *rig) awaitLoss() {
	r.until(func() bool {
		return !slices.ContainsFunc(ask[report](r, 0, "report", nil).Replicas, func(own placement.Replica) bool { return own.Group == 0 && own.Leading })
	})
}

func (r *rig) tell(i int, verb string, arg any) error {
	text, err := json.Marshal(arg)
	r.must(err)
	_, err = r.peer.Call(r.ctx, r.cfgs[i].Peer, verb, text)
	return err
}

// recoverWithLoss asks n3, and names all silent nodes as gone.
func (r *rig) recoverWithLoss() Recovery {
	r.t.Helper()
	recoveries, err := operate[[]Recovery](r, 3, "recover", acceptingLoss(r.silentAt(3)...))
	r.must(err)
	return recoveries[0]
}

func (r *rig) mustRecover() {
	if got := r.recoverWithLoss(); got.Outcome != "recovered" || got.Lossless {
		r.t.Fatalf("recover says %+v", got)
	}
}

// beginRecovery leaves a recovery of group 0 unfinished, since n0 cannot write the file of its replica for a while.
func (r *rig) beginRecovery() cluster.Generation {
	r.awaitLoss()
	var drafts []string
	for i := range 100 {
		drafts = append(drafts, filepath.Join(r.cfgs[0].Data, "snapshots", fmt.Sprint(i, ".tmp")))
		r.must(os.Mkdir(drafts[i], 0o700))
	}
	if got := r.recoverWithLoss(); got.Outcome != "unfinished" || !strings.Contains(got.Reason, "n0: it has not retired its replica, and keeps its data") {
		r.t.Fatalf("recover says %+v", got)
	}
	for _, draft := range drafts {
		r.must(os.RemoveAll(draft))
	}
	return ask[*cluster.Map](r, 3, "map", nil).Group(0).Generation
}

func (r *rig) retire(i int, generation cluster.Generation) recovery.RetireReply {
	return ask[recovery.RetireReply](r, i, recovery.VerbRetire, recovery.RetireCall{Generation: generation})
}

// expectRetired waits until the nodes have files of their first replicas of group 0. Meanwhile none of those may lead.
func (r *rig) expectRetired(nodes ...int) {
	const founders = 3
	for _, i := range nodes {
		r.until(func() bool {
			seen := ask[report](r, i, "report", nil)
			old := slices.IndexFunc(seen.Replicas, func(own placement.Replica) bool { return own.Group == 0 && own.ID <= founders })
			if old >= 0 && seen.Replicas[old].Leading {
				r.t.Fatalf("the old group has a leader at n%d", i)
			}
			return old < 0 && slices.ContainsFunc(seen.Retired, func(c placement.Copy) bool { return c.Group == 0 && c.Replica <= founders })
		})
	}
}

func TestWithoutAPlacementGroupALossyRecoveryIsRefusedAndNamesTheOtherWay(t *testing.T) {
	t.Parallel()
	r := survivors(t)
	recoveries, err := operate[[]Recovery](r, 0, "recover", acceptingLoss("n2", "n3", "n4"))
	r.must(err)
	for _, x := range recoveries {
		if x.Outcome != "failed" || !strings.Contains(x.Reason, placement.SalvageSteps) {
			t.Errorf("recover says %+v", x)
		}
	}
	r.restart(2, 3, 4)
	r.awaitReady(0, 1, 2, 3, 4)
	if kept := ask[report](r, 0, "report", nil).Retired; len(recoveries) != 3 || len(kept) > 0 {
		t.Errorf("after %+v, n0 has retired %+v", recoveries, kept)
	}
}

func TestOfTwoRecoveriesAtOnceAtMostOneRuns(t *testing.T) {
	t.Parallel()
	r := lostGroup(t)
	results, _ := each([]int{0, 3}, func(i int) ([]Recovery, error) {
		return operate[[]Recovery](r, i, "recover", acceptingLoss("n1", "n2"))
	})
	recovered := slices.DeleteFunc(slices.Concat(results...), func(x Recovery) bool { return x.Outcome != "recovered" })
	if len(recovered) != 1 {
		t.Fatalf("they say %+v", results)
	}
	r.expectSeatAt(0)
}

// The source cannot write its file. It then falls silent, and the missing majority returns.
func TestNoOldGroupElectsWhileTheSourceOfAFailedRecoveryIsSilent(t *testing.T) {
	t.Parallel()
	r := lostGroup(t)
	r.beginRecovery()
	r.stops[0]()
	for _, i := range []int{1, 2} {
		r.restartAfter(i, func(string) {})
	}
	r.expectRetired(1, 2)
	status, err := operate[Status](r, 1, "status", nil)
	r.must(err)
	if len(status.Outages) != 1 || !strings.Contains(status.Outages[0].Why, "unfinished") {
		t.Errorf("status says %+v", status.Outages)
	}
	r.restartAfter(0, func(string) {})
	r.mustRecover()
	r.expectSeatAt(0)
}

// Calls of the first attempt have waited in a queue, and arrive after the second has served.
func TestARecoveryWhosePlanIsOutOfDateIsRefused(t *testing.T) {
	t.Parallel()
	r := lostGroup(t)
	generation := r.beginRecovery()
	reply := r.retire(0, generation)
	r.mustRecover()
	bootstrap := recovery.BootstrapCall{Start: reply.Start, Source: reply.Copies[0], Seed: replica.Seed{Generation: generation, Nodes: []cluster.NodeID{reply.Copies[0].Node}}}
	for verb, call := range map[string]any{recovery.VerbRetire: recovery.RetireCall{Generation: generation}, recovery.VerbBootstrap: bootstrap} {
		if err := r.tell(0, verb, call); err == nil || !strings.Contains(err.Error(), "taken over") {
			t.Errorf("%s says %v", verb, err)
		}
	}
	r.expectSeatAt(0)
}

// The other members stop once the new history is published, so the command's time runs out. The group later serves by itself.
func TestARecoveryThatIsPublishedIsNeverCalledFailed(t *testing.T) {
	t.Parallel()
	r := lostGroup(t)
	req := acceptingLoss("n1", "n2")
	req.Timeout = 8000
	said := make(chan []Recovery, 1)
	go func() {
		recoveries, _ := operate[[]Recovery](r, 3, "recover", req)
		said <- recoveries
	}()
	r.until(func() bool {
		generation := ask[*cluster.Map](r, 3, "map", nil).Group(0).Generation
		return generation > 0 && !generation.Unfinished()
	})
	each([]int{0, 4, 5}, func(i int) (none, error) {
		r.stops[i]()
		return none{}, nil
	})
	if got := <-said; len(got) != 1 || got[0].Outcome == "failed" {
		t.Errorf("recover says %+v", got)
	}
}

// A later restore knows only the clock.
func TestPositionsAfterARecoveryDoNotFollowAGroupTimeThatIsAhead(t *testing.T) {
	const day = 24 * 60 * 60 * 1000
	now := time.Now().UnixMilli()
	seed := replica.Seed{Generation: replica.NextGeneration(9, now), Nodes: []cluster.NodeID{1}, Wall: now, Latest: now + day}
	state := kv.New(0, kv.Heap, 1)
	defer state.Close()
	got := seed.Reopen(state)
	if restored := replica.Reopen(state, message.EntryID{}, now+day/2, 0); got.Term >= restored.Term || got.Index >= restored.Index || state.Time() < seed.Latest {
		t.Errorf("the recovery gives %+v, and a restore half a day later %+v", got, restored)
	}
}

func TestANodeThatCannotReadWhatItKnowsOfRecoveriesSaysWhatToDo(t *testing.T) {
	const file = "given-up"
	r, mem := newRig(t, 0), crashfs.New()
	st, _, err := store.Open("/data", store.Options{FS: mem})
	r.must(err)
	r.must(st.WriteFile(file, []byte("{}")))
	st.Close()

	mem.SetHook(func(op crashfs.Op, name string) error {
		if op == crashfs.Read && filepath.Base(name) == file {
			return syscall.EIO
		}
		return nil
	})
	if _, _, err = store.Open("/data", store.Options{FS: mem}); !errors.Is(err, syscall.EIO) || !strings.Contains(err.Error(), "do not empty the folder") {
		t.Errorf("the start says %v", err)
	}
}

// The volume of the snapshots has outlived the data folder. Its retired replica may be of any cluster.
func TestAFolderWithARetiredReplicaAndNoIdentityDoesNotStart(t *testing.T) {
	r := newRig(t, 1)
	r.stops[0]()
	st, _, err := store.Open(r.cfgs[0].Data, store.Options{})
	r.must(err)
	r.must(st.KeepRetired(disk.SnapshotMeta{Index: 1}, 0, func() ([]byte, bool, error) { return []byte("x"), true, nil }, nil))
	r.must(st.Close())
	ctx, cancel := context.WithCancel(r.ctx)
	cancel()
	if err := Run(ctx, r.cfgs[0]); err == nil || !strings.Contains(err.Error(), "does not say whose") {
		t.Errorf("the start says %v", err)
	}
}
