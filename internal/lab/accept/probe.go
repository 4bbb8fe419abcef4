package accept

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync"
)

// A probe is a message that does what an operation cannot do without, and nothing else.
// On the wire it is followed by Size bytes. Its reply has the same ID, and ReplySize bytes.
type probe struct {
	ID              uint32
	Size, ReplySize uint32
	Relay           bool // the receiver waits for a majority of itself and its followers, as a leader does
	Sync            bool // each of them writes the bytes to its disk first
}

const maxProbeSize = 1 << 20

var filler [maxProbeSize]byte

// A probeConn carries probes one way and their replies, in any order, the other.
type probeConn struct {
	in *bufio.Reader

	sending sync.Mutex
	out     *bufio.Writer

	mu      sync.Mutex
	lastID  uint32
	waiting map[uint32]func()
}

// newProbeConn closes conn when ctx ends.
func newProbeConn(ctx context.Context, conn net.Conn) *probeConn {
	context.AfterFunc(ctx, func() { conn.Close() })
	return &probeConn{in: bufio.NewReaderSize(conn, 64<<10), out: bufio.NewWriterSize(conn, 64<<10), waiting: map[uint32]func(){}}
}

// send ignores failure, which shows as a reply that never comes.
func (c *probeConn) send(p probe) {
	c.sending.Lock()
	defer c.sending.Unlock()
	binary.Write(c.out, binary.LittleEndian, p)
	c.out.Write(filler[:p.Size])
	c.out.Flush()
}

// receive passes on what arrives, until the connection fails.
func (c *probeConn) receive(handle func(probe)) error {
	for {
		var p probe
		if err := binary.Read(c.in, binary.LittleEndian, &p); err != nil {
			return err
		}
		if max(p.Size, p.ReplySize) > maxProbeSize {
			return errors.New("not a probe")
		}
		if _, err := c.in.Discard(int(p.Size)); err != nil {
			return err
		}
		handle(p)
	}
}

// call sends p, and has done called if its reply comes.
func (c *probeConn) call(p probe, done func()) {
	c.mu.Lock()
	c.lastID++
	p.ID = c.lastID
	c.waiting[p.ID] = done
	c.mu.Unlock()
	c.send(p)
}

func (c *probeConn) replied(p probe) {
	c.mu.Lock()
	done := c.waiting[p.ID]
	delete(c.waiting, p.ID)
	c.mu.Unlock()
	if done != nil {
		done()
	}
}
