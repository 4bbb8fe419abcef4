package sim

import (
	"flag"
	"runtime"
	"sync"
	"testing"
)

var hunting = flag.Bool("hunt", false, "run TestHunt, as TestPlantedBugs does once it has planted a bug")

// TestHunt plays what TestSeeds plays, until -failures seeds have failed, but in an order that finds them sooner.
func TestHunt(t *testing.T) {
	if !*hunting {
		return
	}
	h := newHunt(len(scripts), *seeds, *failures)
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i, seed, ok := h.next(); ok; i, seed, ok = h.next() {
				if failure := runScript(seed, scripts[i], true, nil).Failure; failure != nil && h.record(i, seed) {
					t.Errorf("seed %d: %v\nin script %s", seed, failure, scripts[i].name)
				}
			}
		})
	}
	workers.Wait()
}

// A hunt hands out each pair of a script and a seed once. Most bugs show in only a few scripts, so a script
// that has caught the bug runs ahead of the others. That changes how soon the hunt ends, and never whether it succeeds.
type hunt struct {
	mu              sync.Mutex
	seeds           uint64
	wanted          int
	played, catches []uint64 // by script
	failed          map[uint64]bool
}

func newHunt(scripts int, seeds uint64, wanted int) *hunt {
	return &hunt{seeds: seeds, wanted: wanted, played: make([]uint64, scripts), catches: make([]uint64, scripts), failed: map[uint64]bool{}}
}

// pace is how many seeds a script plays for each one of a script that has caught nothing.
func (h *hunt) pace(script int) uint64 { return 1 + 8*h.catches[script] }

func (h *hunt) next() (script int, seed uint64, ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i, played := range h.played {
		if played < h.seeds && (!ok || played*h.pace(script) < h.played[script]*h.pace(i)) {
			script, ok = i, true
		}
	}
	if !ok || len(h.failed) >= h.wanted {
		return 0, 0, false
	}
	h.played[script]++
	return script, h.played[script], true
}

// record notes a failure, and reports whether it is the seed's first.
func (h *hunt) record(script int, seed uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	first := !h.failed[seed]
	h.failed[seed] = true
	h.catches[script]++
	return first
}

func TestAHuntGivesUpOnlyOnceItHasPlayedEverything(t *testing.T) {
	h, played := newHunt(3, 50, 2), map[[2]uint64]bool{}
	for script, seed, ok := h.next(); ok; script, seed, ok = h.next() {
		played[[2]uint64{uint64(script), seed}] = true
		if seed == 7 { // one seed counts once, however many of its scripts fail
			h.record(script, seed)
		}
	}
	if len(played) != 150 {
		t.Errorf("it played %d of 150", len(played))
	}
}
