//go:build !linux

package reactor

func newSource(int) source { return newRuntimeSource() }
