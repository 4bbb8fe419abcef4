//go:build amd64 || arm64

package prefetch

//go:noescape
func own(p Hint, size uintptr)

//go:noescape
func share(p Hint, size uintptr)
