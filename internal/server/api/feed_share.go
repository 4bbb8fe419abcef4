package api

import (
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/feed"
)

// About what serving the feed takes of a processor.
const (
	pageTime       = 15 * time.Microsecond // for a command and its reply, and again for each read of a replica
	pageByteTime   = 8 * time.Nanosecond
	entryTime      = 500 * time.Nanosecond  // for a replica to look through an entry's changes
	longSearchTime = 200 * time.Microsecond // and through as many as it will for one page
)

const (
	// feedFraction is the part of the processors that the feed's readers share. Go's scheduler has no
	// priorities, so with more they would delay writes: see journal/144-the-feeds-share.md.
	feedFraction = 0.25

	// feedBurst is for how long a share that was not used is kept.
	feedBurst = 10 * tailInterval

	// replicaWeight favours the readers that a tail serves. A read of a replica takes its time from the group's writes.
	replicaWeight = 8
)

// A feedShare is the processor time for the feed's readers. When they want more, they
// wait for it in a fair queue, so that those that want little are hardly delayed.
type feedShare struct {
	processors float64
	queue      cores // has one, for the reader that is next

	mu        sync.Mutex
	usedUntil time.Time
}

func (s *feedShare) setUp(processors int) {
	s.processors, s.queue.free = feedFraction*float64(processors), 1
}

// pay returns once the share has had time for work that took cost. In the queue, that counts weight times.
func (s *feedShare) pay(cost time.Duration, weight int) {
	if s.use(0) > -feedBurst/2 { // the other half is for the queue, so that no reader passes it while it is long
		s.queue.take(weight * int(cost))
		defer s.queue.give()
	}
	if debt := s.use(cost); debt >= time.Millisecond {
		time.Sleep(debt)
	}
}

// use takes cost from the share, and returns for how long that has been used in advance.
func (s *feedShare) use(cost time.Duration) (debt time.Duration) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	debt = max(s.usedUntil.Sub(now), -feedBurst) + time.Duration(float64(cost)/s.processors)
	s.usedUntil = now.Add(debt)
	return debt
}

// searchTime is about what a replica has taken to find a page.
func searchTime(from feed.Position, page feed.Page) time.Duration {
	if !page.Valid() || page.Next().Before(from) {
		return 0
	}
	return min(time.Duration(page.Next().Index-from.Index)*entryTime, longSearchTime)
}
