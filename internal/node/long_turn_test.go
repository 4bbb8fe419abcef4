package node

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/cputime"
)

// A node refuses a FAILFAST write that has waited for half an election timeout of running time.
// If its own work does not count, that refusal is late just when it is needed.
func TestALongTurnCountsAsRunningTime(t *testing.T) {
	if cputime.Used() == 0 {
		t.Skip("this system cannot tell work from a pause")
	}
	nodes, _ := startNodes(t, 1, 1)
	l, work := &nodes[0].loop, nodes[0].settings.ElectionTimeout/2
	counted := make(chan time.Duration, 1)
	l.inbox.post(func() {
		before := l.now.Running
		for began, used := time.Now(), cputime.Used(); time.Since(began) < work || cputime.Used()-used < work; {
		}
		l.readClocks()
		counted <- l.now.Running - before
	})
	if got := <-counted; got < work {
		t.Errorf("a turn that worked for %v counted as %v of running time", work, got)
	}
}

func TestAPauseInATurnDoesNotCountAsRunningTime(t *testing.T) {
	l := &loop{node: new(Node), started: time.Now()}
	l.node.settings.ElectionTimeout = time.Hour
	l.work.used = cputime.Used()
	l.started = l.started.Add(-time.Hour)
	if l.readClocks(); l.now.Running != 2*l.node.settings.Tick() {
		t.Errorf("an hour without work counted as %v", l.now.Running)
	}
}
