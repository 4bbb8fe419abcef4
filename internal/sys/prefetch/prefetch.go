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
func Object[T any](p *T) { own(At(p), unsafe.Sizeof(*p)) }

// Shared prefetches *p, to be read. Other processors keep their copies.
func Shared[T any](p *T) { share(At(p), unsafe.Sizeof(*p)) }

// Bytes prefetches b, to be read.
func Bytes(b []byte) { share(At(unsafe.SliceData(b)), uintptr(min(len(b), most))) }

// mostOfAll is about half of a second-level cache.
const mostOfAll = 256 << 10

// All is Bytes for a reader that skips from one length field to the next, which the processor cannot foresee.
func All(b []byte) { share(At(unsafe.SliceData(b)), uintptr(min(len(b), mostOfAll))) }

// Room prefetches the spare capacity of b, to be appended to.
func Room[T any](b []T) {
	if room := b[len(b):cap(b)]; len(room) > 0 {
		own(At(&room[0]), min(uintptr(len(room))*unsafe.Sizeof(room[0]), most))
	}
}

// A Hint is the address of something that will be used later. It does not keep that from being collected.
type Hint uintptr

// At returns a Hint of *p.
func At[T any](p *T) Hint { return Hint(unsafe.Pointer(p)) }

// Behind returns a Hint of what an interface holds, such as a function's captured variables.
func Behind(v any) Hint { return (*[2]Hint)(unsafe.Pointer(&v))[1] }

// Own prefetches size bytes at h, to be changed.
func (h Hint) Own(size uintptr) { own(h, size) }

// Share prefetches size bytes at h, to be read.
func (h Hint) Share(size uintptr) { share(h, size) }
