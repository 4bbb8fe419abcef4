//go:build !linux

package syncmark

import "errors"

func checkInMemory(string) error { return errors.ErrUnsupported }
