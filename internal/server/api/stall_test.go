package api

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// A trickle writes a byte at a time while it is slow.
type trickle struct {
	net.Conn
	slow atomic.Bool
}

func (c *trickle) Write(b []byte) (n int, err error) {
	for ; c.slow.Load() && n < len(b); n++ {
		if _, err := c.Conn.Write(b[n : n+1]); err != nil {
			return n, err
		}
		time.Sleep(20 * time.Millisecond)
	}
	rest, err := c.Conn.Write(b[n:])
	return n + rest, err
}

// TLS yields nothing of a record until all of it has come, and this one takes longer than a stall.
func TestASlowSenderWithTLSIsNotClosedAtTheHardLimit(t *testing.T) {
	t.Parallel()
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	cert, err := x509.CreateCertificate(nil, template, template, public, private)
	must(t, err)
	r := start(t, func(s *Server) {
		s.cfg.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: private}}}
		s.budget.total, s.budget.stallAfter, s.budget.patience = 3<<20, 2*time.Second, 3*time.Second
	})
	sender, other := r.dial(), r.dial()
	link := &trickle{Conn: sender.Conn}
	sender.Conn = tls.Client(link, &tls.Config{InsecureSkipVerify: true})
	other.Conn = tls.Client(other.Conn, &tls.Config{InsecureSkipVerify: true})

	const last = 10_000
	_, err = sender.Write(largeMSet[:len(largeMSet)-last])
	must(t, err)
	link.slow.Store(true)
	defer link.slow.Store(false)
	go sender.Write(largeMSet[len(largeMSet)-last : len(largeMSet)-1])
	eventually(t, "its command takes the room", func() bool { return r.budget.all.Load() > 4_000_000 })
	other.flood("SET b " + millionBytes)
	if reply := other.receive(); !lacksRoom(reply) {
		t.Errorf("the sender was closed, and the other client got %q", reply)
	}
}
