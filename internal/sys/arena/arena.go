// Package arena supplies state machines with memory from outside the Go heap.
//
// There the collector neither scans it nor doubles it, and it can lie in huge
// pages. Those matter to failover: Linux frees a killed process's memory before
// it closes its sockets, so the time that takes is time in which no peer knows.
package arena

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	regionSize = 32 << 20
	hugePage   = 2 << 20
	smallStart = 2 * hugePage
	cacheLine  = 64

	// pagesAhead is how many huge pages are faulted in before they are needed. With fewer regions, it is one for each.
	pagesAhead = 4

	// Smaller blocks come from the Go heap. Only nearly empty structures ask
	// for them, and they would splinter the regions.
	minBlock = 2 << 10
)

// Memory is a kv.Memory that is safe for concurrent use. A process needs one.
// The zero value is ready, and maps nothing until it is needed.
//
// A block takes the first gap that fits in the oldest region that has one. That
// packs blocks together, and lets the newest regions drain when use falls.
//
//  1. At most one region is empty.
//  2. Regions ask for huge pages, except for smallStart bytes of the first: a process
//     that holds little pays only for the small pages that it touches.
type Memory struct {
	mu        sync.Mutex
	byAge     []*region
	byAddress []*region
	inUse     atomic.Int64
}

// New returns an empty Memory.
func New() *Memory { return new(Memory) }

// Alloc returns n zero bytes. Like make, it panics if the system has none.
func (m *Memory) Alloc(n int) []byte {
	m.inUse.Add(int64(n))
	if n < minBlock {
		return make([]byte, n)
	}
	block, dirty := m.take(roundUp(n, cacheLine))
	clear(block[:dirty])
	return block[:n:n]
}

func (m *Memory) take(size int) (block []byte, dirty int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := 0; ; i++ {
		if i == len(m.byAge) {
			m.addRegion(max(regionSize, roundUp(size, hugePage)))
		}
		block, dirty = m.byAge[i].take(size)
		if block == nil {
			continue
		}
		if dirty < size {
			m.faultAhead(i)
		}
		return block, dirty
	}
}

func (m *Memory) addRegion(size int) {
	small := 0
	if len(m.byAge) == 0 {
		small = smallStart
	}
	r := newRegion(size, small)
	i, _ := m.search(address(r.data))
	m.byAge, m.byAddress = append(m.byAge, r), slices.Insert(m.byAddress, i, r)
}

// faultAhead has the pages faulted in that follow the used part of region i, even if they lie in the next region.
// The first write to a huge page can take many milliseconds, and all groups grow their outcome tables at one moment.
func (m *Memory) faultAhead(i int) {
	r := m.byAge[i]
	if r.touched <= r.small {
		return
	}
	end := roundUp(r.touched, hugePage) + min(len(m.byAge), pagesAhead)*hugePage
	populateSoon(r.prepare(end))
	if end <= len(r.data) {
		return
	}
	if i+1 == len(m.byAge) && !slices.ContainsFunc(m.byAge, (*region).empty) {
		m.addRegion(regionSize)
	}
	if i+1 < len(m.byAge) {
		populateSoon(m.byAge[i+1].prepare(end - len(r.data)))
	}
}

func populateSoon(pages []byte) {
	if len(pages) > 0 {
		go populate(pages)
	}
}

// Free takes back a block, exactly as Alloc returned it.
func (m *Memory) Free(block []byte) {
	m.inUse.Add(-int64(len(block)))
	if len(block) < minBlock {
		return
	}
	if surplus := m.give(address(block), roundUp(len(block), cacheLine)); surplus != nil {
		surplus.unmap()
	}
}

// give returns a region that is no longer wanted, or nil.
func (m *Memory) give(at uintptr, size int) (surplus *region) {
	m.mu.Lock()
	defer m.mu.Unlock()
	i, exact := m.search(at)
	if !exact {
		i--
	}
	r := m.byAddress[i]
	r.give(int(at-address(r.data)), size)
	if !r.empty() {
		return nil
	}
	for _, surplus := range m.byAge[slices.IndexFunc(m.byAge, (*region).empty)+1:] {
		if surplus.empty() {
			is := func(r *region) bool { return r == surplus }
			m.byAge, m.byAddress = slices.DeleteFunc(m.byAge, is), slices.DeleteFunc(m.byAddress, is)
			return surplus
		}
	}
	return nil
}

func (m *Memory) search(at uintptr) (int, bool) {
	return slices.BinarySearchFunc(m.byAddress, at, func(r *region, at uintptr) int { return cmp.Compare(address(r.data), at) })
}

// InUse returns the bytes of the blocks that are in use.
func (m *Memory) InUse() int64 { return m.inUse.Load() }

// Footprint returns how many bytes of its regions m has ever handed out, and
// so about how many are resident.
func (m *Memory) Footprint() (bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, r := range m.byAge {
		bytes += int64(r.touched)
	}
	return bytes
}

func address(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) }

func roundUp(n, unit int) int { return (n + unit - 1) / unit * unit }
