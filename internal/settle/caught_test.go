package settle

import (
	"testing"
	"time"
)

func TestAnOverloadedClientTakesNothingNewUntilWhatWasCaughtHasEnded(t *testing.T) {
	f := newFleet(3, 1)
	gw := f.join(0)
	c := gw.callers[0]
	f.offer(3*capacity, time.Second)
	f.dead, f.elected = 1, f.now
	c.Leader(f.now, 2, f.term+1, 2)
	c.cfg.MaxPending = c.pending.len
	refusing := 0
	for ; c.pending.first != nil && c.pending.first.elected != 0; f.offer(3*capacity, ms) {
		if !c.lastingOverload() {
			continue
		}
		refusing++
		before := c.pending.len
		if gw.submit(1); c.pending.len > before {
			t.Fatalf("it took a request %v after the election", f.now-f.elected)
		}
	}
	if got, _ := f.offer(3*capacity, time.Second); refusing == 0 || got.served < 900*capacity {
		t.Errorf("it refused all for %d ms, and was then served %d requests in a second", refusing, got.served)
	}
}

func TestAtMaxPendingTheDriverMayRefuseOnlyIfThereIsALongQueue(t *testing.T) {
	for most, want := range map[int]bool{10: false, 10_000: true} {
		f := newFleet(1, 1)
		gw := f.join(0)
		gw.callers[0].cfg.MaxPending = most
		gw.submit(most)
		if got := gw.callers[0].FullUntil(f.now) != 0; got != want {
			t.Errorf("with %d pending: %v", most, got)
		}
	}
}
