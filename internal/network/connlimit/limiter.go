// Package connlimit bounds the connections that have yet to show who they are,
// and divides a node's open files among its ports.
package connlimit

import (
	"container/list"
	"io"
	"sync"
	"time"
)

// A Limiter holds at most Size connections. When it is full the oldest is closed, so idlers cannot keep a newcomer
// out. But a crowd would then push each other out before any had logged in. So of those who find it full, as many
// as fill a quarter of the seats are safe for a while.
type Limiter struct {
	Size    int
	Timeout time.Duration // after which a connection is closed; 0 for never

	mu            sync.Mutex
	safe, exposed list.List // of *seat, oldest first
}

// timeToLogIn covers a handshake and a login from the other side of the world.
const timeToLogIn = 2 * time.Second

type seat struct {
	io.Closer
	taken time.Time
}

// Enter seats c, whose Close must not block. leave may be called more than once.
func (l *Limiter) Enter(c io.Closer) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	row, crowded := &l.exposed, l.len() >= l.Size
	l.trim(l.Size - 1)
	if crowded && l.safe.Len() < l.Size/4 {
		row = &l.safe
	}
	place := row.PushBack(&seat{c, time.Now()})
	var timer *time.Timer
	if l.Timeout > 0 {
		timer = time.AfterFunc(l.Timeout, func() { c.Close() })
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		row.Remove(place)
		if timer != nil {
			timer.Stop()
		}
	}
}

// Resize changes the Size of a Limiter that is in use.
func (l *Limiter) Resize(size int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Size = size
	l.trim(size)
}

// trim closes connections, until at most n are left.
func (l *Limiter) trim(n int) {
	for l.len() > n {
		row := &l.exposed
		if first := l.safe.Front(); first != nil && (l.safe.Len() > l.Size/4 || time.Since(first.Value.(*seat).taken) >= timeToLogIn) {
			row = &l.safe
		}
		row.Remove(row.Front()).(*seat).Close()
	}
}

// Len returns the number of connections held.
func (l *Limiter) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.len()
}

func (l *Limiter) len() int { return l.safe.Len() + l.exposed.Len() }
