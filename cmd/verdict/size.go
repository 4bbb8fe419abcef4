package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/tallyhoe/verdict/internal/server"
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
	if n == 0 && strings.ContainsAny(text, "123456789") { // which would mean no limit
		return errors.New("that is less than a byte; give a unit, as in 0.5GiB")
	}
	*b = byteSize(n)
	return nil
}

// A memoryLimit is a byteSize that may also be none, for which 0 is another word.
type memoryLimit int64

func (m *memoryLimit) Type() string   { return "size" }
func (m *memoryLimit) String() string { return new(byteSize(max(*m, 0))).String() }

func (m *memoryLimit) Set(text string) error {
	var size byteSize
	if !strings.EqualFold(text, "none") {
		if err := size.Set(text); err != nil {
			return fmt.Errorf("%w, or none", err)
		}
	}
	*m = memoryLimit(cmp.Or(size, server.NoMemoryLimit))
	return nil
}
