//go:build unix

package socket

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func send(fd uintptr, b []byte, flags int) (int, error) {
	return syscall.SendmsgN(int(fd), b, nil, nil, flags)
}

func closeWrite(fd uintptr) error { return syscall.Shutdown(int(fd), syscall.SHUT_WR) }

func hasNoInput(fd uintptr) bool {
	ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return ready == 0 && err == nil
}
