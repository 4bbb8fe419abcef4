package socket

import (
	"crypto/tls"
	"net"
	"sync"
)

const (
	// TLS begins a connection with records of about this size, so a shorter write is always one.
	smallestRecord = 1 << 10

	mostGathered = 256 << 10
)

var gatherBuffers = sync.Pool{New: func() any { return new([]byte) }}

// A Gatherer belongs directly below TLS, which writes each record of at most 16 KiB
// by itself: a system call and a packet for each. [Write] has it send them together.
type Gatherer struct {
	net.Conn

	writing sync.Mutex // one [Write] at a time

	mu       sync.Mutex // keeps records in order, for TLS may also write while it reads or closes
	gathered *[]byte    // nil outside a [Write]
}

// NetConn returns the connection below g.
func (g *Gatherer) NetConn() net.Conn { return g.Conn }

func (g *Gatherer) Write(record []byte) (int, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.gathered == nil {
		return g.Conn.Write(record)
	}
	*g.gathered = append(*g.gathered, record...)
	return len(record), nil
}

// Write writes all of b to c, in few system calls if c is TLS over a [Gatherer]. After an error, c must be closed.
func Write(c net.Conn, b []byte) (err error) {
	var g *Gatherer
	if secure, ok := c.(*tls.Conn); ok && len(b) > smallestRecord {
		g, _ = secure.NetConn().(*Gatherer)
	}
	if g == nil {
		_, err = c.Write(b)
		return err
	}
	g.writing.Lock()
	defer g.writing.Unlock()
	for len(b) > 0 && err == nil {
		n := min(len(b), mostGathered)
		b, err = b[n:], g.writeThrough(c, b[:n])
	}
	return err
}

func (g *Gatherer) writeThrough(secure net.Conn, b []byte) error {
	records := gatherBuffers.Get().(*[]byte)
	defer gatherBuffers.Put(records)
	*records = (*records)[:0]
	g.mu.Lock()
	g.gathered = records
	g.mu.Unlock()

	_, err := secure.Write(b)

	// Records go on gathering while the socket is full, so that closing TLS does not wait for it.
	g.mu.Lock()
	defer g.mu.Unlock()
	for sent := 0; sent < len(*records) && err == nil; {
		rest := (*records)[sent:]
		sent += len(rest)
		g.mu.Unlock()
		_, err = g.Conn.Write(rest)
		g.mu.Lock()
	}
	g.gathered = nil
	return err
}

// Unwrap returns what is below any TLS and [Gatherer] of c.
func Unwrap(c net.Conn) net.Conn {
	if wrapper, ok := c.(interface{ NetConn() net.Conn }); ok {
		return Unwrap(wrapper.NetConn())
	}
	return c
}
