package socket

import (
	"cmp"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

// ErrNoInput is what a Read returns instead of waiting. TLS goes on after it, as after a timeout.
var ErrNoInput error = noInput{}

type noInput struct{}

func (noInput) Error() string   { return "no input has come yet" }
func (noInput) Timeout() bool   { return true }
func (noInput) Temporary() bool { return true }

// Attach has loops watch c in the runtime's place. Nothing else may use c meanwhile.
func (c *Conn) Attach(loops *reactor.Pool) {
	p := &polled{local: c.LocalAddr(), remote: c.RemoteAddr()}
	p.in.changed, p.out.changed = make(chan struct{}, 1), make(chan struct{}, 1)
	p.in.ready.Store(true)
	p.file = loops.Watch(c.stream, p.notify)
	raw, _ := p.file.SyscallConn()
	p.fd = ^uintptr(0) // which no call takes, if the socket is closed already
	raw.Control(func(fd uintptr) { p.fd = fd })
	c.stream, c.raw, c.polled = p, rawPolled{p}, p
}

// SetReader names the task that reads from an attached c, and wakes it. So do input, the read deadline and Close.
// From now on a Read returns [ErrNoInput] rather than wait. With nil, it waits again.
func (c *Conn) SetReader(t *reactor.Task) {
	c.polled.in.task.Store(t)
	if t != nil {
		t.Wake()
	}
}

// Unattended reports whether input, or its end, may have come that the reader has yet to look at. Any goroutine may call it.
func (c *Conn) Unattended() bool { return c.polled != nil && c.polled.in.ready.Load() }

// MayHaveEnded reports false if the end of the input had not come when the loops last looked. It costs no system call.
func (c *Conn) MayHaveEnded() bool { return c.polled == nil || c.polled.unsure.Load() }

// A polled is a socket whose readiness comes from a [reactor.Pool]. A read that leaves room in
// its buffer has emptied the socket, so the next needs no system call to find that there is no input.
type polled struct {
	// fd is that of file, whose own Control is three more misses of the cache away.
	fd     uintptr
	inUse  sync.RWMutex // is read-locked while it is used, so that Close does not give it to another socket meanwhile
	closed atomic.Bool
	unsure atomic.Bool // see [reactor.Unsure]

	in, out direction

	file          reactor.Watched
	local, remote net.Addr
}

// A direction is the state of a socket's input or of its output.
type direction struct {
	task    atomic.Pointer[reactor.Task] // see [Conn.SetReader]
	ready   atomic.Bool
	waiting atomic.Bool
	changed chan struct{}

	expired atomic.Bool
	mu      sync.Mutex
	timer   *time.Timer
}

func (d *direction) wake() {
	if d.waiting.Load() {
		select {
		case d.changed <- struct{}{}:
		default:
		}
	}
	if t := d.task.Load(); t != nil {
		t.Wake()
	}
}

func (d *direction) setDeadline(t time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.timer != nil {
		d.timer.Stop()
	}
	wait := time.Until(t)
	d.timer = nil
	d.expired.Store(!t.IsZero() && wait <= 0)
	if d.expired.Load() {
		d.wake()
	} else if !t.IsZero() {
		var own *time.Timer
		own = time.AfterFunc(wait, func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			if d.timer == own {
				d.expired.Store(true)
				d.wake()
			}
		})
		d.timer = own
	}
}

func (p *polled) notify(events reactor.Events) {
	if events&reactor.Unsure != 0 {
		p.unsure.Store(true)
	}
	if events&reactor.Readable != 0 {
		p.in.ready.Store(true)
		p.in.wake()
	}
	if events&reactor.Writable != 0 {
		p.out.ready.Store(true)
		p.out.wake()
	}
}

// do calls attempt until that succeeds, or there is a reason to give up.
func (p *polled) do(d *direction, attempt func(fd uintptr) bool) error {
	for {
		switch {
		case p.closed.Load():
			return net.ErrClosed
		case d.expired.Load():
			return os.ErrDeadlineExceeded
		}
		if d.ready.Swap(false) || d == &p.out || p.unsure.Load() {
			done := false
			err := p.control(func(fd uintptr) { done = attempt(fd) })
			if done || err != nil {
				return err
			}
		}
		if d.task.Load() != nil {
			return ErrNoInput
		}
		if d == &p.out {
			p.file.WatchOutput()
		}
		d.waiting.Store(true)
		if !d.ready.Load() && !d.expired.Load() && !p.closed.Load() {
			<-d.changed
		}
		d.waiting.Store(false)
	}
}

// control calls f, which must not block, unless p is closed.
func (p *polled) control(f func(fd uintptr)) error {
	p.inUse.RLock()
	defer p.inUse.RUnlock()
	if p.closed.Load() {
		return net.ErrClosed
	}
	f(p.fd)
	return nil
}

// Read is never called, since a [Conn] has its own.
func (p *polled) Read([]byte) (int, error) { return 0, syscall.ENOSYS }

func (p *polled) Write(b []byte) (n int, err error) {
	failed := p.do(&p.out, func(fd uintptr) bool {
		for n < len(b) && err == nil {
			var wrote int
			wrote, err = writev(fd, [][]byte{b[n:]})
			n += max(wrote, 0)
		}
		if err == syscall.EAGAIN {
			err = nil
			return false
		}
		return true
	})
	return n, cmp.Or(failed, err)
}

func (p *polled) CloseWrite() (err error) {
	closed := p.control(func(fd uintptr) { err = closeWrite(fd) })
	return cmp.Or(closed, err)
}

func (p *polled) Close() error {
	if p.closed.Swap(true) {
		return net.ErrClosed
	}
	p.inUse.Lock()
	err := p.file.Close()
	p.inUse.Unlock()
	p.SetDeadline(time.Now()) // which wakes whoever waits, and stops the timers
	return err
}

func (p *polled) SetDeadline(t time.Time) error {
	p.in.setDeadline(t)
	p.out.setDeadline(t)
	return nil
}

func (p *polled) SetReadDeadline(t time.Time) error     { p.in.setDeadline(t); return nil }
func (p *polled) SetWriteDeadline(t time.Time) error    { p.out.setDeadline(t); return nil }
func (p *polled) LocalAddr() net.Addr                   { return p.local }
func (p *polled) RemoteAddr() net.Addr                  { return p.remote }
func (p *polled) SyscallConn() (syscall.RawConn, error) { return rawPolled{p}, nil }

type rawPolled struct{ p *polled }

func (r rawPolled) Control(f func(uintptr)) error    { return r.p.control(f) }
func (r rawPolled) Read(f func(uintptr) bool) error  { return r.p.do(&r.p.in, f) }
func (r rawPolled) Write(f func(uintptr) bool) error { return r.p.do(&r.p.out, f) }
