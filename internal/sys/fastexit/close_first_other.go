//go:build !linux

package fastexit

import "syscall"

// CloseFirst does nothing, except on Linux.
func CloseFirst(syscall.Conn) (release func()) { return func() {} }
