package kv

import "testing"

// The clocks were a minute slow when the backup was taken, and it is restored at once, by clocks that are right.
func TestARestoreEndsNoHoldBecauseGroupTimeLagged(t *testing.T) {
	const ttl, lag = 30_000, 60_000
	d := newDriver(Heap)
	d.do(set(seat(0), []byte("mine"), ttl))
	restored, err := load(Heap, chunksOf(d.State, ChunkSize))
	must(t, err)
	restored.Reopen(epoch+lag, 1<<10)
	equal(t, "the time left", restored.NextExpiry()-restored.Stopwatch(), ttl)
}
