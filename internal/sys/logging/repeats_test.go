package logging

import (
	"strconv"
	"testing"
	"time"
)

func TestRepeatsAreBoundedAndForgotten(t *testing.T) {
	var r Repeats
	now, lines := time.Now(), 0
	for i := range maxSources + 1000 {
		if _, due := r.Count(now, strconv.Itoa(i)); due {
			lines++
		}
	}
	if lines != maxSources+10 || len(r.counts) != maxSources+1 {
		t.Errorf("%d lines for %d sources", lines, len(r.counts))
	}
	if times, due := r.Count(now.Add(repeatWindow), "0"); times != 1 || !due {
		t.Errorf("a minute later: %d times, due %v", times, due)
	}
}
