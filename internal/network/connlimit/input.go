package connlimit

import (
	"errors"
	"net"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/network/socket"
)

// rationSize is room for a TLS handshake and one full record, which may hold commands after AUTH.
const rationSize = 24 << 10

const lifted = -1

var errSpent = errors.New("too much input before authentication")

// A LimitedConn is a connection that yields only a little input until it is lifted. It belongs
// below TLS, which would otherwise hold 256 KiB of a handshake, and update its keys without end.
type LimitedConn struct {
	net.Conn
	left atomic.Int64
}

// LimitInput returns c with a limit on its input.
func LimitInput(c net.Conn) *LimitedConn {
	r := &LimitedConn{Conn: c}
	r.left.Store(rationSize)
	return r
}

func (r *LimitedConn) Read(b []byte) (int, error) {
	switch left := r.left.Load(); left {
	case lifted:
		return r.Conn.Read(b)
	case 0:
		return 0, errSpent
	default:
		n, err := r.Conn.Read(b[:min(int64(len(b)), left)])
		r.left.CompareAndSwap(left, left-int64(n))
		return n, err
	}
}

// Lift ends the input limit of c, which may be a [LimitedConn], or TLS over one.
func Lift(c net.Conn) {
	if r, ok := socket.Unwrap(c).(*LimitedConn); ok {
		r.left.Store(lifted)
	}
}

// A LimitedListener gives each connection as a [LimitedConn].
type LimitedListener struct{ net.Listener }

// Accept implements [net.Listener].
func (l LimitedListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return LimitInput(c), nil
}
