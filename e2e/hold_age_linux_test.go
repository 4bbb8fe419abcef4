package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// A timedHold is a key with a long time to live, whose age is compared with the true time.
type timedHold struct {
	t              *testing.T
	sent, answered time.Time
}

const timedHoldTTL = time.Hour

func takeTimedHold(t *testing.T, c *local.Cluster) timedHold {
	sent := time.Now()
	dial(t, c.Running()[0].Addr).commit(newID(), "SET", "held", "ann", "PX", timedHoldTTL.Milliseconds())
	return timedHold{t, sent, time.Now()}
}

// expectAge expects the hold to have aged by the true time, less one from least to most that nobody witnessed.
func (h timedHold) expectAge(c *local.Cluster, after string, least, most time.Duration) {
	h.t.Helper()
	const rounding, allowed = 2 * time.Millisecond, 2 * time.Second
	must(h.t, c.WaitReady(bounded(h.t)))
	conn, asked := dial(h.t, c.Running()[0].Addr), time.Now()
	age := timedHoldTTL - time.Duration(conn.served("PTTL", "held").(int64))*time.Millisecond
	passed := time.Since(h.sent)
	h.t.Logf("after %s, the hold has aged by %v in %v", after, age, passed)
	if age > passed-least+rounding || age < asked.Sub(h.answered)-most-allowed {
		h.t.Errorf("that is wrong, since %v to %v had no witness", least, most)
	}
}

// restartAllAfter kills every process, and starts it again after an outage.
func restartAllAfter(t *testing.T, c *local.Cluster, outage time.Duration) {
	local.Kill(c.Nodes()...)
	time.Sleep(outage)
	for _, n := range c.Nodes() {
		must(t, n.Start())
	}
}

// holdOutage is longer than a hold may be late.
const holdOutage = 2500 * time.Millisecond

func TestAHoldAgesWhileItsMachinesStayUp(t *testing.T) {
	heavy(t)
	t.Parallel()
	c := startCluster(t, local.Config{Groups: 1})
	hold := takeTimedHold(t, c)
	for range 3 {
		leader, _ := roles(t, c, "held")
		must(t, leader.Restart())
		hold.expectAge(c, "a kill of the leader", 0, 0)
	}
	for _, n := range c.Nodes() {
		n.Pause()
	}
	time.Sleep(holdOutage)
	for _, n := range c.Nodes() {
		n.Resume()
	}
	hold.expectAge(c, "a freeze of every process", 0, 0)
	restartAllAfter(t, c, holdOutage)
	hold.expectAge(c, "a kill of every process", 0, 0)
}

// showBootID gives this thread and its children mounts of their own, in which the boot ID is that in file.
func showBootID(file string) error {
	return mountPrivately(file, "/proc/sys/kernel/random/boot_id")
}

func TestAHoldDoesNotAgeWhileEveryMachineRestarts(t *testing.T) {
	heavy(t)
	t.Parallel()
	bootID := filepath.Join(t.TempDir(), "boot_id")
	must(t, os.WriteFile(bootID, []byte("first"), 0o600))
	tried := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with its mounts
		tried <- showBootID(bootID)
	}()
	if err := <-tried; errors.Is(err, os.ErrPermission) {
		t.Skip("another boot ID needs root:", err)
	}
	c := startCluster(t, local.Config{Groups: 1, PrepareThread: func(*local.Node) error { return showBootID(bootID) }})
	hold := takeTimedHold(t, c)
	must(t, os.WriteFile(bootID, []byte("second"), 0o600))
	restartAllAfter(t, c, holdOutage)
	must(t, c.WaitReady(bounded(t)))
	most := time.Since(hold.sent)
	hold.expectAge(c, "a restart of every machine", holdOutage, most)
	restartAllAfter(t, c, holdOutage)
	hold.expectAge(c, "a further kill of every process", holdOutage, most)
}
