package e2e

import (
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// overwrite passes so many large values through the log, and adds no data.
func (o operator) overwrite(keys []string, count int) {
	c := dial(o.t, o.Node("n1").Addr)
	for range count {
		c.commit(newID(), "SET", keys[rand.N(len(keys))], seatMap)
	}
}

func TestOneOfThreeVolumesIsFilledAtEveryNode(t *testing.T) {
	mark.Large(t)
	for _, full := range []string{"log", "snapshots", "."} {
		t.Run(full, func(t *testing.T) {
			t.Parallel()
			sizes := map[string]int{}
			for _, name := range []string{"n1", "n2", "n3"} {
				sizes[name], sizes[name+"/log"], sizes[name+"/snapshots"] = 32, 160, 128
			}
			o := onVolumes(t, 4, sizes)
			seats, keys := o.holdSeats(), o.addMaps(40)
			var removes []func()
			for _, n := range o.Nodes() {
				removes = append(removes, fillVolume(t, filepath.Join(n.Data, full, "other")))
			}
			o.awaitStatus("OUT OF DISK: n1 n2 n3.")
			o.overwrite(keys, 10)
			seats.release(100)
			o.run("config", "set", "retention", "4m") // a new map
			o.cutPower(o.Nodes()...)
			seats.release(100)
			for _, remove := range removes {
				remove()
			}
			o.awaitGrowth()
			o.overwrite(keys, 200)
			o.cutPower(o.Nodes()...)
			seats.release(100)
			o.deleteMaps(keys)
		})
	}
}

func TestANodeThatLosesItsDiskCatchesUpWhileItsClusterFills(t *testing.T) {
	mark.Large(t)
	for name, start := range map[string]func(*testing.T, int) operator{
		"memory": func(t *testing.T, groups int) operator {
			flags := append([]string{"--process-memory", "256MiB"}, withoutSuspicion...)
			return operate(t, local.Config{Groups: groups, ElectionTimeout: 500 * time.Millisecond, ServeFlags: flags})
		},
		"disk": func(t *testing.T, groups int) operator {
			return onVolumes(t, groups, map[string]int{"n1": 128, "n2": 128, "n3": 128})
		},
	} {
		for shape, groups := range map[string]int{"one group": 1, "many groups": 16} {
			t.Run(name+", "+shape, func(t *testing.T) {
				t.Parallel()
				o := start(t, groups)
				seats, n := o.holdSeats(), o.Node("n3")
				o.addMaps(35)
				for range 2 { // the second time, the cluster is full from the start
					_ = n.Wipe() // a mount point stays
					must(t, n.Start())
					same(t, len(o.addMaps(500)) < 250, true)
					seats.release(100)
					o.awaitSettled()
				}
				o.Node("n2").Kill()
				seats.release(100)
			})
		}
	}
}

func TestLargeWritesToManyGroupsStayWithinTheProcessMemory(t *testing.T) {
	mark.Large(t)
	if raceDetector() {
		t.Skip("the race detector's own memory would be measured")
	}
	t.Parallel()
	o := operate(t, local.Config{Nodes: 1, Groups: 512, ElectionTimeout: 5 * time.Second, ServeFlags: []string{"--process-memory", "512MiB"}})
	c := dial(t, o.Node("n1").Addr)
	for key := range 2000 {
		c.commit(newID(), "SET", key, seatMap[:400_000])
	}
	if peak := peakMemory(t, o.Node("n1")) >> 10; peak > 512 {
		t.Errorf("the node has taken %d MiB", peak)
	}
}

func TestANodeThatCanOpenNoFileCatchesUpOnceItCan(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	o := operate(t, local.Config{Groups: 4, ElectionTimeout: 500 * time.Millisecond, ServeFlags: withoutSuspicion})
	seats, n := o.holdSeats(), o.Node("n3")
	n.Pause()
	keys := o.addMaps(100)
	var usual unix.Rlimit
	must(t, unix.Prlimit(n.PID(), unix.RLIMIT_NOFILE, nil, &usual))
	must(t, unix.Prlimit(n.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Max: usual.Max}, nil))
	n.Resume()
	o.overwrite(keys, 400)
	seats.release(100)
	must(t, unix.Prlimit(n.PID(), unix.RLIMIT_NOFILE, &usual, nil))
	o.awaitSettled()
	o.Node("n2").Kill()
	seats.release(100)
	o.deleteMaps(keys)
}
