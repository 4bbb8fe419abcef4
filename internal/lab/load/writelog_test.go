package load

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

func TestAWriteLogIsReadBack(t *testing.T) {
	path := filepath.Join(t.TempDir(), "writes.csv")
	log, err := CreateWriteLog(path)
	if err != nil {
		t.Fatal(err)
	}
	due := time.UnixMicro(1_900_000_000_000_001)
	want := []Write{{Group: 63, Committed: true, Due: due, Took: 1500 * time.Microsecond, SendDelay: time.Millisecond}, {Due: due, Took: Never}}
	want[0].Held, want[0].EndsHold = history.Part{From: 1100 * time.Microsecond, Until: 1400 * time.Microsecond}, true
	want[1].Held.Until = Never
	for _, w := range want {
		log.Add(w)
	}
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadWriteLog(path); err != nil || !slices.Equal(got, want) {
		t.Fatalf("read %v, %v; want %v", got, err, want)
	}
}
