package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// In the runs of TestSeeds, a machine restarts with its process. In these, most stay up and witness the outage.
var bootScript = script{"boot-clocks", 3, func(dice *rand.Rand) shape {
	sh := drawShape(dice)
	sh.bootClocks = true
	return sh
}, (*sim).play}

func TestRandomRunsWithBootClocks(t *testing.T) {
	runSeedsOf(t, []script{bootScript}, "clock.rebooted", "clock.jumped", "spell.outage")
}

// runSeedsOf plays list under each seed, and demands that some seed reaches each of marks.
func runSeedsOf(t *testing.T, list []script, marks ...string) {
	count := *seeds
	if testing.Short() {
		count = min(count, 20)
	}
	results, trace := make([]Result, count), openTrace(t)
	t.Cleanup(func() {
		total := Result{Marks: map[string]uint64{}}
		for _, r := range results {
			total.add(r)
		}
		for _, name := range marks {
			t.Log(total.Marks[name], name)
			if total.Marks[name] == 0 && count >= defaultSeeds {
				t.Errorf("no seed reached %s", name)
			}
		}
	})
	for i := range count {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			results[i] = runScripts(seed, list, trace)
			if failure := results[i].Failure; failure != nil {
				t.Errorf("%v\nfor a trace: go test ./internal/lab/sim -run %s -seed %d -seeds 1 -trace-to $PWD/trace.txt", failure, t.Name(), seed)
			}
		})
	}
}
