package capacity

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestALimitCountsLessWhatIsMapped(t *testing.T) {
	const limit = 1 << 50 // so high that it does not hinder the test
	var old unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_DATA, &old); err != nil || old.Cur < limit {
		t.Skip("the process has a limit already")
	}
	if err := unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: limit, Max: old.Max}); err != nil {
		t.Fatal(err)
	}
	defer unix.Setrlimit(unix.RLIMIT_DATA, &old)
	if got := left(unix.RLIMIT_DATA, limit-1<<30, threadStack); got < 1<<28 || got >= 1<<30 {
		t.Errorf("1 GiB below the limit, %d bytes are left", got)
	}
	if own, shared := Own(), Shared(); own <= 0 || own > shared || shared > limit {
		t.Errorf("the process has %d bytes, of the %d that it shares", own, shared)
	}
}
