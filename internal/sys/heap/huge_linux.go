package heap

import (
	"bytes"
	"reflect"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// inHeap is any object of the heap. The runtime keeps its heap together, and apart from other mappings.
var inHeap = make(chan struct{})

// fullRanges returns the heap's ranges of a huge page each that are nearly all in memory.
func fullRanges() (full []uintptr) {
	mapped := func(at uintptr) bool {
		var room [hugePage / pageSize]byte
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugePage, uintptr(unsafe.Pointer(&room)))
		pages := room[:hugePage/unix.Getpagesize()]
		if errno == 0 && bytes.Count(pages, []byte{0}) <= len(pages)/8 {
			full = append(full, at)
		}
		return errno == 0
	}
	start := reflect.ValueOf(inHeap).Pointer() &^ (hugePage - 1)
	for at := start; mapped(at); at += hugePage {
	}
	for at := start - hugePage; mapped(at); at -= hugePage {
	}
	return full
}

// collapse copies a range to a huge page, and returns for how long that kept others out of it. It does nothing before Linux 6.1.
func collapse(at uintptr) time.Duration {
	warmHugePage()
	began := time.Now()
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_COLLAPSE) // small pages will do
	return time.Since(began)
}

// warmHugePage uses a huge page and frees it, so that the kernel will probably hand out that one next.
// A virtual machine's host takes 5 to 12 ms to back a page that has long been free, and here nobody waits for that.
func warmHugePage() {
	mapping, err := unix.Mmap(-1, 0, 2*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return
	}
	page := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePage:][:hugePage]
	_ = unix.Madvise(page, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(page, unix.MADV_POPULATE_WRITE)
	_ = unix.Munmap(mapping)
}
