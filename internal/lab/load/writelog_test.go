package load

import (
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestAWriteLogIsReadBack(t *testing.T) {
	path := filepath.Join(t.TempDir(), "writes.csv")
	log, err := CreateWriteLog(path)
	if err != nil {
		t.Fatal(err)
	}
	due := time.UnixMicro(1_900_000_000_000_001)
	want := []Write{{Group: 63, Committed: true, Due: due, Took: 1500 * time.Microsecond, SendDelay: time.Millisecond}, {Due: due, Took: Never}}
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
