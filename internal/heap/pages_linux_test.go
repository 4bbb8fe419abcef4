package heap

import (
	"slices"
	"testing"
	"unsafe"
)

var large []byte

func TestTheHeapIsFoundAndNothingElse(t *testing.T) {
	large = make([]byte, 200<<20)
	found := func(p *byte) bool {
		at := uintptr(unsafe.Pointer(p))
		return slices.ContainsFunc(heapMappings(), func(m mapping) bool { return m.start <= at && at < m.end })
	}
	if !found(&large[0]) || !found(&large[len(large)-1]) {
		t.Error("part of the heap was not found")
	}
	if found((*byte)(unsafe.Pointer(&large))) {
		t.Error("a global variable was taken to be on the heap")
	}
}
