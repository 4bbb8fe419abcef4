//go:build !amd64

package prefetch

import "unsafe"

func own(unsafe.Pointer, uintptr)   {}
func share(unsafe.Pointer, uintptr) {}
