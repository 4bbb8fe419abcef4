package api

import (
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/network/arrival"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/socket"
)

// A reader takes input before its turn for three reasons:
//
//   - to see whether its client has hung up, if unread input may hide that;
//   - to date the input, while a proxy's connection waits for a group that does not serve;
//   - to tell a client that is only slow to read from one that may be blocked in a write.

const (
	// mostAhead is how much it takes for the first two, and fullAhead for the last. No write stays blocked with less.
	mostAhead = 32 << 20
	fullAhead = busyInput

	// It takes up to stepAhead bytes at a time, and as many as come within stepTime.
	stepAhead = 1 << 20
	stepTime  = 2 * time.Millisecond
)

// mustLook reports whether to read ahead for one of the first two reasons. With flowing set, it has begun to, and input still comes.
// Of a client that needs no watching, more input would only lengthen a backlog.
func (c *conn) mustLook(flowing bool) bool {
	watched, blocked := c.NeedsWatching(), c.waitsBeforeHiddenInput()
	if !watched && !blocked && !c.server.cfg.Proxy || c.inputFailed || c.role == auth.Guest {
		return false
	}
	wanted := flowing || blocked || watched && c.arrivals.Hidden() || c.IsDelayed() && c.arrivals.Pending()
	growth := c.lookahead.Growth(stepAhead)
	return wanted && c.lookahead.Size()+growth <= mostAhead && c.Account.Fits(growth, front.ForSpeed)
}

// readAhead takes up to most bytes, for which there must be room, and reports whether there were any. It releases
// the mutex meanwhile, and leaves the read deadline in the past. An error is left for the next read to meet again.
func (c *conn) readAhead(most int) (brought bool) {
	c.Account.Lookahead = int64(c.lookahead.Size() + c.lookahead.Growth(most))
	c.mu.Unlock()
	c.reading.Leave()
	c.dateInput() // before later input takes its place
	c.makeReadsWait(true)
	c.sock.SetReadDeadline(time.Now().Add(stepTime))
	taken := 0
	for err := error(nil); err == nil && taken < most; {
		room, n := c.lookahead.Room(arrival.Now()), 0
		n, err = c.readSocket(room[:min(len(room), most-taken)])
		c.lookahead.Add(n, c.arrivals.Date())
		taken += n
	}
	c.sock.SetReadDeadline(time.Now())
	c.makeReadsWait(false)
	c.traffic.Add(int64(taken))
	c.mu.lockFor(c.reading)
	c.Account.Lookahead = int64(c.lookahead.Size())
	return taken > 0
}

// readInput reads from the socket, after the input that was taken from it earlier.
func (w *wire) readInput(dst []byte) (n int, err error) {
	if w.lookahead.Len() > 0 {
		n, w.sent = w.lookahead.Read(dst)
		w.dated = true
		return n, nil
	}
	n, err = w.readSocket(dst)
	if n > 0 {
		w.sent, w.dated = w.arrivals.Arrival(), false
	}
	return n, err
}

func (w *wire) readSocket(dst []byte) (n int, err error) {
	w.arrivals.Advance()
	n, err = w.source().Read(dst)
	if n > 0 {
		w.arrivals.Keep()
	}
	if err != nil && err != socket.ErrNoInput && !errors.Is(err, os.ErrDeadlineExceeded) {
		w.inputFailed, w.wasReset = true, w.wasReset || errors.Is(err, syscall.ECONNRESET)
	}
	return n, err
}

// dateInput makes the date of the input that is being executed final. That may take a round trip: see [arrival.Conn.MayWait].
func (w *wire) dateInput() {
	if !w.dated {
		w.sent, w.dated = w.arrivals.Date(), true
	}
}
