package transport

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// An ordinary system call wakes the runtime's monitor thread, in case the call
// blocks, and in a quiet process that costs more than the call itself. These
// sockets never block, so short transfers go behind the runtime's back.
const shortTransfer = 64 << 10

func writePair(fd uintptr, a, b []byte) (int, error) {
	if len(b) > shortTransfer {
		return unix.Writev(int(fd), [][]byte{a, b})
	}
	iov := [2]unix.Iovec{{Base: unsafe.SliceData(a)}, {Base: unsafe.SliceData(b)}}
	iov[0].SetLen(len(a))
	iov[1].SetLen(len(b))
	return result(unix.RawSyscall(unix.SYS_WRITEV, fd, uintptr(unsafe.Pointer(&iov)), uintptr(len(iov))))
}

func read(fd uintptr, b []byte) (int, error) {
	if len(b) > shortTransfer {
		return unix.Read(int(fd), b)
	}
	return result(unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b))))
}

func result(n, _ uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
