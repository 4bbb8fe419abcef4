package front

import (
	"slices"
	"time"
)

// An Output holds the replies that wait for the writer. It has a buffer only
// while there are any.
type Output struct {
	buf            *[]byte
	large          bool    // it took a core to fill buf, so it does to send it
	sending        *[]byte // the buffer that the writer has taken
	appended, sent int64   // bytes, since the connection began

	// For [Pipeline.RepliesDue]:
	replies           int
	urgent            bool       // it has news, or an answer to a question such as PING or FATE
	packets           packetNews // ended is since the output was taken
	takenAt, gapBegan time.Duration
}

const maxPooledOutput = 4 << 20

// Waiting reports whether there are replies to take.
func (o *Output) Waiting() bool { return o.buf != nil && len(*o.buf) > 0 }

// Unsent includes all of a write that is under way.
func (o *Output) Unsent() int64 { return o.appended - o.sent }

// IsSending reports whether the writer has taken replies, and not yet sent them all.
func (o *Output) IsSending() bool { return o.sending != nil }

// Progress returns how many bytes of replies there have been, and how many of those are sent.
func (o *Output) Progress() (appended, sent int64) { return o.appended, o.sent }

// spare returns the bytes of its buffers that hold no reply.
func (o *Output) spare() int {
	size := 0
	if o.sending != nil {
		size += cap(*o.sending)
	}
	if o.buf != nil {
		size += cap(*o.buf)
	}
	return size - int(o.Unsent())
}

// buffer returns the replies so far, to append to and pass to extend. A buffer from
// the pool is charged at once, or many connections could each take one for the same room.
func (p *Pipeline) buffer() []byte {
	o, a := &p.Out, &p.Account
	if o.buf == nil {
		o.buf = p.env.pools.outputs.get(p.env.Orderly)
		if cap(*o.buf) > smallAnswer && !a.Fits(cap(*o.buf), ForSpeed) {
			*o.buf = nil
		}
		a.spare += int64(cap(*o.buf))
	}
	return *o.buf
}

// extend returns the number of bytes added.
func (o *Output) extend(longer []byte) int {
	n := len(longer) - len(*o.buf)
	*o.buf = longer
	o.appended += int64(n)
	return n
}

// TakeOutput returns the replies that wait, which stay valid until outputSent. large is whether it took a core to encode them.
func (p *Pipeline) TakeOutput() (replies []byte, large bool) {
	p.watchLink()
	p.noteStall()
	o := &p.Out
	o.sending, large = o.buf, o.large
	o.buf, o.large = nil, false
	p.beginGap()
	return *o.sending, large
}

// OutputSent notes that those have been sent, or never will be.
func (p *Pipeline) OutputSent() {
	o, buf := &p.Out, p.Out.sending
	p.Account.add(-len(*buf))
	o.sent, o.sending = o.sent+int64(len(*buf)), nil
	if cap(*buf) <= maxPooledOutput {
		*buf = (*buf)[:0]
		p.env.pools.outputs.put(buf, p.env.Orderly)
	}
}

// CopyStep is the most that is copied at once. Nothing can interrupt a
// copy, so while the collector waits to stop the world, all else waits for it too.
const CopyStep = 256 << 10

// AppendInSteps is append for large sources.
func AppendInSteps(dst, src []byte) []byte {
	for step := range slices.Chunk(src, CopyStep) {
		dst = append(dst, step...)
	}
	return dst
}
