package engine

import (
	"maps"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/settle"
)

// signOfLife is for how long any reply of a node shows that the client can reach it.
// It is the least time for which a ping goes unanswered before another node is called silent.
const signOfLife = 10 * time.Millisecond

// seemsAlive reports whether the client need not ask n for a sign of life. One that has come since any node last
// failed holds for an election timeout and a turn: each search would otherwise keep a LOCATE going to every node, just when they are busiest.
func (n *node) seemsAlive(now settle.Time) bool {
	heard, failed := settle.Time(max(n.heard.Load(), n.pushed.Load())), settle.Time(n.client.nodeFailed.Load())
	return heard > min(now, max(failed, now-n.client.electionTimeout()-n.client.turn()))-signOfLife
}

// A location is a node's word on who leads a group.
type location struct {
	from, leader cluster.NodeID
	term         uint64
}

// A locator bounds the LOCATEs to one node, however many groups search and however often.
//
// A node names its groups' leaders when a connection opens, and pushes every change. So its
// answer is known until a connection ends, and asking can show only that the node is alive. Any reply
// shows that for all groups. Its lock is taken after a group's.
//
// Invariants:
//  1. A group has at most one LOCATE out.
//  2. A group that has an answer sends a LOCATE only while no other is out.
//  3. waiting is empty unless a LOCATE is out.
type locator struct {
	mu      sync.Mutex
	answers map[*group]location
	out     map[*group]bool
	waiting map[*group]location // the answers to give again when the node next replies to a LOCATE
}

func newLocator() *locator {
	return &locator{answers: map[*group]location{}, out: map[*group]bool{}, waiting: map[*group]location{}}
}

// ask returns the node's answer for g, if that can be given at once. Otherwise it reports whether to send a LOCATE.
func (l *locator) ask(g *group, alive bool) (answer location, answered, send bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	answer, known := l.answers[g]
	switch {
	case known && alive:
		return answer, true, false
	case l.out[g]:
	case known && len(l.out) > 0:
		l.waiting[g] = answer
	default:
		l.out[g], send = true, true
	}
	return location{}, false, send
}

// answered takes the reply to g's LOCATE, which is kept unless it lacks something. It returns the answers for the groups that waited.
func (l *locator) answered(g *group, answer location, complete bool) map[*group]location {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.out, g)
	delete(l.answers, g)
	if complete {
		l.answers[g] = answer
	}
	delete(l.waiting, g)
	waited := maps.Clone(l.waiting)
	clear(l.waiting)
	return waited
}

// lost reports that g's LOCATE will get no reply. The groups that waited ask again in their next round.
func (l *locator) lost(g *group) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.out, g)
	clear(l.waiting)
}

// hear takes a push about g.
func (l *locator) hear(g *group, answer location) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.answers[g] = answer
	delete(l.waiting, g)
}

// outdate reports a push about g that cannot stand for an answer.
func (l *locator) outdate(g *group) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.answers, g)
	delete(l.waiting, g)
}

// outdateAll reports that pushes may have been missed.
func (l *locator) outdateAll() {
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.answers)
	clear(l.waiting)
}
