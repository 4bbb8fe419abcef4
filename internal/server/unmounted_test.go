package server

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/server/recovery"
)

// restartAfter stops node i, has change work on its folder, and starts it again.
func (r *rig) restartAfter(i int, change func(data string)) {
	r.stops[i]()
	change(r.cfgs[i].Data)
	r.start(i)
	r.until(func() bool { return r.tell(i, "report", nil) == nil })
}

// Two of three voters run without some of their volumes, and retire what they have. No node is missing, so none
// is to be emptied. The volumes are back when no other node runs.
func TestLogsThatWereNotMountedDoNotReviveAGroupThatIsRecovered(t *testing.T) {
	for name, folders := range map[string][]string{"log": {"log"}, "log and snapshots": {"log", "snapshots"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := placementApart(t)
			r.stops[1]()
			r.stops[2]()
			for _, i := range []int{1, 2} {
				r.restartAfter(i, func(data string) { r.unmount(data, folders) })
			}
			generation := r.beginRecovery()
			r.retire(1, generation)
			r.retire(2, generation)
			for _, stop := range r.stops {
				stop()
			}
			for _, i := range []int{1, 2} {
				r.restartAfter(i, func(data string) { r.mount(data, folders) })
			}
			r.expectRetired(1, 2)
		})
	}
}

func (r *rig) unmount(data string, folders []string) {
	for _, folder := range folders {
		r.must(os.Rename(filepath.Join(data, folder), filepath.Join(data, folder+".away")))
	}
}

func (r *rig) mount(data string, folders []string) {
	for _, folder := range folders {
		r.must(os.RemoveAll(filepath.Join(data, folder)))
		r.must(os.Rename(filepath.Join(data, folder+".away"), filepath.Join(data, folder)))
	}
}

// The source runs without its volumes, on an older snapshot that lay beneath one. The plan counts it as empty.
func TestTheSourceOfARecoveryGivesUpALogThatWasNotMounted(t *testing.T) {
	t.Parallel()
	r, folders := lostGroup(t), []string{"log", "snapshots"}
	r.restartAfter(0, func(data string) {
		r.unmount(data, folders)
		r.must(os.CopyFS(filepath.Join(data, "snapshots"), os.DirFS(filepath.Join(data, "snapshots.away"))))
	})
	r.mustRecover()
	for _, stop := range r.stops {
		stop()
	}
	r.restartAfter(0, func(data string) { r.mount(data, folders) })
	r.expectRetired(0)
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
	s := &identity{cfg: Config{Name: "n1", Data: "/data"}}
	if err := s.errReplaced(); !strings.Contains(err.Error(), "beneath the mount") {
		t.Errorf("it says: %v", err)
	}
}

// A voter that was away learns of the recovery while it runs without its snapshots, so its log is set aside.
// The volume comes back, and the voter's copy is then the only one.
func TestARecoveryKeepsALogThatWasSetAside(t *testing.T) {
	t.Parallel()
	r, folders := placementApart(t), []string{"snapshots"}
	r.stops[2]()
	if o := r.gateway(0).Set(r.ctx, "later", "x", 0); o.Status != client.Committed { // so n1 has stored that the sale is committed
		t.Fatal(o)
	}
	r.stops[1]()
	generation := r.beginRecovery()
	r.stops[0]()
	r.restartAfter(1, func(data string) { r.unmount(data, folders) })
	if err := r.tell(1, recovery.VerbRetire, recovery.RetireCall{Generation: generation}); err == nil {
		t.Error("n1 says that it has retired a replica that it could not read")
	}
	r.restartAfter(1, func(data string) { r.mount(data, folders) })
	r.expectRetired(1)
	r.mustRecover()
	r.expectSeatAt(1)
}

// The volume is mounted while the node runs on the folder beneath it. Renaming stands in for the mount.
func TestALogThatIsMountedLateDoesNotPassForThePresentOne(t *testing.T) {
	t.Parallel()
	r, folders := lostGroup(t), []string{"log"}
	generation := r.beginRecovery()
	r.restartAfter(0, func(data string) { r.unmount(data, folders) })
	log := filepath.Join(r.cfgs[0].Data, "log")
	r.must(os.Rename(log, log+".beneath"))
	r.must(os.Rename(log+".away", log))
	if err := r.tell(0, recovery.VerbRetire, recovery.RetireCall{Generation: generation}); err == nil || !strings.Contains(err.Error(), "has been mounted") {
		t.Errorf("n0 has retired its replica in a log that its next start will not find, and says %v", err)
	}
}
