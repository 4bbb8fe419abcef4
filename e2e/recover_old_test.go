package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// oldRecovery unpacks folders that d6876b1 has written. Five nodes sold a seat to ann, and lost n3, n4 and n5, which are
// in "missing". A recovery of group 0 from n1 was killed once n2 had its spare ("claimed"), once n1 had its new snapshot
// ("written"), or after n1 had sold "later" to bob and n2 had destroyed its replica ("served"). The backup is from after that.
func oldRecovery(t *testing.T) (dir string) { return unzip(t, "testdata/old-recovery.zip") }

// upgradeIn starts a range of the nodes on the folders of a stage. All addresses have changed since.
func upgradeIn(t *testing.T, stage string, from, to int) operator {
	o, dir := operate(t, local.Config{Nodes: 5, Groups: 1}), oldRecovery(t)
	local.Kill(o.Nodes()...)
	for i, n := range o.Nodes() {
		must(t, n.Wipe())
		must(t, os.Rename(filepath.Join(dir, []string{stage, "missing"}[min(i/2, 1)], n.Name), n.Data))
	}
	nodes := o.Nodes()[from:to]
	o.startOutdated(nodes...)
	o.run("upgrade", "finalize", "--gone=n1,n3,n4,n5") // of which those that answer count all the same
	o.awaitListening(nodes...)
	eventually(t, "the nodes find each other", func() bool {
		up := 0
		for _, n := range o.status().Nodes {
			if n.Up {
				up++
			}
		}
		return up == len(nodes)
	})
	return o
}

func TestFoldersFromTheMiddleOfAnOlderReleasesRecoveryOpenWhole(t *testing.T) {
	heavy(t)
	t.Parallel()
	for _, stage := range []string{"claimed", "written", "served"} {
		check := func(t *testing.T, o operator, hasSource bool) {
			c := dial(t, o.Running()[0].Addr)
			same(t, c.served("GET", "seat"), "ann")
			same(t, c.served("GET", "later") == "bob", stage == "served" && hasSource)
		}
		t.Run(stage+", and all return", func(t *testing.T) {
			t.Parallel()
			o := upgradeIn(t, stage, 0, 5)
			o.bringBack()
			o.awaitSettled()
			check(t, o, true)
			same(t, len(snapshotFiles("0.spare", o.Node("n2"))), 1)
		})
		for name, from := range map[string]int{"both survivors": 0, "n2 alone": 1} {
			t.Run(stage+", salvaged from "+name, func(t *testing.T) {
				t.Parallel()
				o, path := upgradeIn(t, stage, from, 2), filepath.Join(t.TempDir(), "salvaged")
				o.bringBack()
				o.run("backup", "--salvage", o.gone(), path)
				check(t, operate(t, local.Config{Nodes: 1, Groups: 1, Backup: path}), from == 0)
			})
		}
	}
}

func TestABackupFromAfterAnOlderReleasesRecoveryIsRestored(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 1, Groups: 1, Backup: filepath.Join(oldRecovery(t), "recovered.backup")})
	same(t, string(o.run("get", "seat"))+string(o.run("get", "later")), "ann\nbob\n")
}
