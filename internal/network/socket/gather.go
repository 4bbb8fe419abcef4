package socket

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
)

const (
	mostGathered = 256 << 10
	mostOffered  = 64 << 10 // what [Offer] counts as written may exceed what the socket has taken by this much
)

var gatherBuffers = sync.Pool{New: func() any { return new([]byte) }}

// A Gatherer belongs directly below TLS, which reads and writes one record of at most 16 KiB at
// a time, and always waits. With it, [Write], [Offer] and [ReadArrived] work as they do without TLS.
//
// Invariant: records reach the socket in the order in which TLS made them. While any are gathered,
// writing is held, and those that TLS makes by itself, as when it closes, are gathered too.
type Gatherer struct {
	net.Conn

	writing  sync.Mutex
	mu       sync.Mutex
	gathered *[]byte // nil unless writing is held

	// These two are the reader's.
	polling bool
	emptied bool // the socket, in this poll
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

func (g *Gatherer) Read(b []byte) (n int, err error) {
	if !g.polling {
		return g.Conn.Read(b)
	}
	if !g.emptied {
		n, err = g.Conn.(*Conn).ReadArrived(b)
		g.emptied = n < len(b)
	}
	if n == 0 && err == nil {
		err = ErrNoInput
	}
	return n, err
}

// seal has TLS turn b into gathered records, and returns those. The caller holds writing, and must then call send.
func (g *Gatherer) seal(secure net.Conn, b []byte) ([]byte, error) {
	g.mu.Lock()
	g.gathered = gatherBuffers.Get().(*[]byte)
	g.mu.Unlock()
	_, err := secure.Write(b)
	g.mu.Lock()
	defer g.mu.Unlock()
	return *g.gathered, err
}

// send writes what has gathered beyond the bytes that are sent already, and releases writing.
// Records go on gathering while the socket is full, so that closing TLS does not wait for it.
func (g *Gatherer) send(sent int) (err error) {
	defer g.writing.Unlock()
	g.mu.Lock()
	defer g.mu.Unlock()
	for sent < len(*g.gathered) && err == nil {
		rest := (*g.gathered)[sent:]
		sent += len(rest)
		g.mu.Unlock()
		_, err = g.Conn.Write(rest)
		g.mu.Lock()
	}
	*g.gathered = (*g.gathered)[:0]
	gatherBuffers.Put(g.gathered)
	g.gathered = nil
	return err
}

func gathererOf(c net.Conn) (g *Gatherer) {
	if secure, ok := c.(*tls.Conn); ok {
		g, _ = secure.NetConn().(*Gatherer)
	}
	return g
}

// Below returns c if that is a [Conn], or the Conn below its TLS and [Gatherer]. Otherwise it returns nil.
func Below(c net.Conn) *Conn {
	if g := gathererOf(c); g != nil {
		c = g.Conn
	}
	tcp, _ := c.(*Conn)
	return tcp
}

// Unwrap returns what is below all TLS of c.
func Unwrap(c net.Conn) net.Conn {
	if wrapper, ok := c.(interface{ NetConn() net.Conn }); ok {
		return Unwrap(wrapper.NetConn())
	}
	return c
}

// Write writes all of b to c, in few system calls. After an error, c must be closed.
func Write(c net.Conn, b []byte) error {
	g := gathererOf(c)
	if g == nil {
		_, err := c.Write(b)
		return err
	}
	for piece := range slices.Chunk(b, mostGathered) {
		g.writing.Lock()
		_, unsealed := g.seal(c, piece)
		if err := cmp.Or(g.send(0), unsealed); err != nil {
			return err
		}
	}
	return nil
}

// Offer is [Conn.Offer] for any connection, and takes nothing if [Below] finds no Conn.
// Records cannot be taken back, so a goroutine sends those that do not fit.
func Offer(c net.Conn, b []byte) (taken int) {
	g, tcp := gathererOf(c), Below(c)
	switch {
	case tcp == nil:
		return 0
	case g == nil:
		return tcp.Offer(b)
	}
	for taken < len(b) && g.writing.TryLock() {
		piece := b[taken:min(taken+mostOffered, len(b))]
		taken += len(piece)
		records, _ := g.seal(c, piece) // the next Read or Write meets any error
		if sent := tcp.Offer(records); sent < len(records) {
			go g.send(sent)
			break
		}
		g.send(len(records))
	}
	return taken
}

// ReadArrived is [Conn.ReadArrived] for any connection in which [Below] finds a Conn.
func ReadArrived(c net.Conn, b []byte) (n int, err error) {
	g := gathererOf(c)
	if g == nil {
		return c.(*Conn).ReadArrived(b)
	}
	g.polling, g.emptied = true, false
	for n < len(b) && err == nil {
		var more int
		more, err = c.Read(b[n:])
		n += more
	}
	g.polling = false
	if errors.Is(err, ErrNoInput) {
		err = nil
	}
	return n, err
}
