//go:build !linux && !darwin

package socket

func undelivered(uintptr) int { return 0 }
