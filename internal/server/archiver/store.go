package archiver

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/tallyhoe/verdict/internal/sys/wholefile"
)

// A Store holds an archive's files. It is used from several goroutines.
type Store interface {
	// Create makes a file that appears whole and durable, or not at all. It fails with [fs.ErrExist] if the name is taken.
	// A size of -1 stands for a long stream, whose name must be one that nobody else would choose.
	Create(ctx context.Context, name string, content io.Reader, size int64) error

	// Open fails with [fs.ErrNotExist] if there is no such file.
	Open(ctx context.Context, name string) (io.ReadCloser, error)

	Has(ctx context.Context, name string) (bool, error)
	List(ctx context.Context) (names []string, err error)
	Remove(ctx context.Context, name string) error
}

// IsArchive reports whether place is a bucket or a folder, and so cannot be a backup's file.
func IsArchive(place string) bool {
	info, err := os.Stat(place)
	return strings.HasPrefix(place, s3Scheme) || err == nil && info.IsDir()
}

// OpenStore returns the store at place, which is s3://BUCKET/PREFIX or a folder.
func OpenStore(place string) (Store, error) {
	if strings.HasPrefix(place, s3Scheme) {
		return openBucket(place, os.Getenv, nil)
	}
	return Folder(place), nil
}

// A Folder is a [Store] in a file system.
type Folder string

// Prepare makes the folder if there is none, and removes what a killed archiver has left unfinished.
func (f Folder) Prepare() error {
	if err := os.Mkdir(string(f), 0o700); err != nil && !os.IsExist(err) {
		return err
	}
	wholefile.Sweep(string(f))
	return nil
}

func (f Folder) path(name string) string { return filepath.Join(string(f), name) }

// Create implements [Store].
func (f Folder) Create(_ context.Context, name string, content io.Reader, _ int64) error {
	err := wholefile.Write(f.path(name), func(file *os.File) error {
		_, err := io.Copy(file, content)
		return err
	})
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return refusal{err}
	}
	return err
}

// Open implements [Store].
func (f Folder) Open(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(f.path(name))
}

// Has implements [Store].
func (f Folder) Has(_ context.Context, name string) (bool, error) {
	_, err := os.Stat(f.path(name))
	return present(err)
}

// present interprets the error of a look at a file.
func present(err error) (bool, error) {
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// List implements [Store].
func (f Folder) List(context.Context) (names []string, err error) {
	entries, err := os.ReadDir(string(f))
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names, err
}

// Remove implements [Store].
func (f Folder) Remove(_ context.Context, name string) error { return os.Remove(f.path(name)) }
