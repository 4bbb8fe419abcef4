package node

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/sys/cputime"
)

// A node refuses a FAILFAST write that has waited for half an election timeout of running time.
// If its own work does not count, that refusal is late just when it is needed.
func TestALongTurnCountsAsRunningTime(t *testing.T) {
	if cputime.Used() == 0 {
		t.Skip("this system cannot tell work from a pause")
	}
	nodes, _ := startNodes(t, 1, 1)
	n, work := nodes[0], nodes[0].electionTimeout()/2
	counted := make(chan time.Duration, 1)
	n.sender.between(func() { // so that nothing else reads the clock
		n.between(0, func(*host.Host) {
			w := n.shards[0].world
			for began, used := time.Now(), cputime.Used(); time.Since(began) < work || cputime.Used()-used < work; {
			}
			_, now := n.clock.read(&w.Settings)
			counted <- now.Running - w.Now.Running
		})
	})
	if got := <-counted; got < work {
		t.Errorf("a turn that worked for %v counted as %v of running time", work, got)
	}
}

func TestAPauseInATurnDoesNotCountAsRunningTime(t *testing.T) {
	c, settings := &clock{started: time.Now().Add(-time.Hour)}, &world.Settings{ElectionTimeout: time.Hour}
	c.work.used = cputime.Used()
	if _, now := c.read(settings); now.Running != 2*settings.Tick() {
		t.Errorf("an hour without work counted as %v", now.Running)
	}
}
