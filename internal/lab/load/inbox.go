package load

import (
	"sync"
	"sync/atomic"
)

// An inbox holds a worker's finished calls, at most as many as are in flight.
type inbox struct {
	clock clock
	bell  chan struct{} // rings when it ceases to be empty

	// While the worker polls, it collects right after the answers, and one reading of the clock dates them all.
	polled atomic.Bool

	mu sync.Mutex
	endings
}

type endings struct {
	calls     []ending
	sightings []sighting // of those calls, in their order
}

// An ending is a finished call. That of a read may bring its answer along. The call has left the cache by
// then, and the worker can fetch it ahead of time, where the target would have to wait for it.
type ending struct {
	call      *Call
	at        moment // zero if the worker polls
	sightings int    // zero if the answer is in the call
}

// put adds c. If it has been served, its values may come as seen.
func (in *inbox) put(c *Call, seen []sighting) {
	e := ending{call: c, sightings: len(seen)}
	if !in.polled.Load() {
		e.at = in.clock.now()
	}
	in.mu.Lock()
	in.calls = append(in.calls, e)
	in.sightings = append(in.sightings, seen...)
	first := len(in.calls) == 1
	in.mu.Unlock()
	if first {
		select {
		case in.bell <- struct{}{}:
		default:
		}
	}
}

// swap returns the finished calls, and takes the memory of an earlier batch.
func (in *inbox) swap(used endings) endings {
	in.mu.Lock()
	defer in.mu.Unlock()
	batch := in.endings
	in.endings = endings{used.calls[:0], used.sightings[:0]}
	return batch
}
