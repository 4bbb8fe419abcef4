package front

import (
	"testing"
	"time"
)

func TestALinkIsSharedOnlyIfManyConnectionsWait(t *testing.T) {
	mean := func(connections, waiting int64) time.Duration {
		var l sharedLink
		for i := range 100 * connections {
			var wait time.Duration
			if i%connections < waiting {
				wait = time.Minute
			}
			l.add(wait, connections)
		}
		return l.wait()
	}
	if got := mean(100, 50); got < longestSharedWait/3 {
		t.Errorf("half of the connections wait, and the link's queue is %v", got)
	}
	if few, many := mean(4, 1), mean(100, 1); few != 0 || many > queueStep {
		t.Errorf("one connection waits, and the queue is %v among 4, and %v among 100", few, many)
	}
}
