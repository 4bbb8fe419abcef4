package heap

import (
	"fmt"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pages keeps a busy heap in huge pages. Thousands of requests in flight are
// spread over more small pages than a processor can translate without walking
// their tables, which a virtual machine must do twice over.
//
// The runtime has no such setting, and each time that it grows the heap it maps
// the new part afresh, without any advice. So the advice is given again.
type pages struct {
	end    uintptr // of what has been advised; zero if the heap is in small pages
	mapped uint64  // at the last adjustment
}

func (p *pages) adjust(huge bool, mapped uint64) {
	switch {
	case huge && (p.end == 0 || mapped > p.mapped):
		p.end = advise(p.end, unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE)
	case !huge && p.end != 0: // or the kernel would fill the holes that the runtime leaves
		advise(0, unix.MADV_NOHUGEPAGE)
		p.end = 0
	}
	p.mapped = mapped
}

// advise gives advice on the heap from an address on, and returns the heap's end.
// It changes no contents, and a kernel that refuses leaves small pages, which will do.
func advise(from uintptr, advice ...uintptr) uintptr {
	for _, m := range heapMappings() {
		for i := 0; i < len(advice) && m.end > from; i++ {
			start := max(m.start, from)
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, m.end-start, advice[i])
		}
		from = max(from, m.end)
	}
	return from
}

type mapping struct{ start, end uintptr }

// heapMappings finds the heap, which the runtime keeps far from all other mappings.
func heapMappings() (found []mapping) {
	const near = 1 << 36
	list, _ := os.ReadFile("/proc/self/maps")
	here := uintptr(unsafe.Pointer(unsafe.SliceData(list))) // which is on the heap
	for line := range strings.Lines(string(list)) {
		var m mapping
		var access string
		_, _ = fmt.Sscanf(line, "%x-%x %s", &m.start, &m.end, &access)
		if access == "rw-p" && uint64(max(m.start, here)-min(m.start, here)) < near {
			found = append(found, m)
		}
	}
	return found
}
