package vfs

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Pin returns a file system in which dir stays the folder that it is now, until release is
// closed. A volume that is mounted over it meanwhile is not touched. One that is mounted over
// a folder within dir is, unless that is pinned afterwards. Only an [OS] has mounts.
func Pin(fs FS, dir string) (_ FS, release io.Closer, err error) {
	o, ok := fs.(OS)
	if !ok {
		return fs, io.NopCloser(nil), nil
	}
	folder, err := o.openFile(filepath.Clean(dir), os.O_RDONLY)
	if err != nil {
		return nil, nil, err
	}
	o.pinned = &pin{folder, o.pinned}
	return o, folder, nil
}

type pin struct {
	folder  *os.File
	earlier *pin
}

// find returns the latest pin whose folder is name or holds it, and name relative to that. It returns nil if there is none.
func (p *pin) find(name string) (_ *pin, relative string) {
	for ; p != nil; p = p.earlier {
		if relative, err := filepath.Rel(p.folder.Name(), name); err == nil && filepath.IsLocal(relative) {
			return p, relative
		}
	}
	return nil, ""
}

// at makes a system call with the folder's descriptor.
func (p *pin) at(op, name string, call func(dir int) error) error {
	raw, err := p.folder.SyscallConn()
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
	p, relative := o.pinned.find(name)
	if p == nil {
		return os.OpenFile(name, flags, 0o600)
	}
	err = p.at("open", name, func(dir int) error {
		fd, err := unix.Openat(dir, relative, flags|unix.O_CLOEXEC, 0o600)
		if err == nil {
			f = os.NewFile(uintptr(fd), name)
		}
		return err
	})
	return f, err
}

func (o OS) Rename(from, to string) error {
	p, oldName := o.pinned.find(from)
	other, newName := o.pinned.find(to)
	if p == nil || p != other {
		return os.Rename(from, to)
	}
	return p.at("rename", from, func(dir int) error { return unix.Renameat(dir, oldName, dir, newName) })
}

func (o OS) Remove(name string) error {
	p, relative := o.pinned.find(name)
	if p == nil {
		return os.Remove(name)
	}
	return p.at("remove", name, func(dir int) error { return unix.Unlinkat(dir, relative, 0) })
}
