package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/wal"
)

// This file makes it safe to sync a folder again, after a sync that found no room.
//
// A failed sync may drop the changes that it was to store. The kernel still shows them, and the next sync
// succeeds without them. So each name that a failed sync covered is written anew before the next.

// A redoFS is the store's file system.
//
// Invariant: once SyncDir has succeeded, each earlier change to the folder is durable, unless it is of a scratch file.
type redoFS struct {
	vfs.FS
	folders map[string]*folderChanges
}

// folderChanges has the paths in one folder that were made or removed, and are not known to be durable.
type folderChanges struct {
	lock    chan struct{}    // held across a change or a sync
	dropped map[string]error // with the error of the sync that may have dropped it, or nil if none has failed since
}

func newRedoFS(fs vfs.FS, dirs ...string) redoFS {
	r := redoFS{fs, map[string]*folderChanges{}}
	for _, dir := range dirs {
		r.folders[filepath.Clean(dir)] = &folderChanges{make(chan struct{}, 1), map[string]error{}}
	}
	return r
}

// isScratch reports whether a start can do without a file. Those that the store keeps open must not be copied.
func isScratch(path string) bool {
	return filepath.Ext(path) == draftSuffix || filepath.Base(path) == reserveFile || filepath.Base(path) == wal.EndFile
}

func (r redoFS) Create(path string) (file vfs.File, err error) {
	err = r.change(func() error {
		file, err = r.FS.Create(path)
		return err
	}, path, "")
	return file, err
}

func (r redoFS) Rename(from, to string) error {
	return r.change(func() error { return r.FS.Rename(from, to) }, from, to)
}

func (r redoFS) Remove(path string) error {
	return r.change(func() error { return r.FS.Remove(path) }, path, "")
}

// change makes, removes or renames a file. The name that a rename gives is new to the disk, whatever a sync has dropped.
func (r redoFS) change(do func() error, name, renamed string) error {
	f := r.folders[filepath.Dir(name)]
	paths := slices.DeleteFunc([]string{name, cmp.Or(renamed, name)}, isScratch)
	if f == nil || len(paths) == 0 {
		return do()
	}
	f.lock <- struct{}{}
	defer func() { <-f.lock }()
	if err := do(); err != nil {
		return err
	}
	for _, path := range paths {
		if _, listed := f.dropped[path]; !listed || path == renamed {
			f.dropped[path] = nil
		}
	}
	return nil
}

func (r redoFS) SyncDir(dir string) error {
	f := r.folders[filepath.Clean(dir)]
	if f == nil {
		return r.FS.SyncDir(dir)
	}
	f.lock <- struct{}{}
	defer func() { <-f.lock }()
	for _, path := range slices.Sorted(maps.Keys(f.dropped)) {
		if cause := f.dropped[path]; cause != nil {
			if err := r.redo(path, cause); err != nil {
				return err
			}
			f.dropped[path] = nil
		}
	}
	err := r.FS.SyncDir(dir)
	if err == nil {
		clear(f.dropped)
	}
	for path := range f.dropped {
		f.dropped[path] = err
	}
	return err
}

// redo gives path to a new copy of its file or, if it has none, makes it and removes it.
func (r redoFS) redo(path string, cause error) error {
	_, err := r.FS.Stat(path)
	gone := errors.Is(err, fs.ErrNotExist)
	switch {
	case err != nil && !gone:
		return err
	case !vfs.NoRoom(cause): // the disk has failed
		return cause
	case filepath.Ext(path) == ".wal" && gone: // a start ignores a segment that the log has dropped, or has never used
		return nil
	case filepath.Ext(path) == ".wal": // the log has it open, and removes it when its own sync gets this error
		return cause
	case gone:
		file, err := r.FS.Create(path)
		if err != nil {
			return err
		}
		return cmp.Or(file.Close(), r.FS.Remove(path))
	}
	draft := filepath.Join(filepath.Dir(path), "redo"+draftSuffix)
	err = copyFile(r.FS, path, draft)
	if err == nil {
		err = r.FS.Rename(draft, path)
	}
	if err != nil {
		_ = r.FS.Remove(draft) // or else the next try replaces it
		return fmt.Errorf("writing %s again: %w", path, err)
	}
	return nil
}

// copyFile makes a synced copy. It gets no room from the log's reserve, which it might use up and still fail.
func copyFile(fs vfs.FS, from, to string) error {
	source, err := fs.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := fs.Create(to)
	if err != nil {
		return err
	}
	defer target.Close()
	buf := vfs.Buffer(pageSize)
	for size := int64(0); ; {
		n, err := source.ReadAt(buf, size)
		if err != nil && err != io.EOF {
			return err
		}
		if n > 0 {
			if _, err := vfs.WithoutReserve(target).WriteAt(vfs.Pad(buf[:n]), size); err != nil {
				return err
			}
		}
		size += int64(n)
		if n < len(buf) {
			return finish(target, size)
		}
	}
}

// A patientFS waits for room when it syncs a folder.
type patientFS struct {
	redoFS
	repeat func(step func() error) error
}

func (p patientFS) SyncDir(dir string) error {
	return p.repeat(func() error { return p.redoFS.SyncDir(dir) })
}
