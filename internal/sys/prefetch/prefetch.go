// Package prefetch asks the processor for memory that is about to be used.
//
// A request waits for milliseconds among thousands of others, and passes between
// threads, so at each step of its life it has left the cache. Those misses cost
// more than the work. But requests move in batches, so each loop knows which
// it will come to next.
//
// A prefetch is only a hint. It changes nothing, and any address will do.
package prefetch

import "unsafe"

// most is the most bytes asked for at once. The processor foresees the rest.
const most = 512

// Object prefetches *p, to be changed.
func Object[T any](p *T) { own(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Shared prefetches *p, to be read. Other processors keep their copies.
func Shared[T any](p *T) { share(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Bytes prefetches b, to be read.
func Bytes(b []byte) { share(unsafe.Pointer(unsafe.SliceData(b)), uintptr(min(len(b), most))) }

// Room prefetches the spare capacity of b, to be appended to.
func Room(b []byte) {
	if room := b[len(b):cap(b)]; len(room) > 0 {
		own(unsafe.Pointer(&room[0]), uintptr(min(len(room), most)))
	}
}
