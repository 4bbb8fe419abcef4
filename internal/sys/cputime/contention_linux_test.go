package cputime

import (
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// This thread and a busy loop share one core, so each waits for about as long as it runs.
func TestAProgramThatTakesTheCoreIsFound(t *testing.T) {
	if _, err := os.Stat("/proc/self/schedstat"); err != nil {
		t.Skip("this kernel does not count waits for a core")
	}
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	runtime.LockOSThread() // so that the thread ends with the test
	if err := unix.SchedSetaffinity(0, &one); err != nil {
		t.Fatal(err)
	}
	loop := exec.Command("sh", "-c", "while kill -0 $PPID; do :; done") // it inherits the core
	if err := loop.Start(); err != nil {
		t.Fatal(err)
	}
	defer loop.Wait()
	defer loop.Process.Kill()

	var c Contention
	c.Lap()
	for start := Used(); Used()-start < 200*time.Millisecond; {
		continue
	}
	if ran, denied, _ := c.Lap(); ran < 100*time.Millisecond || denied < ran/4 {
		t.Errorf("the process ran for %v, and was denied %v", ran, denied)
	}
}
