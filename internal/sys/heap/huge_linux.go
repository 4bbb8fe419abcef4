package heap

import (
	"bytes"
	"reflect"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20

	// hugeAtOnce is how many huge pages are made in one pass. Whoever touches one while it is copied waits for that.
	hugeAtOnce = 64
)

// hugePages moves the full parts of the heap to huge pages. Thousands of connections or calls lie on more small
// pages than a processor keeps addresses for, and in a virtual machine each look-up costs several cache misses.
//
// Only a range that is nearly all in memory is moved, and the kernel gets no lasting advice. So the process
// grows by a seventh of its heap at most, and what the runtime gives back stays given back.
type hugePages struct {
	tried map[uintptr]bool // since they were last found not to be full
}

// extend makes one pass. It does nothing before Linux 6.1.
func (h *hugePages) extend() {
	if h.tried == nil {
		h.tried = map[uintptr]bool{}
	}
	inHeap := reflect.ValueOf(h.tried).Pointer() &^ (hugePage - 1)
	left := hugeAtOnce
	for at := inHeap; left > 0 && h.visit(at, &left); at += hugePage {
	}
	for at := inHeap - hugePage; left > 0 && h.visit(at, &left); at -= hugePage {
	}
}

// visit reports whether the range at an address is mapped. The runtime keeps its heap together, and apart from other mappings.
func (h *hugePages) visit(at uintptr, left *int) bool {
	var room [hugePage / pageSize]byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugePage, uintptr(unsafe.Pointer(&room)))
	pages := room[:hugePage/unix.Getpagesize()]
	absent := bytes.Count(pages, []byte{0})
	switch {
	case errno != 0:
		return false
	case absent > len(pages)/8:
		delete(h.tried, at)
	case !h.tried[at]:
		h.tried[at] = true
		*left--
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_COLLAPSE) // small pages will do
	}
	return true
}
