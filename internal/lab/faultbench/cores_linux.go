package faultbench

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// setAsideCores moves this process, and so the generators that it starts, off its first n cores, and returns those.
func setAsideCores(n int) (cores []int, err error) {
	var ours unix.CPUSet
	if err := unix.SchedGetaffinity(0, &ours); err != nil {
		return nil, err
	}
	if n >= ours.Count() {
		return nil, fmt.Errorf("the nodes' %d cores must leave the clients some of the %d", n, ours.Count())
	}
	for core := 0; len(cores) < n; core++ {
		if ours.IsSet(core) {
			ours.Clear(core)
			cores = append(cores, core)
		}
	}
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		return nil, err
	}
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(id, &ours) // the thread may have ended
	}
	return cores, nil
}

// holdToCores moves a thread onto the given cores. Zero stands for the calling one.
func holdToCores(thread int, cores ...int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(thread, &set)
}
