package kv

// Memory supplies the blocks that hold a State's keys, values and outcomes.
// They contain no pointers, so they need not be on the Go heap.
type Memory interface {
	// Alloc returns n zero bytes. It panics if there are none to be had.
	Alloc(n int) []byte
	// Free takes back a block, exactly as Alloc returned it.
	Free(block []byte)
}

// Heap is the Memory that leaves everything to the Go runtime.
var Heap Memory = heap{}

type heap struct{}

func (heap) Alloc(n int) []byte { return make([]byte, n) }
func (heap) Free([]byte)        {}

// A meter is a Memory that counts the bytes in use.
type meter struct {
	from     Memory
	reserved int64
}

func (m *meter) Alloc(n int) []byte {
	m.reserved += int64(n)
	return m.from.Alloc(n)
}

func (m *meter) Free(block []byte) {
	m.reserved -= int64(len(block))
	m.from.Free(block)
}
