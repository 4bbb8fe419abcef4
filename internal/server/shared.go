package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// sharedCalls is how many calls a second one shared question may cost. Each has a handshake of its own.
	sharedCalls = 500
	// sharedBurst is how many runs need not wait for that, so that a lone operator never does.
	sharedBurst = 4
)

// A shared is a question to every node that any reader may ask, however often. Those who ask
// during one run share the next. So each gets a result that was gathered after it asked.
type shared[T any] struct {
	begun atomic.Uint64 // runs

	mu     sync.Mutex // held during a run
	pace   *rate.Limiter
	result T
}

// ask returns the result of a run that calls so many nodes. The caller must not change it.
func (s *shared[T]) ask(ctx context.Context, nodes int, run func(context.Context) T) T {
	before := s.begun.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.begun.Load() != before {
		return s.result
	}
	if s.pace == nil {
		s.pace = rate.NewLimiter(sharedCalls, sharedBurst)
	}
	s.pace.SetLimit(sharedCalls / rate.Limit(max(nodes, 1)))
	time.Sleep(s.pace.Reserve().Delay())
	s.begun.Add(1)
	// If this asker left, the others would be told that every node is down.
	s.result = run(context.WithoutCancel(ctx))
	return s.result
}
