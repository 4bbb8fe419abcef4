//go:build !amd64 && !arm64

package prefetch

import "unsafe"

func own(unsafe.Pointer, uintptr)   {}
func share(unsafe.Pointer, uintptr) {}
