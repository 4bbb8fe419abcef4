//go:build !linux || !amd64

package fastexit

import "errors"

func startHolder() (int, error) { return 0, errors.ErrUnsupported }
