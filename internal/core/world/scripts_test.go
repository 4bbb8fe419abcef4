package world

import (
	"sync/atomic"
	"testing"
	"time"
)

// scriptHosts returns the hosts of one node, and the time that their stopwatch shows.
func scriptHosts(n, processors int) (hosts []*World, now *time.Duration) {
	now = new(time.Duration)
	limits := ScriptLimits{RestEnds: new(atomic.Int64), LongScripts: new(atomic.Int32), Processors: processors, Stopwatch: func() time.Duration { return *now }}
	for range n {
		hosts = append(hosts, &World{ScriptLimits: limits})
	}
	return hosts, now
}

func TestLongScriptsGetTheirShareOfTheProcessors(t *testing.T) {
	const tick, whole = 100 * time.Microsecond, 2 * time.Second
	for _, c := range []struct {
		hosts, processors int
		each              time.Duration
		used              float64 // processors
	}{
		{1, 1, 5 * time.Millisecond, 0.25},
		{5, 2, 5 * time.Millisecond, 0.5},
		{13, 8, 5 * time.Millisecond, 2},
		{13, 8, 300 * time.Microsecond, 2},
		{1, 8, 5 * time.Millisecond, 0.5},
		{1, 8, 300 * time.Microsecond, 1},
	} {
		hosts, now := scriptHosts(c.hosts, c.processors)
		running, used := map[*World]bool{}, time.Duration(0)
		for ; *now < whole; *now += tick {
			for _, w := range hosts {
				if running[w] && *now-w.Now.Elapsed >= c.each {
					w.NoteLongScript(w.Now.Elapsed, 400_000)
					w.EndLongScript()
					delete(running, w)
				}
				if !running[w] {
					w.Now.Elapsed = *now
					if w.BeginLongScript() {
						running[w] = true
					}
				}
			}
			if len(running) > max(c.processors/2, 1) {
				t.Fatalf("%+v: %d scripts run at once", c, len(running))
			}
			used += tick * time.Duration(len(running))
		}
		if got := float64(used) / float64(whole); got < 0.8*c.used || got > 1.25*c.used {
			t.Errorf("%+v: scripts have used %.2f processors", c, got)
		}
	}
}

func TestAPauseWithinAScriptCausesNoLongRest(t *testing.T) {
	hosts, now := scriptHosts(1, 4)
	w := hosts[0]
	*now = time.Minute
	w.NoteLongScript(0, 100_000)
	w.Now.Elapsed = 20 * time.Millisecond
	if w.Resting() {
		t.Error("the node still rests")
	}
}
