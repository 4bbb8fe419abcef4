package faultbench

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// setAsideCores moves this process, and so the generators that it starts, off its
// first n cores. It returns what moves the calling thread onto them.
func setAsideCores(n int) (enter func() error, err error) {
	var ours, theirs unix.CPUSet
	if err := unix.SchedGetaffinity(0, &ours); err != nil {
		return nil, err
	}
	if n >= ours.Count() {
		return nil, fmt.Errorf("--node-cores must leave the clients some of the %d cores", ours.Count())
	}
	for core := 0; theirs.Count() < n; core++ {
		if ours.IsSet(core) {
			ours.Clear(core)
			theirs.Set(core)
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
	return func() error { return unix.SchedSetaffinity(0, &theirs) }, nil
}
