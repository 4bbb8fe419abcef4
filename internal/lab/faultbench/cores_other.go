//go:build !linux

package faultbench

import "errors"

var errNeedsLinux = errors.New("--node-cores and --cores-each need Linux")

func setAsideCores(int) ([]int, error) { return nil, errNeedsLinux }

func holdToCores(int, ...int) error { return errNeedsLinux }
