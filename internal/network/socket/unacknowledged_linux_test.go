package socket

import (
	"crypto/tls"
	"net"
	"testing"
)

func TestUnacknowledgedCountsWhatTheOtherMachineHasNotTaken(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	tcp, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	c := New(tcp.(*net.TCPConn))
	if n := Unacknowledged(c); n != 0 {
		t.Errorf("%d bytes before any was written", n)
	}
	for piece := make([]byte, 1<<20); c.Offer(piece) > 0; {
	}
	if Unacknowledged(c) == 0 || Unacknowledged(tls.Client(tcp, nil)) == 0 {
		t.Error("no bytes, though nobody reads and the socket is full")
	}
}
