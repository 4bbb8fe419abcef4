package server

import (
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
)

// workRates lets concurrent reports share the meters of this node's replicas.
type workRates struct {
	mu     sync.Mutex
	meters placement.Meters
	last   time.Time
}

func (w *workRates) set(replicas []placement.Replica) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	w.meters.SetRates(replicas, now.Sub(w.last))
	w.last = now
}
