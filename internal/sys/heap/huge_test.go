package heap

import (
	"slices"
	"testing"
	"time"
)

func TestCopiesToHugePagesLeaveTheProcessMostOfItsTime(t *testing.T) {
	const slowCopy = 12 * time.Millisecond
	var moved []uintptr
	owed := time.Duration(0)
	h := hugePages{
		collapse: func(at uintptr) time.Duration {
			if owed > 0 {
				t.Errorf("range %d is copied %v too soon", at, owed)
			}
			moved, owed = append(moved, at), 10*slowCopy
			return slowCopy
		},
		rest: func(d time.Duration) bool {
			owed -= d
			return true
		},
	}
	for _, pass := range []struct {
		what       string
		full, want []uintptr
	}{
		{"more than a pass has time for", []uintptr{1, 2, 3, 4}, []uintptr{1, 2, 3}},
		{"the rest", []uintptr{1, 2, 3, 4}, []uintptr{4}},
		{"one has been given back", []uintptr{1, 3, 4}, nil},
		{"it is in use again", []uintptr{1, 2, 3, 4}, []uintptr{2}},
	} {
		moved = nil
		h.extend(pass.full, 3*restFactor*slowCopy)
		if !slices.Equal(moved, pass.want) {
			t.Errorf("%s: moved %v, want %v", pass.what, moved, pass.want)
		}
	}
}
