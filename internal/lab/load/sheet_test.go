package load

import (
	"bytes"
	"testing"
	"time"
)

func TestASheetGivesTheSameHistogram(t *testing.T) {
	var s sheet
	var direct Latencies
	d := dice{1}
	for range 100_000 {
		took := time.Duration(d.IntN(1 << d.IntN(31)))
		s.read.record(took, &s.Read)
		direct.Record(took)
	}
	s.read.record(Never, &s.Read)
	direct.Record(Never)
	got, err := s.complete().Read.MarshalJSON()
	must(t, err)
	want, err := direct.MarshalJSON()
	must(t, err)
	if !bytes.Equal(got, want) {
		t.Errorf("got %.200s\nwant %.200s", got, want)
	}
}
