package client

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// A conn is one tagged connection. Senders append to a buffer, which a goroutine
// writes out for as long as there is anything in it; so the busier the
// connection, the more commands share a system call.
//
// Invariants:
//  1. Exchanges enter queued in the order of their commands in out, which is the
//     order of their tags.
//  2. Nothing is written before the handshake is over, so if that fails, every
//     command is known to be unsent.
//  3. Each exchange is answered or lost exactly once, by run's goroutine.
type conn struct {
	node    *node
	place   *atomic.Pointer[conn]
	opened  chan struct{} // closed once socket or openErr is set
	socket  *socket
	openErr error

	mu       sync.Mutex
	out      []byte
	spare    []byte
	queued   []exchange
	flushing bool
	dead     bool

	awaited tagTable // run's own
	pace    pace
}

const (
	maxQueued  = 64 << 20  // bytes not yet written; beyond it, commands are unsent
	keptBuffer = 512 << 10 // the largest buffer that is kept between uses
)

func (c *conn) send(x exchange, encode func([]byte) []byte) bool {
	c.mu.Lock()
	if c.dead || len(c.out) > maxQueued {
		c.mu.Unlock()
		return false
	}
	c.out = encode(c.out)
	c.queued = append(c.queued, x)
	prefetch.Room(c.out[:len(c.out):min(cap(c.out), len(c.out)+192)])
	if n := len(c.queued) + 1; n < cap(c.queued) {
		prefetch.Object(&c.queued[:n+1][n])
	}
	idle := !c.flushing
	c.flushing = true
	c.mu.Unlock()
	if idle {
		go c.flush()
	}
	return true
}

func (c *conn) flush() {
	for {
		c.mu.Lock()
		batch := c.out
		if c.flushing = len(batch) > 0; !c.flushing {
			c.mu.Unlock()
			return
		}
		c.out, c.spare = c.spare[:0], nil
		if cap(batch) <= keptBuffer {
			c.spare = batch
		}
		c.mu.Unlock()

		if _, err := c.socket.Write(batch); err != nil {
			return // the reader meets the same end, after any replies that did arrive
		}
		if len(batch) < keptBuffer/2 {
			time.Sleep(c.pace.linger())
		}
	}
}

// run is the life of a connection.
func (c *conn) run() {
	client := c.node.client
	rc := receiver{client: client, from: c.node.id}
	ctx, cancel := context.WithTimeout(client.ctx, client.giveUpAfter())
	// Another cluster that has taken over the address would answer, and wrongly.
	c.socket, c.openErr = open(ctx, c.node.addr, &client.opts, []string{"CLIENT", "TAGGED", client.directory.Load().cluster})
	cancel()
	close(c.opened)

	cause := errUnsent
	if c.openErr == nil {
		stop := context.AfterFunc(client.ctx, func() { c.socket.Close() })
		rc.distance = c.socket.distance
		go c.flush()
		cause = c.receive(&rc)
		stop()
		defer c.socket.Close() // last, because closing TLS can block
	} else {
		client.refreshSoon() // the node may have moved
	}

	c.place.Store(nil)
	c.mu.Lock()
	c.dead = true
	c.mu.Unlock()
	c.collect()
	rc.now = client.now()
	for x := range c.awaited.all() {
		rc.lose(x, cause)
	}
}

// collect takes over the exchanges that senders have queued.
func (c *conn) collect() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.awaited.add(c.queued)
	c.queued = c.queued[:0]
}

var errSilent = errors.New("the node has stopped answering on this connection")

// receive handles replies until the connection is of no more use. The requests on
// a silent one have long gone elsewhere; closing it frees their memory, and gets a
// healed network a new connection sooner than TCP would revive the old.
func (c *conn) receive(rc *receiver) error {
	for owed := false; ; owed = c.awaited.len() > 0 {
		c.socket.SetReadDeadline(time.Now().Add(rc.client.giveUpAfter()))
		before := c.socket.received
		if err := c.receiveUntilDeadline(rc); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if c.collect(); owed && c.socket.received == before || c.awaited.len() > maxAwaited {
			return errSilent
		}
	}
}

func (c *conn) receiveUntilDeadline(rc *receiver) error {
	for clocked := int64(-1); ; {
		r, err := c.socket.next()
		if err != nil {
			return err
		}
		first := clocked != c.socket.received // of those that one read brought
		if first {
			clocked, rc.now = c.socket.received, rc.client.now()
			c.node.heard.Store(int64(rc.now))
			c.collect()
		}
		if r.Next().Kind == '>' {
			rc.push(r)
			continue
		}
		tag := r.Next().N
		if c.awaited.beyond(tag) {
			c.collect()
		}
		x := c.awaited.find(tag)
		if x == nil {
			return errMalformed
		}
		if first {
			c.pace.note(c.awaited.len(), rc.now-x.sent)
		}
		if err := rc.reply(x, r); err != nil {
			return err
		}
		c.awaited.remove(x)
	}
}

// giveUpAfter is how long a connection may take to open, or to say anything that it owes.
func (c *Client) giveUpAfter() time.Duration { return max(10*c.electionTimeout, 2*time.Second) }
