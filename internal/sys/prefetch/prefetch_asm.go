//go:build amd64 || arm64

package prefetch

import "unsafe"

//go:noescape
func own(p unsafe.Pointer, size uintptr)

//go:noescape
func share(p unsafe.Pointer, size uintptr)
