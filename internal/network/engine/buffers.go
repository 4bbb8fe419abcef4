package engine

const (
	// keptBody is the largest command buffer that is worth keeping for reuse.
	keptBody = 40 << 10

	// keptBuffers is the most bytes that a group keeps in spare buffers.
	keptBuffers = 1 << 20

	// leastBuffer holds most writes, so that few buffers must grow.
	leastBuffer = 1 << 10
)

// buffers holds a group's spare memory for the copies of borrowed commands. Kept with the
// requests, which are mostly reads, there would be six times as many, and none in the cache.
type buffers struct {
	spare [][]byte
	size  int
}

// keep gives j a copy of its borrowed Body, unless it has finished. Own is the request's buffer, which it gets back at its end.
func (b *buffers) keep(j *Job, own []byte) {
	if !j.Borrowed {
		return
	}
	j.Borrowed = false
	if j.Caller == nil {
		j.Body = own
		return
	}
	j.Body, j.own, j.copied = append(b.take(len(j.Body)), j.Body...), own, true
}

func (b *buffers) take(size int) (buf []byte) {
	if last := len(b.spare) - 1; last >= 0 {
		buf, b.spare[last] = b.spare[last], nil
		b.spare, b.size = b.spare[:last], b.size-cap(buf)
	}
	if cap(buf) < size {
		return make([]byte, 0, max(size+size/8, leastBuffer))
	}
	return buf
}

// release takes back what a job that has finished no longer needs.
func (b *buffers) release(j *Job) {
	if cap(j.Body) > keptBody {
		j.Body = nil
	}
	if !j.copied {
		return
	}
	if j.Body != nil && b.size < keptBuffers {
		b.spare, b.size = append(b.spare, j.Body[:0]), b.size+cap(j.Body)
	}
	j.Body, j.own, j.copied = j.own, nil, false
}
