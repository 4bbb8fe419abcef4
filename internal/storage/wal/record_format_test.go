package wal

import (
	"bytes"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
)

// Logs of version 4 were written before the stopwatch had a slack, and must stay readable.
func TestAStopwatchWithoutSlackIsEncodedAsItFirstWas(t *testing.T) {
	var r record
	r.head.State.Stopwatch = disk.Stopwatch{Epoch: 3, Term: 5, Started: -7}
	want := []byte{0, 16, 0, 0, 0, 0, 0, 0, 0, 0, 3, 5, 13}
	if got := r.appendTo(nil); !bytes.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
