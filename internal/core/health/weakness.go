package health

import "time"

// A weakness is the memory that a neighbour has been slow, or has paused. Trouble comes in spells, and some
// shows only under a leader's load, so a node that seems well may not be. It counts as weak until it has been
// well for weakFactor times as long as it was slow. Each relapse doubles that factor, three times at most.
type weakness struct {
	left     time.Duration
	relapses backoff
}

// note takes the time that has passed, and whether the neighbour was slow in it.
func (w *weakness) note(now, passed time.Duration, slow bool) {
	if !slow {
		w.left = max(w.left-passed, 0)
		return
	}
	w.relapses.renew(now, minProbation, maxProbation)
	w.left = min(w.left+passed*weakFactor*(w.relapses.length/minProbation), maxWeakness)
}
