package settle

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
)

func TestNothingIsRefusedBelowCapacityOnANetworkThatHasBecomeSlow(t *testing.T) {
	long(t)
	open := mark.OpenBug(t, "K44", "calls were refused")
	f := newFleet(1, 1)
	f.delay = 3 * ms
	for range 4 {
		f.join(0)
	}
	if got, _ := f.offer(capacity/2, time.Second); got.failed > 0 {
		t.Fatalf("on the fast network: %+v", got)
	}
	f.way = 400 * ms
	f.offer(capacity/2, 3*time.Second)
	if got, longest := f.offer(capacity/2, time.Second); got.failed > 0 {
		open.Errorf("%d calls were refused, with a queue of %d ms at the node", got.failed, longest)
	}
}
