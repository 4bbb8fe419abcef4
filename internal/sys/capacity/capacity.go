// Package capacity finds how much memory the process may use.
package capacity

import (
	"math"
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Shared returns the bytes that the process shares with its children: the machine's, or its cgroup's if that has less.
func Shared() int64 {
	least := uint64(math.MaxInt64)
	for _, source := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if bytes, err := source(); err == nil {
			least = min(least, bytes)
		}
	}
	return int64(least)
}

// Own returns the bytes that the process may use: Shared, or what its limits on data and address space leave.
// Those count what is mapped, and the Go runtime has mapped much by now that it will never touch.
func Own() int64 {
	var mapped procfs.ProcStatus
	if self, err := procfs.Self(); err == nil {
		mapped, _ = self.NewStatus()
	}
	return min(Shared(), left(unix.RLIMIT_DATA, mapped.VmData, threadStack), left(unix.RLIMIT_AS, mapped.VmSize, threadStack+threadArena))
}

// What the C library maps for each thread, if the binary uses it.
const (
	threadStack = 8 << 20
	threadArena = 64 << 20 // address space only

	blockedThreads = 12 // that a node comes to have, besides one for each core
)

// left returns what a limit leaves for the node's own use, after what is used and what further threads will take.
func left(resource int, used uint64, perThread int64) int64 {
	var limit unix.Rlimit
	if err := unix.Getrlimit(resource, &limit); err != nil {
		return math.MaxInt64
	}
	free := int64(min(uint64(limit.Cur), math.MaxInt64)) - int64(used)
	return max(free-int64(runtime.GOMAXPROCS(0)+blockedThreads)*perThread, free/4)
}
