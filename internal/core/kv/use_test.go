package kv

import (
	"testing"
	"unsafe"
)

func TestTheOutcomesOfAQuietGroupCountWithTheirBuckets(t *testing.T) {
	d := newDriver(Heap)
	const writes = 100
	for range writes {
		d.begin(Stamp{Time: d.Time() + 1<<dateShift})
		d.do(set(seat(0), nil, 0))
	}
	if least := writes * int64(rowSize+unsafe.Sizeof(bucket{})+unsafe.Sizeof(run{})); d.Use().Kept < least {
		t.Errorf("%d bytes are counted, of at least %d", d.Use().Kept, least)
	}
}
