package settle

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

// An overloadJudge knows whether a node is offered more than it can serve. One client's calls are too few to tell,
// so it passes its demand to the node, which hears many. It gives the same to a [flow.Judge] of its own,
// which waits longer, since other clients' backlogs may only be taking their turn. That one finds the overload of one client's link or share, and of a node of an earlier release.
type overloadJudge struct {
	period      // the present one
	until  Time // the overload lasts

	own    flow.Judge
	untold flow.Demand // of the last period, if the node has yet to hear it
}

// A period is half a timeout, and then until the next answer.
type period struct {
	began            Time
	offered, served  int // cost
	answers, refused int // requests; the latter were not offered
	saturated        int // answers that found the node so
}

const (
	longQueue   = 64 // more requests than chance leaves waiting at a small window
	ownPatience = 3  // times that of a node
)

// answered counts an answer, while so much waits. served is zero if the node has turned the request away.
func (j *overloadJudge) answered(now Time, served, waiting int, t trend, w *window) {
	j.answers, j.served = j.answers+1, j.served+served
	if served == 0 || w.saturated() {
		j.saturated++
	}
	if now-j.began >= w.timeout/2 && j.served > 0 {
		j.endPeriod(now, waiting, t, w)
	}
	if t == surging && (w.report.Overloaded || now < j.own.Until) {
		j.until = max(j.until, now+2*w.timeout+2*w.round())
	}
}

func (j *overloadJudge) endPeriod(now Time, waiting int, t trend, w *window) {
	refused := j.refused * j.served / j.answers
	length := min(now-j.began, 2*w.timeout) // a longer one has a stall or an idle time, and counts in part
	offered := float64(j.offered+refused) * float64(length) / float64(now-j.began)
	d := flow.Demand{Served: j.served, Usual: w.servesIn(length), Offered: int(offered)}
	d.Backlog = time.Duration(float64(length) * float64(waiting) / float64(j.served))
	if j.refused > 0 { // MaxPending has kept it short
		d.Backlog = max(d.Backlog, flow.LongestBacklog(w.timeout))
	}
	// What gathers while the node has room is the window's own doing. That proves no overload, and ends none.
	if now >= j.until && 2*j.saturated <= j.answers {
		d.Offered = min(d.Offered, d.Served)
	}
	if !w.report.Overloaded {
		j.own.Hear(now, ownPatience*w.timeout, d)
	}
	if t == steady { // the node's other clients are not to refuse for a shortage either
		d.Offered = min(d.Offered, d.Served)
	}
	if (waiting > 0 || j.saturated > 0) && w.way() < w.longestWay() { // a queue on the client's own way is not the node's affair
		j.untold = d
	}
	j.period = period{began: now}
}

// Demand returns what the driver is to tell the node, if anything, with the chance of [flow.Tellers] to the node's clients.
// It is to ask after the node's answers.
func (o *Outbox) Demand() (_ flow.Demand, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	d := o.judge.untold
	o.judge.untold = flow.Demand{}
	return d, d.Served > 0 && o.impatient
}
