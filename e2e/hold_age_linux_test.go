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
