//go:build unix && !linux

package socket

import "golang.org/x/sys/unix"

func writev(fd uintptr, pieces [][]byte) (int, error) { return unix.Writev(int(fd), pieces) }

func read(fd uintptr, b []byte) (int, error) { return unix.Read(int(fd), b) }
