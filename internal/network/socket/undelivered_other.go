//go:build !linux && !darwin

package socket

func undelivered(uintptr) int { return 0 }

func unread(uintptr) int { return 0 }
