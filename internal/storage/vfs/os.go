package vfs

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// OS is the operating system's file system.
//
// While the process or the machine has no file to spare, it waits. That says nothing of the
// disk and leaves no write in doubt, so the disk counts as stalled meanwhile, and not as failed.
type OS struct {
	Logger *slog.Logger // is told of such waits; may be nil

	pinned *pin // see [Pin]
}

// fileWait is how often a lack of files is looked at again.
const fileWait = 10 * time.Millisecond

func (o OS) openFile(name string, flags int) (*os.File, error) {
	for told := false; ; time.Sleep(fileWait) {
		f, err := o.openOnce(name, flags)
		if !errors.Is(err, unix.EMFILE) && !errors.Is(err, unix.ENFILE) {
			return f, err
		}
		if !told && o.Logger != nil {
			o.Logger.Warn("the disk waits until a file can be opened; if this lasts or returns, raise ulimit -n", "err", err)
			told = true
		}
	}
}

func (o OS) MkdirAll(dir string) error {
	dir = filepath.Clean(dir)
	parent := filepath.Dir(dir)
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) || parent == dir {
		return err
	}
	if err := o.MkdirAll(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return o.SyncDir(parent)
}

func (o OS) Lock(name string) (io.Closer, error) {
	f, err := o.openFile(name, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		f.Close()
		if err == unix.EWOULDBLOCK {
			err = ErrLocked
		}
		return nil, &os.PathError{Op: "lock", Path: name, Err: err}
	}
	return f, nil
}

func (o OS) Create(name string) (File, error) { return o.open(name, os.O_CREATE|os.O_TRUNC) }
func (o OS) Open(name string) (File, error)   { return o.open(name, 0) }

func (o OS) List(dir string) ([]string, error) {
	f, err := o.openFile(dir, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	names, err := f.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

func (o OS) SyncDir(dir string) error {
	f, err := o.openFile(dir, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}

func (o OS) Free(dir string) (int64, error) {
	var st unix.Statfs_t
	if p, relative := o.pinned.find(dir); relative == "." {
		if err := p.at("statfs", dir, func(folder int) error { return unix.Fstatfs(folder, &st) }); err != nil {
			return 0, err
		}
	} else if err := unix.Statfs(dir, &st); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: dir, Err: err}
	}
	return int64(st.Bavail) * int64(st.Bsize), nil
}

func (o OS) Stat(name string) (Info, error) {
	var st unix.Stat_t
	if p, relative := o.pinned.find(name); p != nil {
		if err := p.at("stat", name, func(folder int) error { return unix.Fstatat(folder, relative, &st, 0) }); err != nil {
			return Info{}, err
		}
	} else if err := unix.Stat(name, &st); err != nil {
		return Info{}, &os.PathError{Op: "stat", Path: name, Err: err}
	}
	return Info{Size: st.Size, Volume: uint64(st.Dev)}, nil
}

type osFile struct{ *os.File }

func (o OS) open(name string, flags int) (File, error) {
	f, err := o.openFile(name, os.O_RDWR|flags)
	if err != nil {
		return nil, err
	}
	bypassCache(f)
	return osFile{f}, nil
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// ReadAt stops at the end of the file. Package os would read on from there, at
// an offset that direct I/O may refuse.
func (f osFile) ReadAt(p []byte, off int64) (n int, err error) {
	for n < len(p) {
		got, err := unix.Pread(int(f.Fd()), p[n:], off+int64(n))
		if err == unix.EINTR {
			continue
		} else if err != nil {
			return n, &os.PathError{Op: "read", Path: f.Name(), Err: err}
		}
		n += got
		if got == 0 || got%Block != 0 {
			return n, io.EOF
		}
	}
	return n, nil
}
