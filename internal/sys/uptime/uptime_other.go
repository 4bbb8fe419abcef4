//go:build !linux

package uptime

// Boot returns zero, since this system cannot tell.
func Boot() uint64 { return 0 }

// Millis returns zero, since this system cannot tell.
func Millis() int64 { return 0 }
