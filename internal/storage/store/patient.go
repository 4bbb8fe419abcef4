package store

import "github.com/tallyhoe/verdict/internal/storage/vfs"

// This file has the steps that cannot be given up when the disk is full, and so wait for room.

// whenRoom repeats a step for as long as it finds no room, if the store may wait.
func (s *Store) whenRoom(step func() error) error {
	err := step()
	for vfs.NoRoom(err) && s.awaitRoom(err) {
		if err = step(); err == nil {
			s.noRoom.Store(nil)
			s.notify()
		}
	}
	return err
}

// patiently returns a function that creates a file, each of whose steps goes through repeat.
func (s *Store) patiently(repeat func(step func() error) error) func(name string) (vfs.File, error) {
	return func(name string) (vfs.File, error) {
		f := patientFile{repeat: repeat}
		err := repeat(func() (err error) {
			f.File, err = s.fs.Create(name)
			return err
		})
		return f, err
	}
}

type patientFile struct {
	vfs.File
	repeat func(step func() error) error
}

func (f patientFile) Allocate(size int64) error {
	return f.repeat(func() error { return f.File.Allocate(size) })
}

func (f patientFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.repeat(func() error {
		n, err = f.File.WriteAt(p, offset)
		return err
	})
	return n, err
}

// withoutReserve is [vfs.WithoutReserve] for a file that may be patient.
func withoutReserve(file vfs.File) vfs.File {
	if f, ok := file.(patientFile); ok {
		return patientFile{vfs.WithoutReserve(f.File), f.repeat}
	}
	return vfs.WithoutReserve(file)
}
