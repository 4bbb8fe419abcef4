//go:build !linux

package local

import "errors"

var errNeedsLinux = errors.New("only Linux can hold nodes to some cores")

// Confine needs Linux.
func (c *Cluster) Confine(int) error { return errNeedsLinux }

// SetAsideCores needs Linux.
func SetAsideCores(int) ([]int, error) { return nil, errNeedsLinux }

// HoldToCores needs Linux.
func HoldToCores(int, ...int) error { return errNeedsLinux }

func coarsenTimers() {}
