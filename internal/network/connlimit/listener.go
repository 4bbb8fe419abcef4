package connlimit

import "net"

// Bound returns l with at most size open connections. It closes the oldest to admit another.
func Bound(l *net.TCPListener, size int) net.Listener { return boundListener{l, &Limiter{Size: size}} }

type boundListener struct {
	*net.TCPListener
	limiter *Limiter
}

func (l boundListener) Accept() (net.Conn, error) {
	c, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return &boundConn{c, l.limiter.Enter(c)}, nil
}

type boundConn struct {
	*net.TCPConn
	leave func()
}

func (c *boundConn) Close() error {
	c.leave()
	return c.TCPConn.Close()
}
