//go:build unix

package sleep

import (
	"time"

	"golang.org/x/sys/unix"
)

// InThread sleeps in the kernel. That keeps the goroutine on its thread, and so most likely on its
// processor. It is also exact, where an idle Go runtime rounds its own timers up to a millisecond.
func InThread(d time.Duration) {
	if d > 0 {
		_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(d)))) // waking early is harmless
	}
}
