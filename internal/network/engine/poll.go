package engine

import (
	"sync"
	"sync/atomic"
	"time"

	rawsocket "github.com/tallyhoe/verdict/internal/network/socket"
	"github.com/tallyhoe/verdict/internal/settle"
)

// This file lets a caller's loop read and write the connections, in place of their own goroutines.
// A request then stays in one processor's cache from its start to its callback, and no thread is woken for it.
//
// A connection's goroutine lends it after a batch of replies, and takes it back when the polls stop or one meets an error.

const (
	// pollLapse is the time without a poll after which connections are taken back.
	// It is less than a node may be quiet before it is pinged.
	pollLapse = 5 * time.Millisecond

	// readsPerPoll bounds the time that one connection takes from the others.
	readsPerPoll = 4
)

// polls tracks whether a Client is being polled.
type polls struct {
	mu     sync.Mutex
	timer  *time.Timer
	lapsed atomic.Pointer[chan struct{}] // closed when the polls stop; nil while there are none
	ended  func()                        // is then called
}

func (p *polls) goOn() bool { return p.lapsed.Load() != nil }

// grace returns for how long the alarm is to leave a tick to a poll.
// On another thread, a tick takes the group's memory and lock from the caller's loop.
func (p *polls) grace() time.Duration {
	if !p.goOn() {
		return 0
	}
	return pollLapse / 2
}

func (p *polls) renew() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lapsed.Load() == nil {
		p.lapsed.Store(new(make(chan struct{})))
	}
	if p.timer == nil {
		p.timer = time.AfterFunc(pollLapse, p.lapse)
	} else {
		p.timer.Reset(pollLapse)
	}
}

func (p *polls) lapse() {
	p.mu.Lock()
	if lapsed := p.lapsed.Swap(nil); lapsed != nil {
		close(*lapsed)
	}
	p.mu.Unlock()
	p.ended()
}

// A polledReader is a connection's reading side, while polls have it. Its lock is taken before a group's.
type polledReader struct {
	mu     sync.Mutex
	rc     *receiver     // nil once the polls have ended
	err    error         // that a poll has met
	failed chan struct{} // closed when err is set
}

// Poll handles the replies that have arrived, calls step, and writes the commands that wait.
func (c *Client) Poll(step func()) {
	c.polls.renew()
	for conn := range c.conns {
		if conn.readPolled() {
			c.polls.renew()
		}
	}
	c.alarm.take(c.Now(), func(i int) { c.groups[i].tick() })
	step()
	now := c.Now()
	c.bundles.sendAll(now)
	for conn := range c.conns {
		conn.writePolled(now)
	}
	c.polls.renew()
}

// EndPolls has the connections taken back at once.
func (c *Client) EndPolls() { c.polls.lapse() }

// conns yields every connection but those for cancellations.
func (c *Client) conns(yield func(*conn) bool) {
	for _, n := range c.directory.Load().nodes {
		for i := range n.conns {
			if conn := n.conns[i].Load(); conn != nil && !yield(conn) {
				return
			}
		}
	}
}

// leaveToPolls leaves c to the polls for as long as they go on, and returns any error that they have met.
// Only TCP, with or without TLS, can be read without waiting. Cancellations wait for no poll.
func (c *conn) leaveToPolls(rc *receiver) error {
	lapsed := rc.client.polls.lapsed.Load()
	tcp := rawsocket.Below(c.socket.Conn)
	if lapsed == nil || tcp == nil || c.node.isExpress() {
		return nil
	}
	l := &polledReader{rc: rc, failed: make(chan struct{})}
	tcp.WakeAt(ampleReadBuffer)
	c.polledReader.Store(l)
	select {
	case <-*lapsed:
	case <-l.failed:
	}
	c.polledReader.Store(nil)
	tcp.WakeAt(1)
	c.mu.Lock()
	c.startFlush()
	c.mu.Unlock()

	l.mu.Lock()
	defer l.mu.Unlock()
	l.rc = nil
	return l.err
}

// readPolled handles the replies that have arrived, if polls have c, and reports whether there were any bytes.
func (c *conn) readPolled() bool {
	l := c.polledReader.Load()
	if l == nil || !l.mu.TryLock() {
		return false
	}
	defer l.mu.Unlock()
	if l.rc == nil || l.err != nil {
		return false
	}
	before := c.socket.received
	for more, reads := true, 0; more && reads < readsPerPoll; reads++ {
		r, err := c.socket.arrived()
		if r != nil {
			err = c.receiveBatch(l.rc, r)
		}
		if err != nil {
			l.err = err
			close(l.failed)
			break
		}
		more = c.socket.filled
	}
	return c.socket.received > before
}

// writePolled writes what waits, if polls have c and its pace allows.
func (c *conn) writePolled(now settle.Time) {
	if c.polledReader.Load() == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.out) > 0 && !c.flushing && now >= c.nextWrite {
		c.nextWrite = now + c.linger(now)
		c.offer()
	}
}
