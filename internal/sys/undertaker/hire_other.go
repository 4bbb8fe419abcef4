//go:build !linux || !amd64

package undertaker

import "errors"

func hire() (int, error) { return 0, errors.ErrUnsupported }
