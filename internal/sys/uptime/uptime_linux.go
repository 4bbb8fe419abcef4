// Package uptime reads the machine's time since boot. Unlike the wall clock it cannot
// be set, and unlike Go's monotonic clock it means the same to the next process.
package uptime

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// Boot returns a number that is the same for two processes only if they
// can compare their results of [Millis]. It is zero if the system cannot tell.
func Boot() uint64 {
	var now unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) != nil {
		return 0
	}
	return bootFrom(os.ReadFile)
}

func bootFrom(read func(path string) ([]byte, error)) uint64 {
	id, err := read("/proc/sys/kernel/random/boot_id")
	if err != nil || len(id) == 0 {
		return 0
	}
	// A time namespace shifts the clock, and keeps the ID. A kernel that has none lacks the file.
	offsets, err := read("/proc/self/timens_offsets")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0
	}
	return xxh3.Hash(append(id, offsets...))
}

func sinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // if it fails, Boot is zero
	return time.Duration(now.Nano())
}

// rawClock reads a monotonic clock that no daemon adjusts.
func rawClock() (_ time.Duration, ok bool) {
	var now unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &now)
	return time.Duration(now.Nano()), err == nil
}
