package local

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Confine lets the running nodes use only so many of this process's cores, or all of them if cores is 0.
func (c *Cluster) Confine(cores int) error {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return err
	}
	for core := 0; cores > 0 && set.Count() > cores; core++ {
		set.Clear(core)
	}
	for range 2 { // a thread that began during the first pass may have the old set
		for _, n := range c.Running() {
			threads, err := procfs.AllThreads(n.PID())
			if err != nil {
				return err
			}
			for _, thread := range threads {
				if err := unix.SchedSetaffinity(thread.PID, &set); err != nil && err != unix.ESRCH {
					return err
				}
			}
		}
	}
	return nil
}

// coarsenTimers lets the timers of the calling thread, and of the processes that it starts, be a millisecond late.
// Each time that a Go process wakes, its monitor thread polls every 20 µs. In a crowded cluster those polls are
// most of all wake-ups, and take a third of the processor time (journal/134-a-fleet-that-is-short-of-cores.md).
func coarsenTimers() {
	unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0, 0, 0) // without it, nodes only cost more
}
