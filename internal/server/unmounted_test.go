package server

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// restartAfter stops node i, has change work on its folder, and starts it again.
func (r *rig) restartAfter(i int, change func(data string)) {
	r.stops[i]()
	change(r.cfgs[i].Data)
	r.start(i)
	r.until(func() bool { return r.tell(i, "report", nil) == nil })
}

// Two of three nodes run without some of their volumes while the operator accepts the loss. No node is missing,
// so none is to be emptied. The volumes are back before the two have heard of the new history.
func TestLogsThatWereNotMountedDoNotReviveAGroupThatIsRecovered(t *testing.T) {
	for name, folders := range map[string][]string{"log": {"log"}, "log and snapshots": {"log", "snapshots"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 3)
			r.must(r.init(0))
			reportsOf := func(nodes ...int) (reports []placement.Report) {
				for _, i := range nodes {
					reports = append(reports, ask[report](r, i, "report", nil).Report)
				}
				return reports
			}
			for i := range r.cfgs {
				r.until(func() bool { return len(reportsOf(i)[0].Replicas) == 3 })
			}
			for _, stop := range r.stops {
				stop()
			}
			for _, i := range []int{1, 2} {
				r.restartAfter(i, func(data string) {
					for _, folder := range folders {
						r.must(os.Rename(filepath.Join(data, folder), filepath.Join(data, folder+".away")))
					}
				})
			}
			r.restartAfter(0, func(string) {})

			m := ask[*cluster.Map](r, 0, "map", nil)
			o := placement.Outages(m, placement.See(m, reportsOf(0, 1, 2)))[0]
			if o.Remedy != placement.AcceptLoss {
				t.Fatalf("group %d needs %s", o.Group, o.Remedy)
			}
			claim := claimCall{placement.Claim{Group: o.Group, Source: m.Nodes[0].ID, Nonce: 1, Term: o.Term}, o.Index, nil, o.SetAside}
			for _, id := range (recoverCall{claimCall: claim, Holders: o.Holders}).others() {
				r.must(r.tell(int(id-m.Nodes[0].ID), "claim", claim))
			}
			r.stops[0]() // the source may now recover the group, and take writes

			for _, i := range []int{1, 2} {
				r.stops[i]()
			}
			for _, i := range []int{1, 2} {
				r.restartAfter(i, func(data string) {
					for _, folder := range folders {
						r.must(os.RemoveAll(filepath.Join(data, folder)))
						r.must(os.Rename(filepath.Join(data, folder+".away"), filepath.Join(data, folder)))
					}
				})
			}
			for _, later := range placement.Outages(m, placement.See(m, reportsOf(1, 2))) {
				if recovered := later.Group == o.Group; later.Lossless() == recovered {
					t.Errorf("group %d, of which %d was recovered, needs %s", later.Group, o.Group, later.Remedy)
				}
			}
		})
	}
}

// The source runs without its volumes, on an older snapshot that lay beneath one. The plan counts it as empty.
func TestTheSourceOfARecoveryGivesUpALogThatWasNotMounted(t *testing.T) {
	r := survivors(t)
	folders := []string{"log", "snapshots"}
	r.restartAfter(0, func(data string) {
		for _, folder := range folders {
			r.must(os.Rename(filepath.Join(data, folder), filepath.Join(data, folder+".away")))
		}
		r.must(os.CopyFS(filepath.Join(data, "snapshots"), os.DirFS(filepath.Join(data, "snapshots.away"))))
	})
	plan := r.planFrom(0, 1)
	plan.Holders = nil
	r.must(r.tell(0, "recover", plan))
	r.restartAfter(0, func(data string) {
		for _, folder := range folders {
			r.must(os.RemoveAll(filepath.Join(data, folder)))
			r.must(os.Rename(filepath.Join(data, folder+".away"), filepath.Join(data, folder)))
		}
	})
	for _, own := range ask[report](r, 0, "report", nil).Replicas {
		if recovered := own.Group == plan.Group; own.Doubt.Blank != recovered {
			t.Errorf("group %d was recovered, and the replica of group %d has %+v", plan.Group, own.Group, own.Doubt)
		}
	}
}

// The node starts before its volume is mounted, and advises init. Renaming stands in for the mount.
func TestAnEmptyNodeWhoseVolumeIsMountedLateJoinsNoCluster(t *testing.T) {
	r := newRig(t, 1)
	r.must(r.init(0))
	real := ask[description](r, 0, "describe", nil).Cluster
	r.stops[0]()
	data, volume := r.cfgs[0].Data, filepath.Join(t.TempDir(), "volume")
	r.must(os.Rename(data, volume))

	ctx, cancel := context.WithCancel(r.ctx)
	done := make(chan error)
	go func() { done <- Run(ctx, r.cfgs[0]) }()
	r.until(func() bool { return r.tell(0, "describe", nil) == nil })
	r.must(os.Rename(data, volume+".beneath"))
	r.must(os.Rename(volume, data))
	if r.init(0) == nil {
		t.Error("a second cluster was founded")
	}
	cancel()
	<-done

	r.start(0)
	if got := ask[description](r, 0, "describe", nil).Cluster; got != real {
		t.Errorf("the volume was of cluster %s, and is now of %s", real, got)
	}
}

// A node that started before its volume was mounted has replaced that volume from beneath.
func TestAReplacedFolderSaysThatItsSuccessorMayLieBeneathIt(t *testing.T) {
	s := &server{cfg: Config{Name: "n1", Data: "/data"}}
	if err := s.errReplaced(); !strings.Contains(err.Error(), "beneath the mount") {
		t.Errorf("it says: %v", err)
	}
}
