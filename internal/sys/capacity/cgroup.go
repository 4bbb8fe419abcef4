package capacity

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// throttledAt returns the least memory.high of a process's cgroup and of those above it. The kernel slows a process down
// beyond that, and systemd's MemoryHigh= sets it. Only version 2 has it, and package memlimit reads only memory.max.
func throttledAt(process procfs.Proc) (uint64, error) {
	groups, err := process.Cgroups()
	if err != nil {
		return 0, err
	}
	mounts, err := process.MountInfo()
	if err != nil {
		return 0, err
	}
	least := uint64(math.MaxInt64)
	for _, group := range groups {
		for _, mount := range mounts {
			below, err := filepath.Rel(mount.Root, group.Path)
			if group.HierarchyID != 0 || mount.FSType != "cgroup2" || err != nil || !filepath.IsLocal(below) {
				continue
			}
			bytes, err := leastHigh(mount.MountPoint, below)
			if err != nil {
				return 0, err
			}
			least = min(least, bytes)
		}
	}
	return least, nil
}

// leastHigh reads memory.high in the folder that is so far below top, and in each above it up to top.
func leastHigh(top, below string) (uint64, error) {
	least := uint64(math.MaxInt64)
	for ; ; below = filepath.Dir(below) {
		text, err := os.ReadFile(filepath.Join(top, below, "memory.high"))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
		if bytes, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil { // or else it says max
			least = min(least, bytes)
		}
		if below == "." {
			return least, nil
		}
	}
}
