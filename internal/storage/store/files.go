package store

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// ErrDamaged means that a small file is not as it was written.
var ErrDamaged = errors.New("file is damaged")

// checksumLine is the first line of a small file. It is text, so that an
// operator can read the rest.
func checksumLine(data []byte) []byte { return fmt.Appendf(nil, "xxh3 %016x\n", xxh3.Hash(data)) }

// ReadFile returns what [Store.WriteFile] last wrote under name. Its error may
// be fs.ErrNotExist or [ErrDamaged].
func (f *folder) ReadFile(name string) ([]byte, error) {
	path := filepath.Join(f.dir, name)
	all, err := vfs.ReadFile(f.fs, path, nil)
	if err != nil {
		return nil, err
	}
	line, data, _ := bytes.Cut(all, []byte("\n"))
	if string(line)+"\n" != string(checksumLine(data)) {
		return nil, fmt.Errorf("%s: %w", path, ErrDamaged)
	}
	return data, nil
}

// Peek is ReadFile for a folder that need not be open. It changes nothing, and takes no lock.
func Peek(dir, name string) ([]byte, error) { return (&folder{vfs.OS{}, dir}).ReadFile(name) }

// WriteFile replaces a small file, atomically and durably. It waits for the disk.
// If it finds no room, the store has not failed, and a start finds the old file or the new one.
func (s *Store) WriteFile(name string, data []byte) error {
	s.filesMu.Lock()
	defer s.filesMu.Unlock()
	if err := s.log.Err(); err != nil {
		return err
	}
	path := filepath.Join(s.dir, name)
	s.mark.Replacing(name, data)
	err := s.swapIn(path, append(checksumLine(data), data...))
	if err == nil {
		err = s.impatient.SyncDir(s.dir)
	}
	if vfs.NoRoom(err) {
		return err
	} else if err != nil {
		s.log.Fail(err)
		return err
	}
	s.mark.Replaced(name, data)
	return nil
}
