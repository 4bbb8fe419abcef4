package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// bypassCache turns on direct I/O. A file system that refuses it works as well,
// at a higher cost in CPU.
func bypassCache(f *os.File) { _, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT) }

// backWithHugePages drops the small pages of b, which must be all zeros, so that
// huge ones take their place. Where the kernel refuses, small pages will do.
func backWithHugePages(b []byte) {
	b = b[:len(b)&^(HugePage-1)] // the kernel rounds up to its page, which may be larger than a Block
	if unix.Madvise(b, unix.MADV_HUGEPAGE) == nil {
		_ = unix.Madvise(b, unix.MADV_DONTNEED)
	}
}

func (f osFile) Sync() error { return f.call("fdatasync", unix.Fdatasync) }

func (f osFile) Allocate(size int64) error {
	return f.call("fallocate", func(fd int) error {
		if err := unix.Fallocate(fd, 0, 0, size); err != unix.EOPNOTSUPP {
			return err
		}
		return unix.Ftruncate(fd, size)
	})
}

func (f osFile) call(op string, do func(fd int) error) error {
	for {
		switch err := do(int(f.Fd())); err {
		case nil:
			return nil
		case unix.EINTR:
		default:
			return &os.PathError{Op: op, Path: f.Name(), Err: err}
		}
	}
}

// InMemory reports whether dir is known to be on a file system that a power cut empties.
func InMemory(dir string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(dir, &stat) == nil && (stat.Type == unix.TMPFS_MAGIC || uint32(stat.Type) == unix.RAMFS_MAGIC)
}
