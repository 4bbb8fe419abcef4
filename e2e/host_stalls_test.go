package e2e

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// hostStalls has the times at which the host of this virtual machine gave back one of the test's cores, after keeping it
// for long enough to have a node suspected. The kernel counts that as stolen time, which no load on these cores adds to.
type hostStalls struct {
	mu     sync.Mutex
	stolen map[uint64]time.Duration // so far, by core; empty where there is no such count
	ends   []time.Time
}

// The kernel reports stolen time in ticks, and a stall all at once.
const stealTick = 10 * time.Millisecond

func watchHost(t *testing.T) *hostStalls {
	h := &hostStalls{stolen: map[uint64]time.Duration{}}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return h
	}
	self, err := proc.Self()
	must(t, err)
	status, err := self.NewStatus()
	must(t, err)
	var watching sync.WaitGroup
	t.Cleanup(watching.Wait)
	watching.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(stealTick) {
			if stat, err := proc.Stat(); err == nil {
				h.note(stat, status.CpusAllowedList)
			}
		}
	})
	return h
}

func (h *hostStalls) note(stat procfs.Stat, cores []uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, core := range cores {
		stolen := time.Duration(stat.CPU[int64(core)].Steal * float64(time.Second)).Round(stealTick)
		if before, known := h.stolen[core]; known && stolen-before >= cluster.DefaultSettings().SuspectAfter {
			h.ends = append(h.ends, time.Now())
		}
		h.stolen[core] = stolen
	}
}

// explain reports whether a stall ended within an election timeout of that time. A leader can be replaced during one, or after it.
func (h *hostStalls) explain(at time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	timeout := cluster.DefaultSettings().ElectionTimeout
	return slices.ContainsFunc(h.ends, func(end time.Time) bool { return at.Sub(end).Abs() <= timeout })
}

// watchLosses returns a function that counts the later lines of c's logs that tell of a lost leader. A leader that the
// host has stopped is rightly replaced, so the losses at such a stall are only logged.
func watchLosses(t *testing.T, c *local.Cluster, loss *regexp.Regexp) func() int {
	host, began := watchHost(t), time.Now().Truncate(time.Millisecond)
	return func() int {
		byLoad, byHost := 0, 0
		for _, n := range c.Nodes() {
			text, err := os.ReadFile(n.Log)
			must(t, err)
			for line := range strings.Lines(string(text)) {
				if !loss.MatchString(line) {
					continue
				}
				at, err := time.Parse(time.RFC3339, strings.TrimPrefix(strings.Fields(line)[0], "time="))
				must(t, err)
				switch {
				case at.Before(began):
				case host.explain(at):
					byHost++
				default:
					byLoad++
					t.Logf("%s: %s", n.Name, line)
				}
			}
		}
		t.Logf("leaders lost: %d at stalls of the host, and %d otherwise", byHost, byLoad)
		return byLoad
	}
}
