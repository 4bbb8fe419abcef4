//go:build !linux

package local

import (
	"errors"
	"time"
)

func delaySyncs(func() time.Duration) error { return errors.New("a slow disk needs Linux") }
