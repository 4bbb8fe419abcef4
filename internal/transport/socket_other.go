//go:build !linux

package transport

import "golang.org/x/sys/unix"

func writePair(fd uintptr, a, b []byte) (int, error) { return unix.Writev(int(fd), [][]byte{a, b}) }

func read(fd uintptr, b []byte) (int, error) { return unix.Read(int(fd), b) }
