package load

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/history"
)

func TestWhenAWriteCountsAsHeld(t *testing.T) {
	const ms = time.Millisecond
	timed := client.Attempt{Sent: 5 * ms, Ended: 8 * ms}
	for name, c := range map[string]struct {
		outcome client.Outcome
		want    history.Part
	}{
		"one attempt":            {client.Outcome{Status: client.Committed, Attempts: 1, SlowestAttempt: timed}, history.Part{From: 5 * ms, Until: Never}},
		"an earlier verdict":     {client.Outcome{Status: client.Committed, Attempts: 2, Refusals: 1, SlowestAttempt: timed}, history.Part{From: 5 * ms, Until: 8 * ms}},
		"no connection":          {client.Outcome{Status: client.NotApplied, Attempts: 2}, history.Part{}},
		"committed, but untimed": {client.Outcome{Status: client.Committed, Attempts: 1}, history.Part{Until: Never}},
		"in doubt, and untimed":  {client.Outcome{Status: client.Unknown, Attempts: 1}, history.Part{Until: Never}},
	} {
		if got := HeldPart(&c.outcome); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
