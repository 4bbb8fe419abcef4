package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/chaos"
	"github.com/tallyhoe/verdict/internal/lab/check"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

var upgradeFrom = flag.String("upgrade-from", "", "the absolute path of a verdict command that was built from 1b9dac7c or b01ab46a")

// buildWithLevels builds today's source as a release that supports other levels.
func buildWithLevels(name string, oldest, newest cluster.Level) (string, error) {
	source, err := filepath.Abs("../internal/model/cluster/level.go")
	if err != nil {
		return "", err
	}
	text, err := os.ReadFile(source)
	if err != nil {
		return "", err
	}
	for constant, level := range map[string]cluster.Level{"OldestLevel": oldest, "NewestLevel": newest} {
		text = regexp.MustCompile(constant+` +Level = \d+`).ReplaceAll(text, fmt.Append(nil, constant, " Level = ", level))
	}
	path := filepath.Join(binDir, name)
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{source: path + ".go"}})
	for file, content := range map[string][]byte{path + ".go": text, path + ".json": overlay} {
		if err := os.WriteFile(file, content, 0o644); err != nil {
			return "", err
		}
	}
	out, err := exec.Command("go", "build", "-overlay", path+".json", "-ldflags", "-X main.stamp="+name, "-o", path, "../cmd/verdict").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("building %s: %w\n%s", name, err, out)
	}
	return path, nil
}

var buildEarlier = sync.OnceValues(func() (string, error) {
	return buildWithLevels("earlier", cluster.OldestLevel, cluster.OldestLevel)
})

// earlierRelease returns the binary of -upgrade-from, or else one that lacks today's newest level.
func earlierRelease(t *testing.T) string {
	heavy(t)
	if *upgradeFrom != "" {
		return *upgradeFrom
	}
	path, err := buildEarlier()
	must(t, err)
	return path
}

// roll restarts nodes with another binary, as the manual says.
func (o operator) roll(binary string, nodes ...*local.Node) {
	o.t.Helper()
	for _, n := range nodes {
		eventually(o.t, n.Name+" can stop", func() bool {
			_, err := o.Run(bounded(o.t), "can-stop", n.Name)
			return err == nil
		})
		must(o.t, n.Stop(bounded(o.t)))
		o.startWith(binary, n)
	}
}

func (o operator) startWith(binary string, n *local.Node) {
	o.t.Helper()
	n.Binary = binary
	must(o.t, n.Start())
	must(o.t, n.WaitReady(bounded(o.t)))
}

// expectExit starts n with binary, which must end by itself and give one of the reasons.
func (o operator) expectExit(binary string, n *local.Node, why ...string) {
	o.t.Helper()
	n.Binary = binary
	must(o.t, n.Start())
	eventually(o.t, n.Name+" ends", func() bool { return n.State() == local.Down })
	if n.ExitError() == nil || !slices.ContainsFunc(why, func(reason string) bool { return strings.Contains(n.Tail(1), reason) }) {
		o.t.Fatalf("%s ended with %v, and did not say %q: %s", n.Name, n.ExitError(), why, n.Tail(5))
	}
}

// expectUntouched is expectExit for a binary that must also leave the folder as it is.
func (o operator) expectUntouched(binary string, n *local.Node, why ...string) {
	o.t.Helper()
	// Every start removes the snapshots that a kill has left unfinished.
	drafts, err := filepath.Glob(filepath.Join(n.Data, "snapshots", "*.tmp"))
	must(o.t, err)
	for _, draft := range drafts {
		must(o.t, os.Remove(draft))
	}
	before := fingerprints(o.t, n.Data)
	o.expectExit(binary, n, why...)
	if after := fingerprints(o.t, n.Data); !maps.Equal(before, after) {
		o.t.Fatalf("the refused start changed the folder from\n%v to\n%v", before, after)
	}
}

func fingerprints(t testing.TB, dir string) map[string]string {
	found := map[string]string{}
	must(t, filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			found[path] = fmt.Sprintf("%.8x", sha256.Sum256([]byte(textOf(t, path))))
		}
		return err
	}))
	return found
}

func (o operator) says(phrase, subcommand string, args ...string) {
	o.t.Helper()
	if out := o.run(subcommand, args...); !strings.Contains(string(out), phrase) {
		o.t.Fatalf("%s %v did not say %q:\n%s", subcommand, args, phrase, out)
	}
}

// A release reads a folder's snapshots before its level, and gives the first reason that it meets.
const tooOld, tooOldForSnapshots = "run a newer release", "upgrade this node"

func TestARollingUpgradeWithARollbackFailsNoCall(t *testing.T) {
	earlier, later := earlierRelease(t), binary(t)
	o := operate(t, local.Config{Nodes: 5, NodeBinary: earlier})
	n, ty, finishSale := o.Nodes(), o.tally(), o.recordSale()
	first := o.status().Level
	same(t, first < cluster.NewestLevel, true)
	expectLevel := func(level cluster.Level) {
		t.Helper()
		ty.advance()
		same(t, o.status().Level, level)
	}

	o.roll(later, n[:4]...)
	o.says("not finalized", "status")
	o.says("n5 supports only up to level", "upgrade", "status")
	o.refuses("n5 supports only up to level", "upgrade", "finalize")

	// Each release takes snapshots from the other.
	must(t, n[4].Wipe())
	o.startWith(earlier, n[4])
	o.roll(later, n[4])
	o.says("finalize' raises it", "upgrade", "status")
	n[3].Kill()
	o.refuses("n4 does not answer", "upgrade", "finalize")
	o.startWith(earlier, n[3])
	o.refuses("n4 supports only up to level", "upgrade", "finalize")
	expectLevel(first)
	o.roll(earlier, n[0], n[1], n[2], n[4])
	must(t, n[0].Wipe())
	o.startWith(later, n[0])
	expectLevel(first)

	o.roll(later, n[1:]...)
	for range 2 {
		o.says(fmt.Sprint("at level ", cluster.NewestLevel), "upgrade", "finalize")
	}
	expectLevel(cluster.NewestLevel)
	n[1].Kill()
	o.expectUntouched(earlier, n[1], tooOld, tooOldForSnapshots)
	own, bare := n[1].Data, filepath.Join(t.TempDir(), "bare")
	must(t, os.CopyFS(bare, os.DirFS(own)))
	must(t, os.RemoveAll(filepath.Join(bare, "snapshots")))
	n[1].Data = bare // which has nothing but its level to refuse it for
	o.expectUntouched(earlier, n[1], tooOld)
	n[1].Data = own
	o.startWith(later, n[1])
	ty.advance()
	finishSale()
}

func TestAfterARollingUpgradeTheEarlierReleaseGetsInByNoWay(t *testing.T) {
	earlier, later := earlierRelease(t), binary(t)
	t.Parallel()
	o := operate(t, local.Config{NodeBinary: earlier})
	ty, n := o.tally(), o.Node("n3")
	own, copied := n.Data, filepath.Join(t.TempDir(), "copy")
	n.Kill()
	must(t, os.CopyFS(copied, os.DirFS(own)))
	o.startWith(later, n)
	o.roll(later, o.Nodes()[:2]...)
	o.run("upgrade", "finalize")
	for _, n := range o.Nodes() {
		eventually(t, n.Name+" shows the level", func() bool { return metric(t, n, "cluster_level") == float64(cluster.NewestLevel) })
	}

	n.Kill()
	for _, n.Data = range []string{copied, filepath.Join(t.TempDir(), "empty")} {
		o.expectExit(earlier, n, tooOld)
	}
	n.Data = own // which the empty folder has not replaced
	o.startWith(later, n)
	ty.advance()
}

func TestAfterARollingUpgradeTheEarlierReleaseSaysWhyItRefusesANewLog(t *testing.T) {
	if *upgradeFrom == "" {
		t.Skip("it needs -upgrade-from")
	}
	t.Parallel()
	o := operate(t, local.Config{Nodes: 1, Groups: 1, NodeBinary: earlierRelease(t)})
	n := o.Node("n1")
	must(t, n.Stop(bounded(t)))
	o.startWith(binary(t), n)
	o.run("upgrade", "finalize")
	eventually(t, "the node shows the level", func() bool { return metric(t, n, "cluster_level") == float64(cluster.NewestLevel) })
	c := dial(t, n.Addr)
	c.served("SET", "seat", "ann")
	same(t, c.served("SET", "seat", "bob", "NX", "GET"), any("ann"))
	same(t, c.served("HSET", "hall", "a1", "ann"), any(int64(1))) // which the earlier release cannot replay
	for i := range 3 {                                            // so that the log says that it has committed
		c.served("SET", "count", i)
	}
	must(t, n.Stop(bounded(t)))

	o.expectUntouched(earlierRelease(t), n, tooOld, tooOldForSnapshots)
}

func TestBackupsCrossARollingUpgradeBothWays(t *testing.T) {
	earlier := earlierRelease(t)
	t.Parallel()
	o := operate(t, local.Config{NodeBinary: earlier})
	keys, value := o.stock()
	o.roll(binary(t), o.Nodes()[:2]...)
	for _, release := range []string{earlier, binary(t)} {
		path := filepath.Join(t.TempDir(), "backup")
		same(t, o.backupIsApart(path), false)
		o.Close()
		o = operate(t, local.Config{Nodes: 1, Backup: path, NodeBinary: release})
		c := dial(t, o.Addrs()[0])
		for _, key := range keys {
			same(t, c.served("GET", key) == value, true)
		}
	}
	same(t, o.status().Level, cluster.NewestLevel)
}

func TestAReleaseThatSkipsALevelTouchesNothing(t *testing.T) {
	mark.Large(t)
	tooNew, err := buildWithLevels("next", cluster.NewestLevel, cluster.NewestLevel+1)
	must(t, err)
	o := operate(t, local.Config{NodeBinary: earlierRelease(t)})
	n := o.Node("n3")
	own := n.Data
	n.Kill()
	before := fingerprints(t, n.Data)
	o.startToWait(tooNew, n)
	n.Kill()
	same(t, maps.Equal(fingerprints(t, n.Data), before), true)
	o.startWith(binary(t), n)
	o.roll(binary(t), o.Nodes()[:2]...)

	n.Kill()
	n.Data = t.TempDir()
	o.expectExit(tooNew, n, "finalize' first")
	n.Data = own
	o.startWith(binary(t), n)

	o.run("upgrade", "finalize")
	o.roll(tooNew, o.Nodes()...)
	o.says(fmt.Sprint("at level ", cluster.NewestLevel+1), "upgrade", "finalize")
}

func TestARollingUpgradeUnderFaults(t *testing.T) {
	mark.Large(t)
	dir := t.TempDir()
	t.Cleanup(func() { reviewLogs(t, dir) })
	result, err := chaos.Run(t.Context(), chaos.Config{
		Cluster:     local.Config{Dir: dir, Binary: binary(t), Nodes: 6, Groups: 4},
		UpgradeFrom: earlierRelease(t),
		Faults:      []string{"kill", "kill-all", "pause", "isolate", "split", "kill-three", "wiped-disk", "move", "change"},
		Seed:        1,
		Rate:        2000,
		MaxDisk:     2 << 30,
		Check:       check.Options{Expect: check.All(), Skip: []check.Check{check.Prompt}},
		Progress:    t.Output(),
	})
	if result != nil {
		t.Log(result)
	}
	must(t, err)
}
