package arrival

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/uptime"
)

// The clock of leases is the monotonic clock, plus the time that this is known to have missed. The machine's
// boot clock shows a suspension. A pause that stops that too is shown by other machines: see [lease.Witness].
var (
	epoch      = time.Now()
	epochBoot  = uptime.Millis()
	lastSkip   atomic.Pointer[skip] // nil if there has been none
	wallOffset atomic.Int64         // of the wall clock, when the boot clock was last read

	skipping  sync.Mutex
	suspended time.Duration // as far as it has been counted
)

// A skip is a jump of the clock.
type skip struct {
	to    time.Duration
	total time.Duration // of all so far
}

// Now reads the clock by which this process times leases.
func Now() time.Duration { return At(time.Now()) }

// At returns [Now], given a reading that has just been taken.
func At(t time.Time) time.Duration {
	elapsed := t.Sub(epoch)
	// The boot clock costs a system call. The wall clock is free, and a suspension moves that too.
	offset := t.UnixNano() - int64(elapsed)
	if time.Duration(offset-wallOffset.Load()).Abs() > precision {
		countSuspension(uptime.Millis())
		wallOffset.Store(offset)
	}
	return elapsed + Missed()
}

// Elapsed reads the monotonic clock alone, for which others may take this process as a witness.
func Elapsed() time.Duration { return time.Since(epoch) }

// Missed returns how much has been added to the monotonic clock.
func Missed() time.Duration {
	if s := lastSkip.Load(); s != nil {
		return s.total
	}
	return 0
}

// SetMissed raises [Missed] to total.
func SetMissed(total time.Duration) {
	if total > Missed() {
		skipping.Lock()
		defer skipping.Unlock()
		skipTo(max(total, Missed()))
	}
}

func skipTo(total time.Duration) { lastSkip.Store(&skip{to: Elapsed() + total, total: total}) }

func countSuspension(bootMillis int64) {
	skipping.Lock()
	defer skipping.Unlock()
	more := time.Duration(bootMillis-epochBoot)*time.Millisecond - Elapsed() - suspended
	if more > precision {
		suspended += more
		skipTo(Missed() + more)
	}
}

// ago returns the earliest time that the kernel can mean by so long before now. Its timers miss what the monotonic clock does.
func ago(now, d time.Duration) time.Duration {
	if s := lastSkip.Load(); s != nil && now-d <= s.to+precision {
		return now - d - s.total
	}
	return now - d
}
