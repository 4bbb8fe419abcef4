package local

import (
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Confine lets the running nodes use only so many of this process's cores, or all of them if n is 0.
func (c *Cluster) Confine(n int) error {
	cores, err := ownCores()
	if err != nil {
		return err
	}
	if n > 0 && n < len(cores) {
		cores = cores[len(cores)-n:]
	}
	for _, node := range c.Running() {
		if err := holdProcess(node.PID(), cores); err != nil {
			return err
		}
	}
	return nil
}

// SetAsideCores moves this process, and so those that it starts, off its first n cores, and returns those.
func SetAsideCores(n int) ([]int, error) {
	cores, err := ownCores()
	if err != nil {
		return nil, err
	}
	if n >= len(cores) {
		return nil, fmt.Errorf("the nodes' %d cores must leave the clients some of the %d", n, len(cores))
	}
	return cores[:n], holdProcess(os.Getpid(), cores[n:])
}

// HoldToCores moves a thread onto the given cores. Zero stands for the calling one.
func HoldToCores(thread int, cores ...int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(thread, &set)
}

func holdProcess(pid int, cores []int) error {
	for range 2 { // a thread that began during the first pass may have the old set
		threads, err := procfs.AllThreads(pid)
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if err := HoldToCores(thread.PID, cores...); err != nil && err != unix.ESRCH {
				return err
			}
		}
	}
	return nil
}

func ownCores() (cores []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

// coarsenTimers lets the timers of the calling thread, and of the processes that it starts, be a millisecond late.
// Each time that a Go process wakes, its monitor thread polls every 20 µs. In a crowded cluster those polls are
// most of all wake-ups, and take a third of the processor time (journal/134-a-fleet-that-is-short-of-cores.md).
func coarsenTimers() {
	unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0, 0, 0) // without it, nodes only cost more
}
