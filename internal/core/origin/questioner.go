package origin

import (
	"github.com/tallyhoe/verdict/internal/core/fate"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
)

// A questioner gathers an origin's questions about proposals into messages, and chooses who answers them.
type questioner struct {
	w      *world.World
	view   *view
	stream uint64

	question *message.Question // not yet sent
	room     int               // of its subjects together
	consult  consultation
}

// add asks about p. The last two arguments are those of send, which it may call.
func (qs *questioner) add(p *proposal, serial, term uint64, route message.Route) {
	if qs.question != nil && (qs.question.Term != p.term || qs.room >= fate.MaxMessage) {
		qs.send(term, route)
	}
	if qs.question == nil {
		qs.question, qs.room = &message.Question{Stream: qs.stream, Term: p.term}, 0
	}
	qs.question.Subjects = append(qs.question.Subjects, p.subject(serial))
	qs.room += int(p.room)
}

// send sends what has gathered. route leads to the leader of term.
func (qs *questioner) send(term uint64, route message.Route) {
	q := qs.question
	if q == nil {
		return
	}
	qs.question = nil // a replica on this node keeps it
	if q.Term > term {
		qs.view.refresh() // the caller knows of a later term, and if the same node leads it, the answer brings no status
	}
	if q.Term < term {
		qs.w.SendSoon(qs.view.group, qs.judge(q, term, route), q)
	} else { // it must stay behind the forwards of its term
		qs.w.Send(qs.view.group, qs.judge(q, term, route), q)
	}
}
