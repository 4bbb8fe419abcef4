package vfs

import (
	"io"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A kernelQueue is a context of Linux's asynchronous I/O; see io_submit(2).
type kernelQueue struct {
	context uintptr // 0 until it is first needed
	refused bool    // by a limit, or a filter of system calls

	files    [2]*os.File // of the last pair
	suitable bool        // they are

	requests [2]iocb
	list     [2]*iocb
	events   [2]ioEvent
}

// The kernel's struct iocb and struct io_event.
type (
	iocb struct {
		data               uint64
		_, flags           uint32
		opcode, _          uint16
		fd                 uint32
		buf, bytes, offset uint64
		_                  [2]uint64
	}
	ioEvent struct {
		data, _   uint64
		result, _ int64
	}
)

const iocbWrite = 1 // IOCB_CMD_PWRITE

// store makes both writes durable, or else reports that it has begun neither.
func (q *kernelQueue) store(writes [2]Write) (errs [2]error, taken bool) {
	if !q.prepare([2]*os.File{underlying(writes[0].File), underlying(writes[1].File)}) || extends(q.files[0], writes[0]) || extends(q.files[1], writes[1]) {
		return errs, false
	}
	var buffers runtime.Pinner
	defer buffers.Unpin()
	for i, w := range writes {
		buffers.Pin(&w.Data[0])
		q.list[i], errs[i] = &q.requests[i], errNotStored
		q.requests[i] = iocb{
			data: uint64(i), flags: unix.RWF_DSYNC, opcode: iocbWrite, fd: uint32(q.files[i].Fd()),
			buf: uint64(uintptr(unsafe.Pointer(&w.Data[0]))), bytes: uint64(len(w.Data)), offset: uint64(w.At),
		}
	}
	buffers.Pin(q)
	begun, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, 2, uintptr(unsafe.Pointer(&q.list)))
	if errno != 0 {
		return errs, false
	}
	for _, e := range q.await(begun) {
		if e.result < 0 {
			errs[e.data] = &os.PathError{Op: "write", Path: q.files[e.data].Name(), Err: unix.Errno(-e.result)}
		} else if int(e.result) == len(writes[e.data].Data) {
			errs[e.data] = nil
		}
	}
	return errs, true
}

// extends reports whether w may end beyond f. Before Linux 6.7, ext4 set the new size after it had honoured RWF_DSYNC, so a power cut could undo it.
// Seeking leaves the inode alone, which a stat does not where timestamps are fine only once they have been asked for.
func extends(f *os.File, w Write) bool {
	size, err := unix.Seek(int(f.Fd()), 0, io.SeekEnd)
	return err != nil || w.At+int64(len(w.Data)) > size
}

// await returns once n writes have ended. If the kernel will not say how, it returns fewer events.
func (q *kernelQueue) await(n uintptr) []ioEvent {
	for ended := uintptr(0); ended < n; {
		got, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, n-ended, n-ended, uintptr(unsafe.Pointer(&q.events[ended])), 0, 0)
		if errno == 0 {
			ended += got
		} else if errno != unix.EINTR {
			unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0) // which waits for them
			q.context, q.refused = 0, true
			return q.events[:ended]
		}
	}
	return q.events[:n]
}

// prepare reports whether the queue can take writes to these files.
func (q *kernelQueue) prepare(files [2]*os.File) bool {
	if files != q.files {
		q.files, q.suitable = files, claim(files[0]) && claim(files[1])
	}
	if q.suitable && q.context == 0 && !q.refused {
		_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 2, uintptr(unsafe.Pointer(&q.context)), 0)
		q.refused = errno != 0
	}
	return q.suitable && !q.refused
}

// claim reports whether f is known to take writes without blocking, or the second would wait for the first.
// If so, it locks f for [AwaitWrites]. The kernel keeps that lock until the file is closed and its last write has ended.
func claim(f *os.File) bool {
	if f == nil {
		return false
	}
	var st unix.Statfs_t
	flags, err := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0)
	direct := err == nil && flags&unix.O_DIRECT != 0
	known := unix.Fstatfs(int(f.Fd()), &st) == nil && (st.Type == unix.EXT4_SUPER_MAGIC || st.Type == unix.XFS_SUPER_MAGIC)
	return direct && known && unix.Flock(int(f.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil
}

// underlying returns the system's file that gets f's writes unchanged, or nil.
func underlying(f File) *os.File {
	switch f := f.(type) {
	case osFile:
		return f.File
	case gentleFile:
		return underlying(f.File)
	case reserveFile:
		return underlying(f.File)
	}
	return nil
}

// close does not wait, since the kernel takes tens of milliseconds.
func (q *kernelQueue) close() {
	if q.context != 0 {
		go unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0)
	}
	*q = kernelQueue{}
}
