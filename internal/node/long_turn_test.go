package node

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// A FAILFAST write that is not taken is refused after half a timeout of running time. A turn
// that works for so long must count in full, or the refusal comes late, and no metric shows it.
func TestALongTurnCountsAsRunningTime(t *testing.T) {
	bug := mark.OpenBug(t, "P1", "of running time")
	nodes, _ := startNodes(t, 1, 1)
	l, work := &nodes[0].loop, nodes[0].settings.ElectionTimeout/2
	counted := make(chan time.Duration, 1)
	l.inbox.post(func() {
		before := l.now.Running
		for began := time.Now(); time.Since(began) < work; {
		}
		l.readClocks()
		counted <- l.now.Running - before
	})
	if got := <-counted; got < work {
		bug.Errorf("a turn that worked for %v counted as %v of running time", work, got)
	}
}
