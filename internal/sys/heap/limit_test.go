package heap

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

// A limit below what is live would make the collector run all the time.
func TestTheLimitFollowsWhatIsLive(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	expect := func(least, most uint64) {
		t.Helper()
		for began := time.Now(); ; time.Sleep(time.Millisecond) {
			runtime.GC()
			if _, limit := limits(limitFloor); least <= limit && limit <= most {
				return
			} else if time.Since(began) > time.Minute {
				t.Fatalf("the limit is %d MiB, not %d to %d", limit>>20, least>>20, most>>20)
			}
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go limitGarbage(ctx, limitFloor)
	expect(limitFloor, limitFloor)

	const size = 1 << 30
	buffer := make([]byte, size) // never touched, so it takes no real memory
	expect(size+size/10, size+size/4)
	runtime.KeepAlive(buffer)

	// Under a limit that is below what the process holds, whoever allocates next must give the difference back.
	runtime.GC()
	if want, _ := limits(limitFloor); want+size/64 < measure().held {
		t.Errorf("the limit falls to %d MiB while more is held", want>>20)
	}
	debug.FreeOSMemory()
	expect(limitFloor, limitFloor)

	cancel()
	expect(math.MaxInt64, math.MaxInt64)
}
