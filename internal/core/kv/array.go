package kv

import "github.com/tallyhoe/verdict/internal/sys/prefetch"

// An array is a sequence of equal-sized elements that grows and shrinks at its
// end, a page at a time.
//
//  1. Element i is in page i/perPage.
//  2. Only a sole page can be short. It doubles as it fills, so that a small
//     array is small, and so push may move elements.
type array struct {
	mem      Memory
	pages    [][]byte
	len      uint32
	size     uint32 // of an element
	perPage  uint32
	pageSize uint32
}

func newArray(mem Memory, size, pageSize uint32) array {
	return array{mem: mem, size: size, perPage: pageSize / size, pageSize: pageSize}
}

func (a *array) at(i uint32) []byte {
	start := i % a.perPage * a.size
	return a.pages[i/a.perPage][start : start+a.size]
}

// from returns the elements from i up to end, or up to the end of i's page.
func (a *array) from(i, end uint32) []byte {
	first := i % a.perPage
	return a.pages[i/a.perPage][first*a.size:][:min(end-i, a.perPage-first)*a.size]
}

func (a *array) pageOf(i uint32) *[]byte { return &a.pages[i/a.perPage] }

// push adds an element of undefined content, and returns its number.
func (a *array) push() uint32 {
	switch used := a.len * a.size; {
	case len(a.pages) == 0:
		a.pages = append(a.pages, a.mem.Alloc(int(a.size)))
	case a.len == uint32(len(a.pages))*a.perPage:
		a.pages = append(a.pages, a.mem.Alloc(int(a.pageSize)))
	case len(a.pages) == 1 && int(used+a.size) > len(a.pages[0]):
		page := a.mem.Alloc(int(min(2*used, a.pageSize)))
		copy(page, a.pages[0])
		a.mem.Free(a.pages[0])
		a.pages[0] = page
	}
	a.len++
	// A store that misses the cache holds up all stores after it.
	last := len(a.pages) - 1
	page, used := a.pages[last], (int(a.len)-last*int(a.perPage))*int(a.size)
	if used >= 0 {
		prefetch.Room(page[:used:min(used+int(a.size)+cacheLine, len(page))])
	}
	return a.len - 1
}

// remove overwrites element i with the last, and shortens the array.
func (a *array) remove(i uint32) {
	a.len--
	if a.perPage == 1 {
		a.pages[i], a.pages[a.len] = a.pages[a.len], a.pages[i]
	} else if i != a.len {
		copy(a.at(i), a.at(a.len))
	}
	// Half a page of slack stops a length that hovers from churning pages.
	if a.len == 0 {
		a.free()
	} else if a.len+a.perPage/2 <= uint32(len(a.pages)-1)*a.perPage {
		a.freePage()
	}
}

// freePage drops the last page, with any elements in it.
func (a *array) freePage() {
	last := len(a.pages) - 1
	a.mem.Free(a.pages[last])
	a.pages[last] = nil
	a.pages = a.pages[:last]
	a.len = min(a.len, uint32(last)*a.perPage)
}

func (a *array) free() {
	for len(a.pages) > 0 {
		a.freePage()
	}
}
