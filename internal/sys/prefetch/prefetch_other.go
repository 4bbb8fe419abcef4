//go:build !amd64 && !arm64

package prefetch

func own(Hint, uintptr)   {}
func share(Hint, uintptr) {}
