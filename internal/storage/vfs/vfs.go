// Package vfs is the one way to a node's files. [OS] is the real thing; package
// crashfs has a file system that can lose power, fail and stall.
package vfs

import (
	"errors"
	"io"
	"syscall"
	"unsafe"
)

// An FS is a file system. A change to a directory survives a power loss only
// after SyncDir, and a change to a file only after Sync.
type FS interface {
	// MkdirAll durably makes dir and any parents that are missing.
	MkdirAll(dir string) error

	// Lock takes the named lock, or fails at once with ErrLocked.
	Lock(name string) (io.Closer, error)

	// Create makes an empty file, in place of any that has the name.
	Create(name string) (File, error)

	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)

	Rename(from, to string) error
	Remove(name string) error

	// List returns the names in dir, sorted.
	List(dir string) ([]string, error)
	SyncDir(dir string) error

	// Free returns the number of bytes left on the disk that holds dir.
	Free(dir string) (int64, error)

	// Stat describes a file or a folder.
	Stat(name string) (Info, error)
}

// An Info describes a file.
type Info struct {
	Size   int64
	Volume uint64 // the same for all files of one volume
}

// A File bypasses the page cache where it can. So reads and writes must be of
// whole blocks, at whole blocks' offsets, and in memory that came from [Buffer].
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer

	Size() (int64, error)
	Truncate(size int64) error

	// Allocate extends the file to size, without writing it.
	Allocate(size int64) error

	// Sync makes the file's contents and size durable.
	Sync() error
}

// ErrLocked means that another process holds a lock.
var ErrLocked = errors.New("locked by another process")

// Unreadable reports whether err says that the medium would not give the data, perhaps
// for good, as opposed to something that an operator can put right, such as a permission.
// Linux reports a bad sector as ENODATA when a read bypasses the page cache.
// Its file systems report damage to their own records as EUCLEAN or EBADMSG.
func Unreadable(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == syscall.EIO || errno == syscall.ENODATA || BadInode(err)
}

// BadInode reports whether err says that the file system's own records are damaged.
func BadInode(err error) bool {
	const euclean = syscall.Errno(117) // only Linux has it
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == euclean || errno == syscall.EBADMSG
}

// NoRoom reports whether err says that the disk is full, or a quota is used up.
func NoRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// Block is the unit of reading and writing.
const Block = 4096

// RoundUp returns the size of the whole blocks that n bytes take.
func RoundUp[T int | int64](n T) T { return (n + Block - 1) &^ (Block - 1) }

// HugePage is the size from which a [Buffer] asks for huge pages. The disk takes
// one of those as a single piece, and small pages one by one.
const HugePage = 2 << 20

// Buffer returns zeroed whole blocks, enough for n bytes, aligned for direct I/O.
func Buffer(n int) []byte {
	n = RoundUp(n)
	if n < HugePage {
		return aligned(n, Block)
	}
	b := aligned(n, HugePage)
	backWithHugePages(b)
	return b
}

func aligned(n, unit int) []byte {
	b := make([]byte, n+unit)
	skip := int(-uintptr(unsafe.Pointer(&b[0])) % uintptr(unit))
	return b[skip : skip+n : skip+n]
}

// Pad extends b, the start of a [Buffer], with zeros to the end of its block.
func Pad(b []byte) []byte {
	padded := b[:RoundUp(len(b))]
	clear(padded[len(b):])
	return padded
}

// ReadFile returns the contents of a file, in buf if that [Buffer] has room.
func ReadFile(fs FS, name string, buf []byte) ([]byte, error) {
	f, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	if int64(cap(buf)) < size {
		buf = Buffer(int(size))
	}
	n, err := f.ReadAt(buf[:RoundUp(size)], 0)
	if err != nil && err != io.EOF {
		return nil, err
	}
	return buf[:n], nil
}
