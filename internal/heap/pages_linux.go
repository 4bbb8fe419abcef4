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
	huge   bool
	mapped uint64 // when advice was last given
}

func (p *pages) adjust(huge bool, mapped uint64) {
	switch {
	case huge && (!p.huge || mapped > p.mapped):
		advise(unix.MADV_HUGEPAGE)
		advise(unix.MADV_COLLAPSE)
	case !huge && p.huge: // or the kernel would fill the holes that the runtime leaves
		advise(unix.MADV_NOHUGEPAGE)
	}
	p.huge, p.mapped = huge, mapped
}

// advise gives advice on all of the heap. It changes no contents, and a kernel
// that refuses it leaves small pages, which will do.
func advise(advice uintptr) {
	for _, m := range heapMappings() {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.start, m.end-m.start, advice)
	}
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
