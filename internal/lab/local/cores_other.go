//go:build !linux

package local

import "errors"

// Confine needs Linux.
func (c *Cluster) Confine(int) error { return errors.New("only Linux can hold nodes to some cores") }

func coarsenTimers() {}
