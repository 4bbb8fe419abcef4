package arrival

import (
	"net"
	"time"

	"github.com/tallyhoe/verdict/internal/network/socket"
)

// A Listener dates the connections that it accepts. Only TCP on Linux does that by itself.
type Listener struct {
	watch    *Watch
	listener net.Listener
	empty    time.Duration // when its queue was last known to be so
}

// Listen returns a Listener for l, which may have had connections since the process began.
func (w *Watch) Listen(l net.Listener) *Listener { return &Listener{watch: w, listener: l} }

// Accept returns the next connection, and the earliest time at which that can have been made.
func (l *Listener) Accept() (sock net.Conn, since time.Duration, err error) {
	asked := Now()
	waits := socket.QueueIsEmpty(l.listener)
	sock, err = l.listener.Accept()
	if now := Now(); waits { // so the first connection has woken this goroutine
		l.empty = max(asked, l.watch.Pulse(now).Unnoticed(now))
	}
	return sock, l.empty, err
}
