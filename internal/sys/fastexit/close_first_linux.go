package fastexit

import (
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// highestFile bounds the kernel's table of files, which takes 8 bytes for each number below the highest.
const highestFile = 1 << 16

// CloseFirst has c be among the first files to close if this process dies. Call release before closing c.
//
// Linux closes a dead process's files from the highest number down, at about 12 µs a socket. So without this,
// the peers would hear of the death only after every client has. It holds a copy of c with a high number, if it can.
func CloseFirst(c syscall.Conn) (release func()) {
	held := -1
	var limit unix.Rlimit
	if raw, err := c.SyscallConn(); err == nil && unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil {
		end := int(min(limit.Cur, highestFile))
		raw.Control(func(fd uintptr) { held, _ = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, end-end/64) })
	}
	return sync.OnceFunc(func() {
		if held >= 0 {
			unix.Close(held)
		}
	})
}
