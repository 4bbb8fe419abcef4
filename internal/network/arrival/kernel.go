package arrival

import (
	"net"
	"time"

	"github.com/tallyhoe/verdict/internal/network/socket"
)

// IsBlind reports whether the kernel hides the times of TCP connections, as gVisor does. No cut is then noticed.
// It tries a connection to itself, and reports false if it cannot make one.
func IsBlind() bool {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return false
	}
	defer l.Close()
	c, err := net.DialTimeout("tcp", l.Addr().String(), time.Second)
	if err != nil {
		return false
	}
	defer c.Close()
	return !isTimed(socket.Inspect(c).Input())
}

// isTimed reports whether TCP has timed a connection's handshake.
func isTimed(in socket.Input) bool { return in.LeastTrip != 0 }
