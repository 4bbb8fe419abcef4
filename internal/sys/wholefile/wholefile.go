// Package wholefile writes the tools' files so that they stay whole
// through a second run beside the first, a kill and a full disk.
package wholefile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"syscall"
	"time"
)

// Create makes a file that appears with all of its content or not at all. It fails with [fs.ErrExist] if the name is taken.
func Create(path string, mode fs.FileMode, content []byte) error {
	return Write(path, func(file *os.File) error {
		_, err := file.Write(content)
		return errors.Join(err, file.Chmod(mode))
	})
}

const partial = ".partial-verdict-"

// Write is [Create] for content that fill writes. If the process is killed, it leaves a file for [Sweep].
func Write(path string, fill func(*os.File) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+partial)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := TryLock(file); err != nil {
		return err
	}
	if err := fill(file); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return Publish(file.Name(), path)
}

// Sweep removes the unfinished files of killed processes from dir. A running [Write] has locked its own.
func Sweep(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if !e.Type().IsRegular() || !partialName.MatchString(e.Name()) {
			continue
		}
		if file, err := os.Open(filepath.Join(dir, e.Name())); err == nil {
			if TryLock(file) == nil {
				os.Remove(file.Name())
			}
			file.Close()
		}
	}
}

var partialName = regexp.MustCompile(regexp.QuoteMeta(partial) + `\d+$`)

// Publish gives a finished file its lasting name, durably. It fails with [fs.ErrExist] if that is taken.
func Publish(finished, path string) error {
	err := os.Link(finished, path) // unlike a rename, it replaces nothing
	if err == nil {
		err = os.Remove(finished)
	} else if _, absent := os.Lstat(path); absent == nil {
		return &fs.PathError{Op: "create", Path: path, Err: syscall.EEXIST}
	} else {
		err = os.Rename(finished, path) // the file system has no links
	}
	if err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// lockHolder keeps goroutines apart, since a record lock belongs to the whole process.
var lockHolder sync.Mutex

// WithLock runs do while no other WithLock does on file, which is a folder or is open for writing.
// If it has waited too long, it fails with [ErrBusy].
func WithLock(file *os.File, do func() error) error {
	const patience = 30 * time.Second
	info, err := file.Stat()
	if err != nil {
		return err
	}
	// On Linux a record lock is independent of flock(1), with which a script may guard the same file.
	set, lock, unlock := recordLock, syscall.F_WRLCK, syscall.F_UNLCK
	if info.IsDir() {
		set, lock, unlock = flock, syscall.LOCK_EX|syscall.LOCK_NB, syscall.LOCK_UN
	}
	lockHolder.Lock()
	defer lockHolder.Unlock()
	for began := time.Now(); ; time.Sleep(2 * time.Millisecond) {
		if err := set(file, lock); err == nil {
			break
		} else if !errors.Is(err, ErrBusy) {
			return err
		} else if time.Since(began) > patience {
			return fmt.Errorf("waited %v for another process: %w", patience, err)
		}
	}
	defer set(file, unlock)
	return do()
}

// ErrBusy says that another process has the lock.
var ErrBusy error = syscall.EWOULDBLOCK

// TryLock locks file until it is closed, or fails with [ErrBusy].
func TryLock(file *os.File) error { return flock(file, syscall.LOCK_EX|syscall.LOCK_NB) }

func flock(file *os.File, how int) error {
	return callLock(file, func() error { return syscall.Flock(int(file.Fd()), how) })
}

func recordLock(file *os.File, how int) error {
	return callLock(file, func() error {
		return syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: int16(how)})
	})
}

func callLock(file *os.File, call func() error) error {
	for {
		switch err := call(); err {
		case nil, syscall.ENOLCK, syscall.ENOTSUP, syscall.ENOSYS, syscall.EBADF: // a file system without locks is no reason to do nothing
			return nil
		case syscall.EINTR:
		default:
			return &fs.PathError{Op: "lock", Path: file.Name(), Err: err}
		}
	}
}

// Append writes data at the end of a regular file, and takes back what it has written if not all fits.
// The caller has the lock.
func Append(file *os.File, data []byte) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if _, err := file.Write(data); err != nil {
		return errors.Join(err, file.Truncate(size))
	}
	return nil
}
