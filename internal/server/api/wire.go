package api

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/network/arrival"
	"github.com/tallyhoe/verdict/internal/network/socket"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

const (
	// linger is how long a client has to hang up, once its machine has the last reply.
	linger = 500 * time.Millisecond
	// maxLinger is how long it may take nothing of the last replies that are still on their way.
	maxLinger = 5 * time.Second
)

// maxSend is the most in one write, so that a slow client is seen to make progress.
const maxSend = 64 << 10

// A wire is a connection's socket, and what its reader and its writer wait for. It knows nothing of commands.
type wire struct {
	sock     net.Conn
	rawSock  net.Conn      // without TLS, so that closing it never blocks
	arrivals *arrival.Conn // rawSock, for reading
	traffic  atomic.Int64  // rises whenever the socket gives or takes bytes

	// These belong to the reader.
	lookahead   front.Lookahead
	inputFailed bool          // a read has met the end of the input
	wasReset    bool          // the client has closed, and left replies unread
	sent        time.Duration // the date of the input that is being executed, by the clock of leases
	dated       bool          // that is final

	mu         workMutex
	reading    *reactor.Task // the reader
	writing    *reactor.Task
	gathering  *reactor.Task // wakes the writer at the next intake
	gapEnds    time.Duration // guarded by gappedWriters; zero unless it is among them
	gathers    atomic.Bool   // see [front.Pipeline.GathersReplies]
	polled     *socket.Conn  // rawSock, if the loops watch it. If not, both tasks may block as they like
	wakeReader signal        // while it waits within a command
	awaits     atomic.Int32  // of the reader. Without one, wakeReader need not be touched
	inputOver  chan struct{} // closed once the client is known to send no more
	unblock    chan struct{} // closed with that, or closed and replaced if the end could not be seen

	// Other goroutines set these, and then wake the connection's own.
	givenUp   atomic.Bool // see ended.go
	wantsNews atomic.Bool
	hasNews   atomic.Bool

	newsDue, inputAt atomic.Int64 // when its news goes if it stays idle, and when it was last read, by the server's uptime

	quit           bool          // execute nothing more
	repliedAt      time.Duration // when the socket last took replies
	awaitsInput    bool          // the reader has executed all that it can
	readDone       bool
	writeDone      bool
	willRecheck    bool
	attachDeadline time.Time // how long the commands just read may wait for Attach

	place       place
	admitted    bool // it has been given a place
	leaveGuests func()
	moved       int64 // its movement, as last seen at movedAt
	movedAt     time.Time
}

// A signal wakes a goroutine, now or when it next waits.
type signal chan struct{}

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (w *wire) send(replies []byte, large bool) error {
	for piece := range slices.Chunk(replies, maxSend) {
		w.arrivals.Replying()
		sent := 0
		if large {
			sent = w.offerWithCore(piece, len(replies))
		}
		if sent < len(piece) {
			if err := socket.Write(w.sock, piece[sent:]); err != nil {
				return err
			}
		}
		w.traffic.Add(int64(len(piece)))
	}
	return nil
}

// offerWithCore waits for a core, and sends what the socket takes at once. With TLS
// it only waits, since any write may block there, and a slow client would keep the core.
func (w *wire) offerWithCore(piece []byte, whole int) (sent int) {
	w.writing.Leave()
	w.mu.cores.takeForPiece(len(piece), whole)
	defer w.mu.cores.give()
	if tcp, ok := w.sock.(*socket.Conn); ok {
		return tcp.Offer(piece)
	}
	return 0
}

// hangUp closes the connection. Closing a socket that has unread input resets
// it, which can destroy replies on their way, so the client closes first. It has at least until patience ends.
func (w *wire) hangUp(patience time.Time) {
	defer w.sock.Close()
	w.makeReadsWait(true)
	if half, ok := w.sock.(interface{ CloseWrite() error }); !ok || half.CloseWrite() != nil {
		return
	}
	left, moved := w.undelivered(), time.Now()
	for time.Since(moved) < maxLinger {
		w.sock.SetReadDeadline(time.Now().Add(max(linger, time.Until(patience))))
		_, err := io.Copy(io.Discard, w.sock)
		now := w.undelivered()
		if !errors.Is(err, os.ErrDeadlineExceeded) || now == 0 {
			return
		}
		if now < left {
			left, moved = now, time.Now()
		}
	}
}

// lastRepliesTaken reports whether the client's machine acknowledges all replies. That of a client which has closed answers with a reset.
func (w *wire) lastRepliesTaken() bool {
	for began := time.Now(); w.undelivered() > 0; time.Sleep(signEvery) {
		if socket.Inspect(w.rawSock).Peer() == socket.Gone || time.Since(began) > maxLinger {
			return false
		}
	}
	return true
}

// undelivered returns how many bytes of replies the kernel still holds.
func (w *wire) undelivered() int {
	if tcp, ok := w.rawSock.(*socket.Conn); ok {
		return tcp.Undelivered()
	}
	return 0
}

// source returns what the connection's commands are read from.
func (w *wire) source() net.Conn {
	if w.sock == w.rawSock {
		return w.arrivals
	}
	return w.sock // TLS, which reads from that
}

// makeReadsWait has reads block, rather than return [socket.ErrNoInput], or undoes that.
func (w *wire) makeReadsWait(wait bool) {
	switch {
	case w.polled == nil:
	case wait:
		w.polled.SetReader(nil)
	default:
		w.polled.SetReader(w.reading)
	}
}

// wakeSoon has the writer advance again after recheckEvery.
func (w *wire) wakeSoon() {
	if w.willRecheck {
		return
	}
	w.willRecheck = true
	time.AfterFunc(front.RecheckEvery, func() {
		w.mu.Lock()
		w.willRecheck = false
		w.mu.Unlock()
		w.writing.Wake()
	})
}

// interruptRead makes the reader notice that the server is stopping. The reader
// looks for that after each deadline it sets, so it cannot undo this one unawares.
func (w *wire) interruptRead() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.readDone {
		w.sock.SetReadDeadline(time.Now())
	}
}

// Wake implements [front.Driver]. The writer, or a reader that waits, takes the next step.
func (w *wire) Wake() {
	if w.gathers.Load() {
		w.gathering.Wake()
	} else {
		w.writing.Wake()
	}
	w.raiseReader()
}

// WakeNow implements [front.Driver].
func (w *wire) WakeNow() {
	w.writing.Wake()
	w.raiseReader()
}

func (w *wire) raiseReader() {
	if w.awaits.Load() > 0 {
		w.wakeReader.raise()
	}
}

// Link implements [front.Driver].
func (w *wire) Link() front.LinkState {
	in := socket.Inspect(w.rawSock).Input()
	return front.LinkState{Unsent: in.Unsent, Delay: max(in.Trip-in.LeastTrip, 0), Passed: in.Passed, Reordered: in.Reordered}
}

// Work implements [front.Driver].
func (w *wire) Work(size int) bool { return w.mu.work(size) }

// Grow implements [front.Driver].
func (*wire) Grow(buf []byte, n int) []byte { return grow(buf, n) }
