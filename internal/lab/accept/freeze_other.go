//go:build !linux

package accept

func stopThreads(int) {}
