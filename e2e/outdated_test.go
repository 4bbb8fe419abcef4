package e2e

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const finalizeStep = "'verdict upgrade finalize'"

// stoppedAtLevel9 returns five stopped nodes, with the folders in which d0d74786 sold 100 seats. All addresses have changed since.
func stoppedAtLevel9(t *testing.T) operator {
	o, dir := operate(t, local.Config{Nodes: 5, Groups: 2}), unzip(t, "testdata/formats/9-cluster.zip")
	local.Kill(o.Nodes()...)
	for _, n := range o.Nodes() {
		must(t, n.Wipe())
		must(t, os.Rename(filepath.Join(dir, n.Name), n.Data))
	}
	return o
}

func (o operator) expectSeatsOfLevel9(n *local.Node) {
	o.t.Helper()
	must(o.t, n.WaitReady(bounded(o.t)))
	c := dial(o.t, n.Addr)
	for seat := 1; seat <= 100; seat++ {
		same(o.t, c.served("GET", fmt.Sprint("seat", seat)), any(fmt.Sprint("buyer", seat)))
	}
}

func (o operator) startOutdated(nodes ...*local.Node) { o.startToWait(o.Config().Binary, nodes...) }

// startToWait starts nodes with binary, and waits until their /readyz names the step that they wait for.
func (o operator) startToWait(binary string, nodes ...*local.Node) {
	o.t.Helper()
	for _, n := range nodes {
		n.Binary = binary
		must(o.t, n.Start())
	}
	for _, n := range nodes {
		eventually(o.t, n.Name+" names the step", func() bool {
			reply, err := http.Get("http://" + n.Admin + "/readyz")
			if err != nil {
				return false
			}
			defer reply.Body.Close()
			why, _ := io.ReadAll(reply.Body)
			return reply.StatusCode == http.StatusServiceUnavailable && strings.Contains(string(why), finalizeStep)
		})
	}
}

func (o operator) expectNoService(n *local.Node) {
	o.t.Helper()
	for _, command := range [][]any{{"GET", "seat1"}, {"REQ", newID(), "SET", "seat1", "eve"}} {
		if reply := fmt.Sprint(dial(o.t, n.Addr).do(command...)); !strings.Contains(reply, "NOTREADY") || !strings.Contains(reply, finalizeStep) {
			o.t.Fatalf("%v got %s", command, reply)
		}
	}
}

func TestAStoppedClusterBelowTheOldestLevelServesOnlyOnceItIsFinalized(t *testing.T) {
	t.Parallel()
	o := stoppedAtLevel9(t)
	n := o.Nodes()
	before := fingerprints(t, n[0].Data)
	o.startOutdated(n[:2]...)
	o.expectNoService(n[0])
	o.refuses(finalizeStep, "status")
	o.refuses("start n3, n4, n5", "upgrade", "finalize")
	same(t, metric(t, n[0], "cluster_level"), 0)
	must(t, n[0].Stop(bounded(t)))
	same(t, maps.Equal(fingerprints(t, n[0].Data), before), true)

	o.startOutdated(n[0], n[2])
	o.says("finalize' raises it", "upgrade", "status")
	for range 2 {
		o.says(fmt.Sprint("at level ", cluster.NewestLevel), "upgrade", "finalize")
	}
	o.awaitListening(n[:3]...)
	local.Kill(n[:3]...) // the level outlasts this, though the placement group could not store it
	for _, n := range n[:3] {
		must(t, n.Start())
	}
	// These folders have no sync marks, so three of five need an operator's word, as after a power cut.
	eventually(t, "the groups are recovered", func() bool { _, err := o.Run(bounded(t), "recover", "--yes"); return err == nil })
	o.expectSeatsOfLevel9(n[1])
	ty := o.tally()

	must(t, n[3].Start()) // it has missed the step
	o.expectSeatsOfLevel9(n[3])
	if *upgradeFrom != "" {
		o.expectExit(*upgradeFrom, n[4], tooOld)
	}
	o.startWith(o.Config().Binary, n[4])
	o.expectSeatsOfLevel9(n[4])
	same(t, o.awaitSettled().Level, cluster.NewestLevel)
	ty.advance()
}

func TestBesideAnUnfinalizedClusterOfTheEarlierReleaseANodeWaitsAndCanGoBack(t *testing.T) {
	if *upgradeFrom == "" {
		t.Skip("it needs -upgrade-from")
	}
	t.Parallel()
	o := stoppedAtLevel9(t)
	for _, n := range o.Nodes() {
		n.Binary = *upgradeFrom
		must(t, n.Start())
	}
	n := o.Node("n1")
	o.expectSeatsOfLevel9(n)
	ty := o.tally()

	must(t, n.Stop(bounded(t)))
	before, copied := fingerprints(t, n.Data), filepath.Join(t.TempDir(), "copy")
	must(t, os.CopyFS(copied, os.DirFS(n.Data)))
	o.startOutdated(n)
	o.expectNoService(n)
	o.refuses(cluster.OldestRelease, "status")
	o.refuses("n2 supports only up to level 10", "upgrade", "finalize", "--gone=n2,n3,n4,n5")
	ty.advance()
	must(t, n.Stop(bounded(t)))
	same(t, maps.Equal(fingerprints(t, n.Data), before), true)

	o.startWith(*upgradeFrom, n)
	o.says("at level 10", "upgrade", "finalize")

	// A folder that has missed that step takes the cluster's level, and not its release's.
	n.Kill()
	n.Data = copied
	o.startWith(o.Config().Binary, n)
	o.expectSeatsOfLevel9(n)
	same(t, o.awaitSettled().Level, cluster.OldestLevel)
	o.roll(*upgradeFrom, n)
	ty.advance()
}
