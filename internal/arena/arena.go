// Package arena supplies memory for state machines.
package arena

// Memory is a kv.Memory that is safe for concurrent use. The zero value is ready to use.
type Memory struct{}

// New returns an empty Memory.
func New() *Memory { return new(Memory) }

// Alloc returns n zero bytes.
func (m *Memory) Alloc(n int) []byte { return make([]byte, n) }

// Free takes back a block.
func (m *Memory) Free(block []byte) {}
