package settle

import "time"

// leastWindow is how many requests may be out however slow the group is.
const leastWindow = 32

// A window keeps a client from queueing at a group that is overloaded, where its
// requests would be served only after their callers had given up.
//
// It is wide open until answers come, but all come late. Then it admits what the
// group can answer in the target delay, and the rest wait here, where giving one
// up costs the cluster nothing. They go out in turn until the oldest has used up
// half of its time, and then newest first: that way some buyers are served at
// once, instead of all too late. Silence does not narrow the window, since that
// is a failure rather than a queue.
type window struct {
	size int      // 0 if wide open
	held []Ticket // oldest first; some may have finished since
	len  int      // of those that have not

	// The quickest that a write and a read have lately been.
	usual [2]time.Duration

	// The current sample.
	since          Time
	answers, prior int // in this sample and the one before
	timely         bool
}

// note records an answer that took so long, and adjusts the window after each sample.
func (w *window) note(now Time, kind Kind, took, target time.Duration) {
	usual := &w.usual[0]
	if kind == Read {
		usual = &w.usual[1]
	}
	if *usual == 0 || took < *usual {
		*usual = took + 1
	}
	w.timely = w.timely || took <= target+2**usual
	w.count(now, usual, target)
}

// noteAbandoned records an answer that came after its caller had given up. In a
// bad enough overload there are no others.
func (w *window) noteAbandoned(now Time, target time.Duration) { w.count(now, &w.usual[0], target) }

func (w *window) count(now Time, usual *time.Duration, target time.Duration) {
	w.answers++
	sample := now - w.since
	if sample < target/2 {
		return
	}
	switch {
	case sample >= 2*target: // a silence, which says nothing of the rate
	case !w.timely || w.len > 0:
		// If the window is what limits the rate, answers beat the target and it grows.
		rate := float64(max(w.answers, w.prior)) / float64(sample)
		w.size = max(leastWindow, int(rate*float64(target+*usual)))
	default:
		w.size = 0
	}
	*usual += sample / 1000 // in case the network or the disks have become slower for good
	w.since, w.prior, w.answers, w.timely = now, w.answers, 0, false
}

// rest opens the window of a client that has nothing pending, unless the last
// sample is recent: no answer will come to show that the overload is over.
func (w *window) rest(now Time, target time.Duration) {
	if now-w.since >= 2*target {
		w.size = 0
	}
}

// full reports whether the pending requests that are not held fill the window.
func (g *Group[T]) full(besides int) bool {
	return g.window.size != 0 && g.pending.len-g.window.len-besides >= g.window.size
}

func (g *Group[T]) hold(r *Request[T], t Ticket) {
	r.held = true
	g.window.held = append(g.window.held, t)
	g.window.len++
}

// release sends held requests while there is room.
func (g *Group[T]) release(now Time) {
	for w := &g.window; len(w.held) > 0; {
		r, last := g.pending.find(w.held[0]), len(w.held)-1
		switch {
		case r != nil && g.full(0):
			g.ask()
			return
		case r != nil && r.Deadline != 0 && now-r.Started > r.Deadline-now:
			r, w.held = g.pending.find(w.held[last]), w.held[:last]
		default:
			w.held = w.held[1:]
		}
		if r != nil {
			r.held = false
			w.len--
			g.dispatch(now, r)
		}
	}
	g.ask()
}
