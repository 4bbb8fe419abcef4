// Package connlimit bounds the connections that have yet to show who they are,
// and divides a node's open files among its ports.
package connlimit

import (
	"container/list"
	"io"
	"sync"
	"time"
)

// A Limiter holds at most Size connections. When it is full the oldest is closed,
// so idlers cannot keep a newcomer out.
type Limiter struct {
	Size    int
	Timeout time.Duration // after which a connection is closed; 0 for never

	mu    sync.Mutex
	conns list.List
}

// Enter seats c, whose Close must not block. leave may be called more than once.
func (l *Limiter) Enter(c io.Closer) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.trim(l.Size - 1)
	seat := l.conns.PushBack(c)
	var timer *time.Timer
	if l.Timeout > 0 {
		timer = time.AfterFunc(l.Timeout, func() { c.Close() })
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.conns.Remove(seat)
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

// trim closes the oldest connections, until at most n are left.
func (l *Limiter) trim(n int) {
	for l.conns.Len() > n {
		l.conns.Remove(l.conns.Front()).(io.Closer).Close()
	}
}

// Len returns the number of connections held.
func (l *Limiter) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conns.Len()
}
