package engine

import (
	"iter"
	"unsafe"

	"github.com/tallyhoe/verdict/internal/network/resp"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// strideLength is how many replies are looked at before the first of them is handled.
const strideLength = 16

// callerHead is how much of a caller is fetched: a closure with three variables.
const callerHead = 32

// A frame is a reply or a push, without its head.
type frame struct {
	body resp.Reply
	tag  int64
	push bool
}

// A frameBatch is the next few frames of a connection. Their exchanges, requests and callers have left the
// cache since they were sent. Fetching those for many frames at once takes little longer than for one.
type frameBatch [strideLength]frame

// frames yields first, and the frames that s has buffered after it.
func (s *socket) frames(first resp.Reply, awaited *tagTable) iter.Seq[frame] {
	return func(yield func(frame) bool) {
		var st frameBatch
		for r := first; r != nil; r = s.buffered() {
			for _, f := range st.fill(r, s, awaited) {
				if !yield(f) {
					return
				}
			}
		}
	}
}

// fill returns first, and the frames that s has buffered after it, as far as there is room.
func (st *frameBatch) fill(first resp.Reply, s *socket, awaited *tagTable) []frame {
	frames := st[:0]
	for r := first; r != nil; r = s.buffered() {
		f := frame{push: r.Next().Kind == '>'}
		if !f.push {
			f.tag = r.Next().N
			awaited.expect(f.tag)
		}
		f.body = r
		frames = append(frames, f)
		if len(frames) == strideLength {
			break
		}
	}
	for i := 1; i < len(frames); i++ {
		switch x := awaited.find(frames[i].tag); {
		case x == nil:
		case x.direct != nil:
			prefetch.At(x.direct).Own(unsafe.Offsetof(x.direct.id))
			x.shortcut.Own(unsafe.Sizeof(shortcut{}))
			x.caller.Share(callerHead)
		case x.request != 0:
			x.request.Own(unsafe.Sizeof(Request{}))
			x.caller.Share(callerHead)
		}
	}
	return frames
}
