package tally

import (
	"testing"
	"time"
)

func TestABucketTakesItsBoundAndNoMore(t *testing.T) {
	want := map[time.Duration]int{0: 0, 1000 * time.Hour: Bounds}
	for i := range Bounds {
		want[Bound(i)], want[Bound(i)+1] = i, i+1
	}
	for d, bucket := range want {
		var h Histogram
		if h.Observe(d); h.Counts[bucket] != 1 {
			t.Errorf("%v is not in bucket %d: %v", d, bucket, h.Counts)
		}
	}
}

func TestOnlyTheLatestEventsAreKept(t *testing.T) {
	var tally Tally
	for at := range int64(3 * maxEvents) {
		tally.Note(Event{At: at})
	}
	if got := tally.Events; len(got) != maxEvents || got[0].At != 2*maxEvents {
		t.Errorf("kept %v", got)
	}
}
