//go:build !linux

package faultbench

import "errors"

func setAsideCores(int) (func() error, error) { return nil, errors.New("--node-cores needs Linux") }
