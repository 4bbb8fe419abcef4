package e2e

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

var powerCuts = flag.Int("power-cuts", 2, "how often the power is cut under load, and again during the start")

// A volume is a file system in a file, which can lose what has not been synced.
// Its test must not be parallel: another test's copy of the mounts would keep it in use.
type volume struct {
	t          *testing.T
	image, dir string
}

func newVolume(t *testing.T) volume {
	v := volume{t, filepath.Join(t.TempDir(), "image"), t.TempDir()}
	const script = `truncate -s 4G "$0" && mkfs.ext4 -q "$0" && mount -o loop "$0" "$1"`
	if out, err := exec.Command("sh", "-c", script, v.image, v.dir).CombinedOutput(); err != nil {
		t.Skipf("no file system can be mounted here: %s", out)
	}
	t.Cleanup(func() { unix.Unmount(v.dir, unix.MNT_DETACH) })
	return v
}

// cutPower kills the nodes, drops their unsynced writes, and starts them again.
func (v volume) cutPower(nodes []*local.Node) {
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, and its flag
	local.Kill(nodes...)
	root, err := os.Open(v.dir)
	must(v.t, err)
	must(v.t, unix.IoctlSetPointerInt(int(root.Fd()), shutdown, noLogFlush))
	must(v.t, root.Close())
	eventually(v.t, "the volume is free", func() bool { return unix.Unmount(v.dir, 0) == nil })
	output(v.t, "", "mount", "-o", "loop", v.image, v.dir)
	for _, n := range nodes {
		must(v.t, n.Start())
	}
}

// The tests below cannot tell whether the log's writes are synced: those go past the page cache, into blocks that
// their files already have. These writes lengthen their files, which only a sync makes last.
func TestAPairOfWritesOutlastsAPowerCut(t *testing.T) {
	mark.Large(t)
	v := newVolume(t)
	var writes [2]vfs.Write
	names := [2]string{filepath.Join(v.dir, "batch"), filepath.Join(v.dir, "copy")}
	for i, name := range names {
		f, err := vfs.OS{}.Create(name)
		must(t, err)
		writes[i] = vfs.Write{File: f, Data: vfs.Buffer(vfs.Block)}
		copy(writes[i].Data, filepath.Base(name))
	}
	must(t, vfs.OS{}.SyncDir(v.dir))

	var pair vfs.PairWriter
	defer pair.Close()
	must(t, errors.Join(pair.Store(writes[0], writes[1])))
	must(t, errors.Join(writes[0].File.Close(), writes[1].File.Close()))
	v.cutPower(nil)
	for i, name := range names {
		if got, err := os.ReadFile(name); err != nil || !bytes.Equal(got, writes[i].Data) {
			t.Errorf("%s has %d bytes, and not the block that was stored: %v", name, len(got), err)
		}
	}
}

// The values are large, so that logs are long and snapshots are being written.
func TestPowerCutsUnderLoadAndDuringTheStartLoseNothing(t *testing.T) {
	mark.Large(t)
	v := newVolume(t)
	o := operate(t, local.Config{Dir: v.dir, Groups: 8, Grace: time.Second})
	finishSale := o.recordSale("--value-size", "16000", "--reads-per-write", "1")
	var loads []*writers
	for range *powerCuts {
		ws := o.startWriters()
		ws.advance()
		v.cutPower(o.Nodes())
		intoStart := rand.N(400 * time.Millisecond)
		time.Sleep(intoStart)
		v.cutPower(o.Nodes())
		must(t, o.WaitReady(bounded(t)))
		ws.check(o.Addrs()[0])
		t.Logf("%d answers; the second cut came %v into the start", ws.answered(), intoStart)
		loads = append(loads, ws)
	}
	loads[0].check(o.Addrs()[1])
	finishSale()
}

// Most keys never change, so the log is cut by deltas. Each round deletes some keys, and cuts the power just as a delta begins.
func TestPowerCutsAmongDeltasLoseNothing(t *testing.T) {
	mark.Large(t)
	const maps, deltas = 1000, `marks_total{mark="snapshot.delta"}`
	v := newVolume(t)
	o := operate(t, local.Config{Dir: v.dir, Groups: 4, Grace: time.Second})
	n, filler := o.Nodes()[0], strings.Repeat("x", 16<<10)
	c := dial(t, n.Addr)
	for i := range maps {
		c.commit(newID(), "SET", fmt.Sprint("map", i), fmt.Sprint(i, filler))
	}
	for round := range *powerCuts {
		ws, id := o.startWriters(), newID()
		deleted := c.commit(id, "DEL", fmt.Sprint("map", round))
		for i := 0; metric(t, n, deltas) < 6; i++ {
			c.commit(newID(), "SET", fmt.Sprint("flood", i%8), floodValue())
			if i > 4000 {
				t.Fatal("the log has not been cut by deltas")
			}
		}
		v.cutPower(o.Nodes())
		must(t, o.WaitReady(bounded(t)))
		ws.check(n.Addr)
		c = dial(t, n.Addr)
		if again := c.commit(id, "DEL", fmt.Sprint("map", round)); !reflect.DeepEqual(again, deleted) {
			t.Errorf("the deletion got %v at first, and now %v", deleted, again)
		}
		for i := range maps {
			if got := c.served("GET", fmt.Sprint("map", i)); i <= round && got != nil || i > round && got != fmt.Sprint(i, filler) {
				t.Fatalf("in round %d, map %d is %.20v", round, i, got)
			}
		}
	}
}

// One missing node returns too. With a survivor that had forgotten the freeze, it would be a majority of the lost groups.
func TestASalvageHoldsThroughAPowerCut(t *testing.T) {
	mark.Large(t)
	v := newVolume(t)
	d := beforeDisasterIn(t, v.dir)
	d.strike()
	d.run("backup", "--salvage", d.gone(), d.path)
	v.cutPower(d.survivors)
	must(t, d.dead[0].Start())
	d.awaitListening(d.Running()...)
	d.Run(bounded(t), "recover", "--yes") // it fails for the groups that are lost
	d.await("only the sealed groups have leaders", func(g server.GroupStatus) bool {
		return (g.Leader != "") == slices.Contains(d.serving, g.ID)
	})
	for _, n := range d.Running() {
		c := dial(t, n.Addr)
		for _, g := range slices.Concat(d.lost, d.serving) {
			verdict := verdictOf(c.do("REQ", newID(), "FAILFAST", "SET", keyIn(d.Cluster, g), "bob"))
			cutOff := verdict == "unknown" && slices.Contains(d.lost, g)
			if verdict != "not-applied" && !cutOff {
				t.Errorf("a write to group %d at %s is %q", g, n.Name, verdict)
			}
			c.expectError("REFUSED", "GET", keyIn(d.Cluster, g))
		}
	}
}
