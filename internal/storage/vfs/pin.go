package vfs

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Pin returns a file system in which dir stays the folder that it is now, until release is
// closed. A volume that is mounted over it meanwhile is not touched. Only an [OS] has mounts.
func Pin(fs FS, dir string) (_ FS, release io.Closer, err error) {
	o, ok := fs.(OS)
	if !ok {
		return fs, io.NopCloser(nil), nil
	}
	if o.pinned, err = o.openFile(filepath.Clean(dir), os.O_RDONLY); err != nil {
		return nil, nil, err
	}
	return o, o.pinned, nil
}

// inPinned returns name relative to the pinned folder, if it is that folder or one of its files.
func (o OS) inPinned(name string) (relative string, ok bool) {
	if o.pinned == nil {
		return "", false
	} else if filepath.Clean(name) == o.pinned.Name() {
		return ".", true
	}
	return filepath.Base(name), filepath.Dir(name) == o.pinned.Name()
}

// atPinned makes a system call with the pinned folder's descriptor.
func (o OS) atPinned(op, name string, call func(dir int) error) error {
	raw, err := o.pinned.SyscallConn()
	if err != nil {
		return err
	}
	failure := error(unix.EINTR)
	for err == nil && errors.Is(failure, unix.EINTR) {
		err = raw.Control(func(dir uintptr) { failure = call(int(dir)) })
	}
	if err == nil && failure != nil {
		err = &os.PathError{Op: op, Path: name, Err: failure}
	}
	return err
}

func (o OS) openOnce(name string, flags int) (f *os.File, err error) {
	relative, ok := o.inPinned(name)
	if !ok {
		return os.OpenFile(name, flags, 0o600)
	}
	err = o.atPinned("open", name, func(dir int) error {
		fd, err := unix.Openat(dir, relative, flags|unix.O_CLOEXEC, 0o600)
		if err == nil {
			f = os.NewFile(uintptr(fd), name)
		}
		return err
	})
	return f, err
}

func (o OS) Rename(from, to string) error {
	oldName, fromPinned := o.inPinned(from)
	newName, toPinned := o.inPinned(to)
	if !fromPinned || !toPinned {
		return os.Rename(from, to)
	}
	return o.atPinned("rename", from, func(dir int) error { return unix.Renameat(dir, oldName, dir, newName) })
}

func (o OS) Remove(name string) error {
	relative, ok := o.inPinned(name)
	if !ok {
		return os.Remove(name)
	}
	return o.atPinned("remove", name, func(dir int) error { return unix.Unlinkat(dir, relative, 0) })
}
