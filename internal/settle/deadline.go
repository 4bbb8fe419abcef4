package settle

import "cmp"

// No margin before a deadline is long enough for every load: the answer to a cancellation may itself be slow, and the client may be
// late in sending it. So a write that is in doubt outlasts its deadline while a node is there to answer, and ends at its first verdict.
// See journal/bugs/window-1-unknown-in-an-overload.md.

// overtime is for how many election timeouts at most.
const overtime = 25

// expire ends the oldest requests if their time is over, and returns when to look again.
func (g *Group[T]) expire(now Time) (next Time) {
	next = never
	for r := range g.pending.all() {
		if g.isOver(now, r) {
			g.giveUp(now, r)
			continue
		}
		next = min(next, g.nextLook(now, r))
		if r.Deadline == 0 || now < r.Deadline {
			break
		}
	}
	return next
}

// isOver reports whether r must end with what is known. A proxy's clients have timeouts of their own, so it does not wait.
func (g *Group[T]) isOver(now Time, r *Request[T]) bool {
	if r.Deadline == 0 || now < r.Deadline {
		return false
	}
	mayLearn := r.state != unopened && g.cfg.Cancel != nil && !g.cfg.Prompt && g.mayServe()
	return !mayLearn || now-r.Deadline >= overtime*g.timeout()
}

// nextLook returns when r's time may next be over.
func (g *Group[T]) nextLook(now Time, r *Request[T]) Time {
	if r.Deadline != 0 && now >= r.Deadline {
		return now + g.tickEvery()
	}
	return cmp.Or(r.Deadline, never)
}
