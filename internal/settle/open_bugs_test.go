package settle

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// Nothing fails. The guarantees allow a burst about 500 ms.
func TestWritesAreServedOrRefusedInTimeAsASurgeBegins(t *testing.T) {
	long(t)
	open := mark.OpenBug(t, "K43", "the slowest write took")
	const largeWrite, rate = 132, 10 // the cost of 16 KiB, and the capacity with that
	f := newFleet(5, 64)
	f.delay, f.writeCost = 10*ms, largeWrite
	for range 200 {
		f.join(0)
	}
	if got, _ := f.offer(rate/2, time.Second); got.slowestWrite > 2*electionTimeout {
		t.Fatalf("before the surge: %+v", got)
	}
	if got, _ := f.offer(10*rate, 2*time.Second); got.slowestWrite > 3*electionTimeout {
		open.Errorf("the slowest write took %v", got.slowestWrite)
	}
}
