//go:build !unix

package cputime

import "time"

// Used returns zero, since this system cannot tell.
func Used() time.Duration { return 0 }
