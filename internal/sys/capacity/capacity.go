// Package capacity finds how much memory the process may use.
package capacity

import (
	"cmp"
	"errors"
	"math"
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A Meter reads how much memory there is. The machine's and its cgroup's may change while the process runs.
type Meter struct {
	most    int64
	sources []source
}

// A source is one limit.
type source struct {
	read memlimit.Provider
	last uint64 // that could be read; 0 for none
}

func newMeter(most int64) *Meter {
	high := func() (uint64, error) {
		self, err := procfs.Self()
		if err != nil {
			return 0, err
		}
		return throttledAt(self)
	}
	return &Meter{most, []source{{read: memlimit.FromSystem}, {read: memlimit.FromCgroup}, {read: high}}}
}

// Read returns the least of the limits, in bytes. One that cannot be read now counts as it last was.
func (m *Meter) Read() int64 {
	least := uint64(m.most)
	for i := range m.sources {
		s := &m.sources[i]
		if bytes, err := s.read(); err == nil {
			s.last = max(bytes, 1)
		} else if errors.Is(err, memlimit.ErrNoLimit) {
			s.last = 0
		}
		least = min(least, cmp.Or(s.last, least))
	}
	return int64(least)
}

// Shared returns the bytes that the process shares with its children: the machine's, or its cgroup's if that has less.
func Shared() int64 { return newMeter(math.MaxInt64).Read() }

// Own returns the bytes that the process may use now.
func Own() int64 { return OwnMeter().Read() }

// OwnMeter reads what the process may use: Shared, or what its limits on data and address space leave at this call.
// Those count what is mapped, and the Go runtime has mapped much by now that it will never touch.
func OwnMeter() *Meter {
	var mapped procfs.ProcStatus
	if self, err := procfs.Self(); err == nil {
		mapped, _ = self.NewStatus()
	}
	return newMeter(min(left(unix.RLIMIT_DATA, mapped.VmData, threadStack), left(unix.RLIMIT_AS, mapped.VmSize, threadStack+threadArena)))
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
