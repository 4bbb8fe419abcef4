package settle

import (
	"fmt"
	"testing"
	"time"
)

// A node that spends 67 ms of each batch on packets serves 60 requests a millisecond to a closed loop whose rounds take 133 ms.
const packetTime, packetCapacity = 67, capacity / 2

// thinSale returns a sale in which reading one packet from every connection takes packetTime.
func thinSale(clients int) *fleet {
	f := newFleet(5, 64)
	f.delay, f.packetCost = 5*ms, packetTime*capacity*meanCost/(5*clients)
	for range clients {
		f.join(0)
	}
	f.offer(packetCapacity/2, time.Second)
	return f
}

func TestClientsDoNotRefuseWhatLargerPacketsWouldCarry(t *testing.T) {
	long(t)
	const rate = packetCapacity * 8 / 10
	for name, trouble := range map[string]func(*fleet) tally{
		"a pause of 500 ms": func(f *fleet) (_ tally) { f.stall(500 * ms); return },
		"a slow network":    func(f *fleet) (_ tally) { f.way = 300 * ms; return },
		"a failover":        func(f *fleet) tally { return f.failover(rate, 100*ms) },
	} {
		for _, clients := range []int{200, 470} {
			t.Run(fmt.Sprint(name, ", ", clients, " clients"), func(t *testing.T) {
				t.Parallel()
				f := thinSale(clients)
				all, _ := f.offer(rate, time.Second)
				all.add(trouble(f))
				after, _ := f.offer(rate, 3*time.Second)
				if all.add(after); all.failed > 0 || all.lastVerdict > 2*electionTimeout {
					t.Errorf("%+v", all)
				}
			})
		}
	}
}

func TestASurgeFromThinClientsIsServedInLargePacketsAndRefusedAtTheDoor(t *testing.T) {
	long(t)
	f := thinSale(200)
	f.offer(3*packetCapacity, 2*time.Second)
	got := f.failover(3*packetCapacity, 100*ms)
	if got.served < packetCapacity*1100*9/10 || got.lastVerdict > 2*electionTimeout || 10*got.failedLate > got.failed {
		t.Errorf("%+v", got)
	}
}
