package store

import (
	"path/filepath"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// A folder is the data folder's files, with none of the state of a [Store].
type folder struct {
	fs  vfs.FS // keeps to the data folder and the log's folder of the start, whatever is mounted later
	dir string
}

func (f *folder) snapshotDir() string { return filepath.Join(f.dir, "snapshots") }

func (f *folder) logDir() string { return filepath.Join(f.dir, "log") }

func (f *folder) addEmptyFile(dir, name string) error {
	if err := f.createEmpty(filepath.Join(dir, name)); err != nil {
		return err
	}
	return f.fs.SyncDir(dir)
}

// createEmpty makes a file that is durable once its folder is synced.
func (f *folder) createEmpty(path string) error {
	file, err := f.fs.Create(path)
	if err != nil {
		return err
	}
	return file.Close()
}

func (f *folder) replace(path string, data []byte) error {
	if err := f.swapIn(path, data); err != nil {
		return err
	}
	return f.fs.SyncDir(filepath.Dir(path))
}

// swapIn syncs a new file, and gives it the name path, which is not yet durable.
func (f *folder) swapIn(path string, data []byte) error {
	fs := f.fs
	file, err := fs.Create(path + draftSuffix)
	if err != nil {
		return err
	}
	defer file.Close()
	buf := vfs.Buffer(len(data))
	copy(buf, data)
	if _, err := file.WriteAt(buf, 0); err != nil {
		return err
	}
	if err := finish(file, int64(len(data))); err != nil {
		return err
	}
	return fs.Rename(path+draftSuffix, path)
}
