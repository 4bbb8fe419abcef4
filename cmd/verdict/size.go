package main

import (
	"errors"
	"math"

	"github.com/dustin/go-humanize"
)

// A byteSize is the value of a flag such as 8GiB or 500MB.
type byteSize int64

func (b *byteSize) Type() string { return "size" }

func (b *byteSize) String() string {
	if *b == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*b))
}

func (b *byteSize) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n > math.MaxInt64 {
		return errors.New("give a size such as 8GiB or 500MB")
	}
	*b = byteSize(n)
	return nil
}
