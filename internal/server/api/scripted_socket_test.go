package api

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/network/socket"
)

// What each machine takes before its window is shut.
const scriptedWindow = 1 << 20

// A scriptedSocket is the server's end of a model of TCP, for tests under synctest. Packets take no time. The
// client's machine keeps all that the server's has no room for, also after a close, and sends its close behind that.
type scriptedSocket struct {
	beforeRead func() // may stall the reader, once it has input

	mu       sync.Mutex
	changed  chan struct{}
	input    [][]byte
	queued   int // bytes of that
	arrived  int // of those
	segments uint32
	replies  []byte
	deadline time.Time

	inputEnds, endArrived, clientClosed, reset, closed, shut bool

	lastData, lastSent, lastAck, lastRead time.Time
}

// A scriptedClient is the other end.
type scriptedClient struct{ *scriptedSocket }

func newScriptedSocket() *scriptedSocket {
	now := time.Now()
	return &scriptedSocket{beforeRead: func() {}, changed: make(chan struct{}), lastData: now, lastSent: now, lastAck: now}
}

// change calls f, delivers what there is room for, and wakes whoever waits.
func (s *scriptedSocket) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
	if room := min(s.queued, scriptedWindow); room > s.arrived && !s.reset {
		s.arrived, s.segments, s.lastData, s.lastAck = room, s.segments+1, time.Now(), time.Now()
	}
	if s.inputEnds && s.arrived == s.queued && !s.endArrived {
		s.endArrived, s.lastAck = true, time.Now()
	}
	close(s.changed)
	s.changed = make(chan struct{})
}

// await returns once done holds. With timed set, it reports false if the read deadline comes first.
func (s *scriptedSocket) await(timed bool, done func() bool) bool {
	for {
		s.mu.Lock()
		ready, changed, deadline := done(), s.changed, s.deadline
		s.mu.Unlock()
		var expiry <-chan time.Time
		if timed && !deadline.IsZero() {
			if !time.Now().Before(deadline) {
				return false
			}
			expiry = time.After(time.Until(deadline))
		}
		if ready {
			return true
		}
		select {
		case <-changed:
		case <-expiry:
		}
	}
}

func (s *scriptedSocket) Read(b []byte) (n int, err error) {
	if !s.await(true, func() bool { return s.arrived > 0 || s.endArrived || s.reset || s.closed }) {
		return 0, os.ErrDeadlineExceeded
	}
	s.beforeRead()
	s.change(func() {
		for b = b[:min(len(b), s.arrived)]; n < len(b); {
			copied := copy(b[n:], s.input[0])
			n, s.input[0] = n+copied, s.input[0][copied:]
			if len(s.input[0]) == 0 {
				s.input = s.input[1:]
			}
		}
		s.queued, s.arrived, s.lastRead = s.queued-n, s.arrived-n, time.Now()
		switch {
		case s.closed:
			n, err = 0, net.ErrClosed
		case n == 0 && s.reset:
			err = syscall.ECONNRESET
		case n == 0:
			err = io.EOF
		}
	})
	return n, err
}

func (s *scriptedSocket) Write(b []byte) (n int, err error) {
	s.change(func() { s.shut = len(s.replies) >= scriptedWindow })
	s.await(false, func() bool { return len(s.replies) < scriptedWindow || s.reset || s.closed })
	s.change(func() {
		switch s.shut = false; {
		case s.reset || s.closed:
			err = syscall.EPIPE
		case s.clientClosed:
			n, s.reset, s.lastSent = len(b), true, time.Now()
		default:
			n, s.replies, s.lastSent, s.lastAck = len(b), append(s.replies, b...), time.Now(), time.Now()
		}
	})
	return n, err
}

func (s *scriptedSocket) Input() socket.Input {
	s.mu.Lock()
	defer s.mu.Unlock()
	return socket.Input{
		Segments: s.segments, SinceData: time.Since(s.lastData), SinceSent: time.Since(s.lastSent), SinceAck: time.Since(s.lastAck),
		LeastTrip: 50 * time.Microsecond, Window: scriptedWindow - s.arrived, Segment: 1448, Shut: s.shut,
	}
}

func (s *scriptedSocket) Unread() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.arrived
}

func (s *scriptedSocket) Peer() socket.PeerState {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.reset || s.closed:
		return socket.Gone
	case s.endArrived:
		return socket.HalfClosed
	}
	return socket.Open
}

func (s *scriptedSocket) Close() error { s.change(func() { s.closed = true }); return nil }

func (s *scriptedSocket) SetReadDeadline(t time.Time) error {
	s.change(func() { s.deadline = t })
	return nil
}

func (s *scriptedSocket) SetDeadline(t time.Time) error  { return s.SetReadDeadline(t) }
func (*scriptedSocket) SetWriteDeadline(time.Time) error { return nil }
func (*scriptedSocket) LocalAddr() net.Addr              { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1} }
func (s *scriptedSocket) RemoteAddr() net.Addr           { return s.LocalAddr() }

func (c scriptedClient) Write(b []byte) (int, error) {
	c.give(append([]byte(nil), b...))
	return len(b), nil
}

// give is Write without a copy.
func (c scriptedClient) give(b []byte) {
	c.change(func() { c.input, c.queued = append(c.input, b), c.queued+len(b) })
}

func (c scriptedClient) Read(b []byte) (n int, err error) {
	c.await(false, func() bool { return len(c.replies) > 0 || c.closed || c.clientClosed })
	c.change(func() {
		n = copy(b, c.replies)
		c.replies = c.replies[n:]
	})
	if n == 0 {
		return 0, io.EOF
	}
	return n, nil
}

func (c scriptedClient) CloseWrite() error { c.change(func() { c.inputEnds = true }); return nil }

func (c scriptedClient) Close() error {
	c.change(func() { c.inputEnds, c.clientClosed, c.reset = true, true, c.reset || len(c.replies) > 0 })
	return nil
}

// A scriptedListener accepts one socket.
type scriptedListener struct {
	sock   chan net.Conn
	closed sync.Once
}

func (l *scriptedListener) Accept() (net.Conn, error) {
	if sock, ok := <-l.sock; ok {
		return sock, nil
	}
	return nil, net.ErrClosed
}

func (l *scriptedListener) Close() error { l.closed.Do(func() { close(l.sock) }); return nil }
func (*scriptedListener) Addr() net.Addr { return new(scriptedSocket).LocalAddr() }

// A scriptedRig is a detached rig with one scripted socket.
type scriptedRig struct {
	*rig
	listener *scriptedListener
	sock     *scriptedSocket
}

// withScriptedSocket calls f under synctest, so no stall of the machine shows.
func withScriptedSocket(t *testing.T, adjust func(*Server), f func(scriptedRig)) {
	later := time.Now().AddDate(1, 0, 0) // the clock of leases began with this process, and must be ahead of the boot clock
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(later))
		t.Cleanup(func() { time.Sleep(10 * time.Second) }) // for goroutines that end at their next tick
		l := &scriptedListener{sock: make(chan net.Conn)}
		spareCores := func(s *Server) { s.cores.setUp(8) } // time stands still while a goroutine waits for a mutex, so a core must not rest
		f(scriptedRig{startOn(t, l, spareCores, adjust), l, newScriptedSocket()})
	})
}

// connect attaches the rig, if that has not been done, and returns the client.
func (r scriptedRig) connect() *client {
	if r.backend == nil {
		r.Attach(1, r.adversary)
	}
	r.listener.sock <- r.sock
	r.t.Cleanup(func() { scriptedClient{r.sock}.Close() })
	return &client{Conn: scriptedClient{r.sock}, t: r.t}
}
