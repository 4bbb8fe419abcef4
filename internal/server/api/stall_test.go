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

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/lab/mark"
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

func withTLS(t *testing.T) func(*Server) {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	cert, err := x509.CreateCertificate(nil, template, template, public, private)
	must(t, err)
	return func(s *Server) {
		s.cfg.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: private}}}
	}
}

// TLS yields nothing of a record until all of it has come, and this one takes longer than a stall.
func TestASlowSenderWithTLSIsNotClosedAtTheHardLimit(t *testing.T) {
	t.Parallel()
	r := start(t, withTLS(t), func(s *Server) {
		s.Budget.Total, s.Budget.StallAfter, s.Budget.MaxWait = 3<<20, 2*time.Second, 3*time.Second
	})
	sender, other := r.dial(), r.dial()
	link := &trickle{Conn: sender.Conn}
	sender.Conn = tls.Client(link, &tls.Config{InsecureSkipVerify: true})
	other.Conn = tls.Client(other.Conn, &tls.Config{InsecureSkipVerify: true})

	const last = 10_000
	_, err := sender.Write(largeMSet[:len(largeMSet)-last])
	must(t, err)
	link.slow.Store(true)
	defer link.slow.Store(false)
	go sender.Write(largeMSet[len(largeMSet)-last : len(largeMSet)-1])
	eventually(t, "its command takes the room", func() bool { return r.Budget.All.Load() > 4_000_000 })
	other.flood("SET b " + millionBytes)
	if reply := other.receive(); !lacksRoom(reply) {
		t.Errorf("the sender was closed, and the other client got %q", reply)
	}
}

// The client reads all the time, but TCP tells the node nothing until a good part of the client's buffer is free.
func TestASlowReaderOfASocketIsNotClosedAtTheHardLimit(t *testing.T) {
	marked := mark.OpenBug(t, "A2", "was closed while it read")
	roomy := start(t)
	roomy.dial().expect("SET a "+millionBytes, "OK")
	r := roomy.startBeside(t, func(s *Server) {
		s.Budget.Total, s.Budget.StallAfter, s.Budget.MaxWait = 900_000, 300*time.Millisecond, front.RecheckEvery
	})
	reader := r.dial()
	defer reader.Close()
	reader.send(times(100, "GET a")...)
	eventually(t, "it is served", func() bool { return r.get(&r.itemBytes) > 0 })
	for began := time.Now(); time.Since(began) < testTimeout/2; time.Sleep(10 * time.Millisecond) {
		r.Budget.NoteShortage() // as another client's large command does
		if _, err := reader.Read(make([]byte, 100)); err != nil || r.Budget.Conns.Load() == 0 {
			marked.Fatal("the client was closed while it read")
		}
	}
}

// A node that wakes from a pause may look for stalls before it reads what has come meanwhile.
func TestAPauseOfTheNodeIsNotAStallOfItsClient(t *testing.T) {
	r := start(t, func(s *Server) { s.Budget.Total, s.Budget.StallAfter = 3<<20, 100*time.Millisecond })
	sender := r.dialUnbuffered()
	_, err := sender.Write(largeMSet[:len(largeMSet)-1])
	must(t, err)
	var still map[*conn]stallState
	eventually(t, "the node waits for the last byte", func() bool {
		still = r.findStalls(nil)
		for _, seen := range still {
			return seen.traffic == int64(len(largeMSet)-1) && r.Budget.All.Load() > r.Budget.Total
		}
		return false
	})
	time.Sleep(2 * r.Budget.StallAfter) // in which the node does not look
	r.closeStalled(r.findStalls(still))
	if _, err := sender.Write(largeMSet[len(largeMSet)-1:]); err != nil {
		t.Fatalf("the sender was closed: %v", err)
	}
	sender.receive()
}
