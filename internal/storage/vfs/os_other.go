//go:build !linux

package vfs

import "os"

// bypassCache does nothing: only Linux has the direct I/O that we rely on.
func bypassCache(*os.File) {}

func backWithHugePages([]byte) {}

func (f osFile) Allocate(size int64) error { return f.Truncate(size) }

// InMemory reports whether dir is known to be on a file system that a power cut empties.
func InMemory(string) bool { return false }
