package e2e

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

var overwrites = flag.Int("full-overwrites", 1200, "large values that are written to disks that are at their limit")

// onVolumes starts three nodes, with a tmpfs of so many MiB over each of the named folders. It skips the test if it may not mount.
func onVolumes(t *testing.T, groups int, sizes map[string]int) operator {
	heavy(t)
	dir := t.TempDir()
	for _, folder := range slices.Sorted(maps.Keys(sizes)) { // the outer ones first
		path, size := filepath.Join(dir, folder), sizes[folder]
		must(t, os.MkdirAll(path, 0o700))
		if err := unix.Mount("volume", path, "tmpfs", 0, fmt.Sprintf("size=%dm,nr_inodes=1000", size)); err != nil {
			t.Skipf("mounting a small volume needs root: %v", err)
		}
		t.Cleanup(func() { unix.Unmount(path, unix.MNT_DETACH) })
	}
	return operate(t, local.Config{Dir: dir, Groups: groups, ElectionTimeout: 500 * time.Millisecond, ServeFlags: withoutSuspicion})
}

// fillVolume takes all the room that is left beside path, as another program might.
func fillVolume(t *testing.T, path string) (remove func()) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	must(t, err)
	defer file.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(block)
	}
	return func() { must(t, os.Remove(path)) }
}

// takeInodes makes empty files in dir until its volume takes no more.
func takeInodes(dir string) {
	for err := os.MkdirAll(dir, 0o700); err == nil; {
		err = os.WriteFile(filepath.Join(dir, newID().String()), nil, 0o600)
	}
}

func TestTwiceWhatFitsADiskIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		groups int
		sizes  map[string]int
	}{
		"one group":             {1, map[string]int{"n1": 128, "n2": 128, "n3": 128}},
		"many groups":           {16, map[string]int{"n1": 128, "n2": 128, "n3": 128}},
		"one log and one shelf": {4, map[string]int{"n2/log": 96, "n3/snapshots": 96}},
	} {
		t.Run(name, func(t *testing.T) {
			o := onVolumes(t, c.groups, c.sizes)
			seats := o.holdSeats()
			keys := o.addMaps(500)
			same(t, len(keys) > 40 && len(keys) < 100, true)
			o.awaitStatus("OUT OF DISK")

			var writers sync.WaitGroup // overwrites add no data, but come faster than snapshots can cut the log
			for i := range 12 {
				c := dial(t, o.Nodes()[i%3].Addr)
				writers.Go(func() {
					for range *overwrites / 12 {
						if got, err := c.try("REQ", newID(), "SET", keys[rand.N(len(keys))], seatMap); err != nil || verdictOf(got) != "committed" {
							t.Errorf("an overwrite: %v, %v", got, err)
							return
						}
					}
				})
			}
			seats.release(100)
			writers.Wait()
			o.cutPower(o.Nodes()...)
			seats.release(100)
			o.deleteMaps(keys)
			o.awaitGrowth()
		})
	}
}

func TestDisksThatAnotherProgramFillsRecover(t *testing.T) {
	o := onVolumes(t, 4, map[string]int{"n1": 128, "n2": 128, "n3": 128})
	seats := o.holdSeats()
	fill := func() (removes []func()) {
		for _, n := range o.Nodes() {
			removes = append(removes, fillVolume(t, filepath.Join(n.Data, "other")))
		}
		return removes
	}
	fill()
	o.awaitStatus("OUT OF DISK: n1 n2 n3.")
	same(t, len(o.addMaps(2)), 0)
	seats.release(100)
	local.Kill(o.Nodes()...)
	fill()
	o.cutPower(o.Nodes()...)
	seats.release(100)

	// Refused writes pass through the log too. The reserve can carry that for long, but not without new files.
	flood := dial(t, o.Node("n1").Addr)
	var flooding sync.WaitGroup
	var stalled atomic.Bool
	flooding.Go(func() {
		for sent := 0; sent < 200 || !stalled.Load(); sent++ {
			if _, err := flood.try("SET", "flood", seatMap); err != nil {
				t.Errorf("write %d: %v", sent, err)
				return
			}
		}
	})
	var removes []func()
	eventually(t, "a log waits for room", func() bool {
		removes = fill()
		for _, n := range o.Nodes() {
			takeInodes(filepath.Join(n.Data, "others"))
		}
		return slices.ContainsFunc(o.Nodes(), func(n *local.Node) bool { return strings.Contains(n.Tail(50), "stores nothing until") })
	})
	stalled.Store(true)
	for _, remove := range removes {
		remove()
	}
	for _, n := range o.Nodes() {
		must(t, os.RemoveAll(filepath.Join(n.Data, "others")))
	}
	flooding.Wait()
	o.awaitGrowth()
	o.cutPower(o.Nodes()...)
	seats.release(100)
}

// The others have grown without the small node, so its disk cannot take what it lacks.
func TestASmallDiskCatchesUpOnceItsGroupHasShrunk(t *testing.T) {
	o := onVolumes(t, 1, map[string]int{"n3": 64})
	seats, small := o.holdSeats(), o.Node("n3")
	small.Kill()
	keys := o.addMaps(260)
	same(t, len(keys), 260)
	must(t, small.Start())
	o.awaitStatus("no room on n3")
	seats.release(100)
	o.deleteMaps(keys)
	o.awaitSettled()
	o.Node("n2").Kill()
	seats.release(100)
}
