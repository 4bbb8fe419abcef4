//go:build !linux

package uptime

import "time"

// Boot returns zero, since this system cannot tell.
func Boot() uint64 { return 0 }

func sinceBoot() time.Duration { return 0 }

func rawClock() (_ time.Duration, ok bool) { return 0, false }
