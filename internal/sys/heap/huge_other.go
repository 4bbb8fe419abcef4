//go:build !linux

package heap

import "time"

func fullRanges() []uintptr { return nil }

func collapse(uintptr) time.Duration { return 0 }
