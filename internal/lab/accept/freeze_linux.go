package accept

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// stopThreads stops each thread of a process. A signal to the process goes to
// one thread, and on a busy machine the others serve on while it waits for a core.
func stopThreads(pid int) {
	threads, _ := procfs.AllThreads(pid) // none if it has ended
	for _, thread := range threads {
		unix.Tgkill(pid, thread.PID, unix.SIGSTOP)
	}
}
