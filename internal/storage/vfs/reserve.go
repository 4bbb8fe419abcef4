package vfs

import (
	"errors"
	"io/fs"
	"sync"
)

// reserveSlack is given up with each piece of a reserve, for the file system's own records.
const reserveSlack = 16 * Block

// largestAllocation is the most that a reserve gives for bytes that are not needed yet.
const largestAllocation = 1 << 20

// A Reserve is an FS that holds room in a file, which other programs therefore cannot take. A change
// that finds no room gets as much of it as it needs, and is tried once more. A sync never is.
type Reserve struct {
	FS
	name string
	mu   sync.Mutex // held while the file's size changes, and until the room that this frees is used
}

// NewReserve returns fs with the reserve that the named file holds, or none if it is absent.
func NewReserve(fs FS, name string) *Reserve { return &Reserve{FS: fs, name: name} }

// Held returns the bytes in the reserve.
func (r *Reserve) Held() int64 {
	info, _ := r.FS.Stat(r.name)
	return info.Size
}

// Fill brings the reserve up to size bytes.
func (r *Reserve) Fill(size int64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	file, err := r.FS.Open(r.name)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = r.FS.Create(r.name)
	}
	if err != nil {
		return err
	}
	return errors.Join(file.Allocate(size), file.Close())
}

// try makes a change that takes up to n bytes, and that may be repeated.
func (r *Reserve) try(n int64, change func() error) error {
	err := change()
	if !NoRoom(err) {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.release(n) {
		return err
	}
	return change()
}

func (r *Reserve) release(n int64) (ok bool) {
	file, err := r.FS.Open(r.name)
	if err != nil {
		return false
	}
	defer file.Close()
	held, err := file.Size()
	return err == nil && held >= max(n, 1) && file.Truncate(max(held-n-reserveSlack, 0)) == nil
}

func (r *Reserve) Rename(from, to string) error {
	return r.try(0, func() error { return r.FS.Rename(from, to) })
}

func (r *Reserve) Create(name string) (file File, err error) {
	err = r.try(0, func() error {
		file, err = r.FS.Create(name)
		return err
	})
	return r.wrap(file, err)
}

func (r *Reserve) Open(name string) (File, error) { return r.wrap(r.FS.Open(name)) }

func (r *Reserve) wrap(file File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return reserveFile{file, r}, nil
}

// WithoutReserve returns file so that its changes get no room from a [Reserve].
func WithoutReserve(file File) File {
	if f, ok := file.(reserveFile); ok {
		return f.File
	}
	return file
}

type reserveFile struct {
	File
	reserve *Reserve
}

func (f reserveFile) WriteAt(p []byte, off int64) (n int, err error) {
	err = f.reserve.try(int64(len(p)), func() error {
		n, err = f.File.WriteAt(p, off)
		return err
	})
	return n, err
}

func (f reserveFile) Allocate(size int64) error {
	old, err := f.Size()
	if err != nil {
		return err
	}
	if size-old > largestAllocation {
		return f.File.Allocate(size)
	}
	return f.reserve.try(max(size-old, 0), func() error { return f.File.Allocate(size) })
}
