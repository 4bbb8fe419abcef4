package syncmark

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/tallyhoe/verdict/internal/sys/uptime"
)

// This file finds a mark's file: PLACE/verdict-UID/HASH, named for the path of its data folder.
// The file begins with that path, so that any node can remove the marks of folders that are gone.

// DefaultPlace is in memory on Linux, also in a container.
const DefaultPlace = "/dev/shm"

const pathSize = 4096

// A markFile is what follows the path.
type markFile struct{ *os.File }

func (f markFile) WriteAt(b []byte, at int64) (int, error) { return f.File.WriteAt(b, pathSize+at) }
func (f markFile) Truncate(size int64) error               { return f.File.Truncate(pathSize + size) }

// Path returns the file in place for the mark of the data folder, whose path must be absolute.
func Path(place, folder string) string {
	return filepath.Join(userFolder(place), fmt.Sprintf("%016x", xxh3.HashString(folder)))
}

func userFolder(place string) string {
	return filepath.Join(place, fmt.Sprint("verdict-", os.Geteuid()))
}

// Booted returns [Machine.Booted] as it is now.
func Booted() int64 { return time.Now().UnixMilli() - uptime.Millis() }

// Open locks and loads the mark of the data folder, and makes an empty one if there is none.
func Open(place, folder string) (*Mark, Machine, error) {
	folder, err := filepath.Abs(folder)
	if err != nil {
		return nil, Machine{}, err
	}
	boot, path := uptime.Boot(), Path(place, folder)
	if boot == 0 {
		return nil, Machine{}, errors.New("this system does not name its boots")
	}
	if err := makePrivate(filepath.Dir(path)); err != nil {
		return nil, Machine{}, err
	}
	file, err := openLocked(path, os.O_CREATE)
	if err != nil {
		return nil, Machine{}, err
	}
	var stat unix.Stat_t
	_, writeErr := file.WriteAt(append([]byte(folder), 0), 0)
	data, readErr := io.ReadAll(file)
	if err := errors.Join(writeErr, readErr, unix.Fstat(int(file.Fd()), &stat)); err != nil {
		file.Close()
		return nil, Machine{}, err
	}
	go sweep(filepath.Dir(path)) // another folder may be on a disk that has stalled
	return Load(markFile{file}, data[min(pathSize, len(data)):]), Machine{boot ^ stat.Ino, Booted()}, nil
}

// makePrivate makes dir, and fails unless it is in memory and only this user can write to it.
func makePrivate(dir string) error {
	if err := checkInMemory(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	var stat unix.Stat_t
	if err := unix.Lstat(dir, &stat); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if stat.Mode&unix.S_IFMT != unix.S_IFDIR || int(stat.Uid) != os.Geteuid() || stat.Mode&0o022 != 0 {
		return fmt.Errorf("%s must be a folder that only this user can write to", dir)
	}
	return nil
}

func openLocked(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("another process holds %s: %w", path, err)
	}
	return file, nil
}

// sweep removes the marks in dir whose folders are gone. Errors leave a mark for the next start.
func sweep(dir string) {
	removeMarks(dir, func(data []byte) bool {
		folder, _, named := bytes.Cut(data, []byte{0})
		_, err := os.Lstat(string(folder))
		return named && errors.Is(err, fs.ErrNotExist)
	})
}

// Revoke is for a start that ends a chain. If its folder is a copy, the original's mark in place is now out of date.
func Revoke(place string, chain uint64) {
	origin := binary.LittleEndian.AppendUint64(nil, chain)
	removeMarks(userFolder(place), func(data []byte) bool { return bytes.HasPrefix(data[min(pathSize, len(data)):], origin) })
}

// removeMarks removes the marks in dir that no process holds, if their contents are obsolete.
func removeMarks(dir string, obsolete func(data []byte) bool) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		data, _ := os.ReadFile(path)
		if !obsolete(data) {
			continue
		}
		if file, err := openLocked(path, 0); err == nil {
			os.Remove(path)
			file.Close()
		}
	}
}
