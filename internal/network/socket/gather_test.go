package socket_test

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/network/certs"
	"github.com/tallyhoe/verdict/internal/network/socket"
)

// A countingConn counts writes. It has no deadlines, so a write that is stuck stays so.
type countingConn struct {
	net.Conn
	writes atomic.Int64
}

func (c *countingConn) Write(b []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(b)
}

func (c *countingConn) SetWriteDeadline(time.Time) error { return nil }

func gatheringPair(t *testing.T) (writer, reader *tls.Conn, below *countingConn) {
	near, far := net.Pipe()
	below = &countingConn{Conn: near}
	writer, reader = securePair(t, below, far)
	return writer, reader, below
}

func securePair(t *testing.T, near, far net.Conn) (writer, reader *tls.Conn) {
	dir := t.TempDir()
	issued := certs.Issue(dir, "node", nil, certs.Year)
	pair, loaded := tls.LoadX509KeyPair(certs.Paths(dir, "node"))
	ca, _ := certs.Paths(dir, certs.Authority)
	trust, trusted := certs.Trust(ca)
	if err := errors.Join(issued, loaded, trusted); err != nil {
		t.Fatal(err)
	}
	trust.ServerName = "127.0.0.1"
	t.Cleanup(func() { near.Close(); far.Close() })
	writer = tls.Client(&socket.Gatherer{Conn: near}, trust)
	reader = tls.Server(&socket.Gatherer{Conn: far}, &tls.Config{Certificates: []tls.Certificate{pair}, SessionTicketsDisabled: true})
	accepted := make(chan error, 1)
	go func() { accepted <- reader.Handshake() }()
	if err := writer.Handshake(); err != nil {
		t.Fatal(err)
	}
	if err := <-accepted; err != nil {
		t.Fatal(err)
	}
	return writer, reader
}

func TestRecordsOfOneWriteAreSentTogether(t *testing.T) {
	writer, reader, below := gatheringPair(t)
	for size, want := range map[int]int64{10: 1, 5000: 1, 100 << 10: 1, 600 << 10: 3} {
		sent, got, before := make([]byte, size), make([]byte, size), below.writes.Load()
		rand.Read(sent)
		done := make(chan error)
		go func() { done <- socket.Write(writer, sent) }()
		_, err := io.ReadFull(reader, got)
		if err := errors.Join(err, <-done); err != nil || !bytes.Equal(got, sent) {
			t.Fatalf("%d bytes did not arrive as they were sent: %v", size, err)
		}
		if writes := below.writes.Load() - before; writes != want {
			t.Errorf("%d bytes took %d writes, want %d", size, writes, want)
		}
	}
}

func TestClosingEndsAGatheredWriteThatIsStuck(t *testing.T) {
	writer, reader, _ := gatheringPair(t)
	done := make(chan error)
	go func() { done <- socket.Write(writer, make([]byte, 200<<10)) }()
	if _, err := reader.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	writer.Close()
	if <-done == nil {
		t.Error("the write succeeded, though nobody read it")
	}
}

// One goroutine is both ends, so a call that waited would hang.
func TestTLSIsOfferedAndReadWithoutWaiting(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, dialled := net.Dial("tcp", listener.Addr().String())
	far, accepted := listener.Accept()
	if err := errors.Join(dialled, accepted); err != nil {
		t.Fatal(err)
	}
	writer, reader := securePair(t, socket.Wrap(near), socket.Wrap(far))
	sent, got := make([]byte, 32<<20), make([]byte, 32<<20)
	rand.Read(sent)
	taken, read := socket.Offer(writer, sent), 0
	if taken == 0 || taken == len(sent) {
		t.Fatalf("a socket that nobody reads took %d of %d bytes", taken, len(sent))
	}
	for read < len(got) {
		n, err := socket.ReadArrived(reader, got[read:min(read+30_000, len(got))])
		if err != nil {
			t.Fatal(err)
		}
		read += n
		taken += socket.Offer(writer, sent[taken:])
	}
	if !bytes.Equal(got, sent) {
		t.Error("the bytes did not arrive as they were sent")
	}
	writer.Close()
	for err == nil {
		_, err = socket.ReadArrived(reader, got)
	}
	if err != io.EOF {
		t.Errorf("the end came as %v", err)
	}
}
