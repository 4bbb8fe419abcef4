package relay

import (
	"sync/atomic"
	"time"
)

const roundMemory = time.Second

// rounds remembers the longest time that a served batch has lately taken. A race can lose one, which the next makes good.
type rounds struct{ took, ended atomic.Int64 }

func (r *rounds) note(sent, now time.Duration) {
	if now-sent > r.longest(now) {
		r.took.Store(int64(now - sent))
		r.ended.Store(int64(now))
	}
}

func (r *rounds) longest(now time.Duration) time.Duration {
	if now-time.Duration(r.ended.Load()) > roundMemory {
		return 0
	}
	return time.Duration(r.took.Load())
}
