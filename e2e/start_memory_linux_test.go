package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// peakMemory returns the most that n's process has had resident, in KiB.
func peakMemory(t *testing.T, n *local.Node) (kib int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	must(t, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(rest, &kib)
	must(t, err)
	return kib
}

func TestARestartNeedsNoMoreMemoryThanServing(t *testing.T) {
	mark.Large(t)
	if raceDetector() {
		t.Skip("the race detector's own memory would be measured")
	}
	const keys, laps = 2000, 4 // 128 MiB of values, and a log of up to four times that
	n := startCluster(t, local.Config{Nodes: 1, Groups: 8}).Nodes()[0]
	c, filler := dial(t, n.Addr), strings.Repeat("x", 64<<10)
	for i := range keys * laps {
		c.expect("OK", "SET", fmt.Sprint("map", i%keys), fmt.Sprint(i, filler))
	}
	serving := peakMemory(t, n)
	must(t, n.Restart())
	must(t, n.WaitReady(bounded(t)))
	if start := peakMemory(t, n); start > serving*115/100 {
		t.Errorf("the start took %d MiB, and serving %d", start>>10, serving>>10)
	}
	c = dial(t, n.Addr)
	for i := keys * (laps - 1); i < keys*laps; i++ {
		same(t, c.served("GET", fmt.Sprint("map", i%keys)) == fmt.Sprint(i, filler), true)
	}
}
