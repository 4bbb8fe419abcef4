package transport

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/socket"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

// queueLimit is how many bytes may wait on each lane before frames are dropped.
var queueLimit = [Calls]int{Control: 4 << 20, Data: 64 << 20, Bulk: 32 << 20}

// QueueLimit returns how many bytes may wait on a lane before frames are dropped.
func QueueLimit(lane Lane) int { return queueLimit[lane] }

const (
	// A queue is written in steps of this size, so that its backlog can be seen to fall.
	writeStep = 256 << 10

	// So few bytes in a socket are no backlog. They may only wait for a delayed acknowledgement.
	leastBacklog = 64 << 10
)

// keptBuffer is the largest queue whose memory is used again.
const keptBuffer = 2 << 20

// A link is the sending end of a lane. A frame normally goes to the socket on
// the sender's own goroutine; a task takes what does not fit, and all with TLS.
//
// Invariants:
//  1. If out is nil, queue holds whole frames, and is empty unless dialling.
//  2. Otherwise queue continues out's stream, and is empty unless out.flushing.
type link struct {
	t    *Transport
	to   cluster.NodeID
	addr string
	lane Lane
	path *path

	trouble *trouble

	// silence counts the ticks, from one, since the first frame that no beat
	// has followed. Ticks, unlike the clock, stand still while this node is paused.
	silence   atomic.Int32
	tripTicks atomic.Int32 // see setTrip
	excused   atomic.Int32 // the ticks that silence leaves out; see excuseTick
	idle      atomic.Int32 // the ticks since the last frame or beat

	mu           sync.Mutex
	out          *outbound
	queue, spare []byte
	taken        uint64             // bytes of all the frames that were not dropped at once
	lost         uint64             // taken, when the link last gave up what it held
	delivered    int64              // of taken, as of the last excuseTick
	header       [headerSize]byte   // here so that it is not allocated for each frame
	stopDialling context.CancelFunc // nil unless dialling
	dialling     context.Context    // that stopDialling ends
	holding      bool               // see dialNow
	held         []byte             // whole frames, for the next connection
	retryAfter   time.Duration      // the last wait after a failed dial
	timedDial    time.Time          // when the dial began that gave tripTicks
	closed       bool
}

type outbound struct {
	*conn
	flusher      *reactor.Task // runs flush once each time that flushing is set
	flushing     bool
	unwritten    atomic.Int64 // bytes that flush has taken from the queue, and has yet to write
	last         []byte       // what ends the stream, once the link has released it
	sent, resent uint32       // TCP's counts of segments, when they were last read
}

func (l *link) toNeighbour() bool { return slices.Contains(*l.t.neighbours.Load(), l.to) }

// newSegments returns how far TCP's counts have risen since the last call.
func (l *link) newSegments() (sent, resent int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	out := l.out
	if out == nil {
		return 0, 0
	}
	wasSent, wasResent := out.sent, out.resent
	out.sent, out.resent = out.tcp.Segments()
	if out.sent == 0 { // it has just been closed
		return 0, 0
	}
	return int(out.sent - wasSent), int(out.resent - wasResent)
}

func (l *link) send(parts [][]byte) {
	h := header(parts...)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.idle.Store(0)
	if l.stalled() {
		l.hold(h, parts)
		return
	}
	l.held = nil // they must not follow a later frame
	if l.closed || len(l.queue) >= queueLimit[l.lane] {
		return
	}
	l.silence.CompareAndSwap(0, 1)
	l.header = h
	pieces := append(append(make([][]byte, 0, 16), l.header[:]), parts...)
	l.taken += uint64(sizeOf(pieces))
	sent := 0
	if l.out != nil && !l.out.preamble.TLS && !l.out.flushing && !l.out.tcp.small() {
		sent = l.out.tcp.Offer(pieces...)
		if sent == sizeOf(pieces) {
			return
		}
	}
	for _, piece := range pieces {
		skip := min(sent, len(piece))
		l.queue, sent = append(l.queue, piece[skip:]...), sent-skip
	}
	if l.out == nil {
		l.startDialling()
	} else {
		l.startFlushing()
	}
}

// stalled reports whether the peer has stopped reading a connection that is still
// open. Further frames would only be stale work for it when it wakes.
func (l *link) stalled() bool { return l.out != nil && l.silent() }

func (l *link) startFlushing() {
	if out := l.out; !out.flushing && len(l.queue) > 0 {
		out.flushing = true
		l.t.wg.Add(1)
		out.flusher.Wake()
	}
}

func (l *link) flush(out *outbound) {
	defer l.t.wg.Done()
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.out == out && len(l.queue) > 0 {
		batch := l.queue
		l.queue, l.spare = l.spare, nil
		out.unwritten.Store(int64(len(batch)))
		l.mu.Unlock()
		err := out.writeInSteps(batch)
		l.mu.Lock()
		if err != nil {
			l.drop(out)
		} else if cap(batch) <= keptBuffer {
			l.spare = batch[:0]
		}
	}
	out.flushing = false
	l.sayGoodbye(out)
}

func (out *outbound) writeInSteps(batch []byte) error {
	for step := range slices.Chunk(batch, writeStep) {
		if err := socket.Write(out.Conn, step); err != nil {
			return err
		}
		out.unwritten.Add(-int64(len(step)))
	}
	return nil
}

// backlog is [Transport.Backlog].
func (l *link) backlog() (taken uint64, waiting int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	waiting = l.waiting()
	if waiting < leastBacklog || l.stalled() {
		waiting = 0
	}
	return l.taken, waiting
}

// faults is [Transport.Faults].
func (l *link) faults() (lost uint64, silent time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stalled() {
		silent = (silenceLimit - 1) * tick
	}
	return l.lost, silent
}

// undelivered is [Transport.Undelivered].
func (l *link) undelivered() (taken uint64, waiting int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.taken - l.lost, l.waiting()
}

func (l *link) waiting() int {
	if l.out == nil {
		return len(l.queue)
	}
	return len(l.queue) + int(l.out.unwritten.Load()) + l.out.tcp.Undelivered()
}

// giveUp forgets the connection, and all that has yet to arrive.
func (l *link) giveUp() { l.out, l.queue, l.lost = nil, nil, l.taken }

// listen takes out's beats, and notices its end.
func (l *link) listen(out *outbound) {
	defer context.AfterFunc(l.t.ctx, func() { out.Close() })()
	beats := make([]byte, 64)
	for {
		if _, err := out.Read(beats); err != nil {
			break
		}
		wasSilent := l.silent()
		l.silence.Store(0)
		l.excused.Store(0)
		l.idle.Store(0)
		if wasSilent && l.lane == Control {
			l.t.peerIsBack(l.to)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.drop(out)
}

func (l *link) drop(out *outbound) {
	out.Close()
	l.t.outbound.Delete(out)
	if l.out == out {
		l.giveUp()
	}
}

func (l *link) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	if l.out != nil {
		l.drop(l.out)
	}
	if l.stopDialling != nil {
		l.stopDialling()
	}
}
