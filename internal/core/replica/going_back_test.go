package replica

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// Release 2cad112 resumes at one term and 16 indexes for each millisecond of the clock.
func TestPositionsRiseInARestoreByTheOldRelease(t *testing.T) {
	open := mark.OpenBug(t, "M121", "the old release resumes below")
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	state := kv.New(0, kv.Heap, 1)
	defer state.Close()
	at := Reopen(state, message.EntryID{}, now.UnixMilli(), 0)
	later := uint64(now.Add(24 * time.Hour).UnixMilli())
	if later <= at.Term || later*16 <= at.Index {
		open.Errorf("a day later, the old release resumes below %+v", at)
	}
}
