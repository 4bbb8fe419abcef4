package client_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
)

// A watchedConn has its deadlines, and tells when it is closed.
type watchedConn struct {
	natConn
	closed func()
}

func (c watchedConn) SetReadDeadline(t time.Time) error { return c.TCPConn.SetReadDeadline(t) }

func (c watchedConn) Close() error {
	c.closed()
	return c.natConn.Close()
}

// A connection that gets nothing through is closed within 4 s. One that a TCP proxy acknowledges must end too.
func TestASilentConnectionThatTCPAcknowledgesIsKeptLonger(t *testing.T) {
	t.Parallel()
	var watching atomic.Bool
	closed := make(chan time.Time, 1)
	f := startFake(1, 1)
	t.Cleanup(f.stop)
	c := &natClient{wrap: func(conn net.Conn) net.Conn {
		if !watching.CompareAndSwap(true, false) {
			return conn
		}
		return watchedConn{conn.(natConn), func() {
			select {
			case closed <- time.Now():
			default:
			}
		}}
	}}
	var err error
	if c.Client, err = client.Dial(ctx, f.addrs, client.Options{Dial: c.dial}); err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	watching.Store(true)
	if err := c.Connect(ctx); err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	c.frozen.Store(true)
	go c.Set(t.Context(), "seat", "ann", 0)
	select {
	case at := <-closed:
		if at.Sub(began) < 7*time.Second {
			t.Errorf("it was closed after %v", at.Sub(began))
		}
	case <-time.After(time.Minute):
		t.Error("it is never closed")
	}
}
