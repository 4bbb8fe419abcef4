package fate

import (
	"cmp"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A write whose ID is too far ahead passes through the log and leaves no outcome. Proposed again
// in a later term, it may no longer be ahead, and would take effect after the writes behind it.
// So if a term ends with such a write undecided, the origin first asks about all that it has sent.
// A leader takes a stream in order: a write that is absent, though a later one has committed, was ahead.

// mayBeAhead reports whether a leader might find id too far ahead. It allows
// for as large an error in the estimate of group time as mint does.
func (v *view) mayBeAhead(id outcome.ID) bool {
	now := cmp.Or(v.time.At(v.w.Now), v.w.Now.Wall) - max(v.excess, 0)
	return id.Time() > now+outcome.MaxLead.Milliseconds()/2
}

// mayHavePassed reports whether p is to be proposed again, though it may have passed through the log.
func (p proposal) mayHavePassed() bool { return p.req != nil && p.mayBeAhead && !p.once() }

// unaccounted reports whether p has been sent, and it is not known what became of that attempt.
func (p proposal) unaccounted() bool { return p.req != nil && p.everSent && !p.absent }

// noteAttempt takes in what a replica said about the attempt with the given serial in term.
func (ws *writes) noteAttempt(serial, term uint64, o outcome.Outcome) {
	switch p := ws.at(serial); {
	case !p.everSent:
	case o.Status == outcome.Committed && o.Position.Term == p.term:
		ws.lastCommitted = max(ws.lastCommitted, serial)
	case ws.inquiring && o.Reason == outcome.TermClosed && term == p.term:
		ws.inFlight -= int(p.load)
		p.absent, p.load = true, 0
	}
}

// inquire asks about the attempts of earlier terms. Once all are accounted for, it ends the writes that were ahead.
func (ws *writes) inquire() {
	if slices.ContainsFunc(ws.queue, proposal.unaccounted) {
		for ; ws.next < ws.first+uint64(len(ws.queue)) && ws.inFlight < window; ws.next++ {
			if p := ws.at(ws.next); p != nil && p.unaccounted() {
				ws.ask(p)
			}
		}
		ws.sendQuestion()
		return
	}
	for serial := ws.first; serial < ws.lastCommitted; serial++ {
		if p := ws.at(serial); p != nil && p.mayHavePassed() {
			ws.w.Mark("write.was-ahead")
			ws.decide(p, outcome.Outcome{Status: outcome.Ahead}, nil, false)
		}
	}
	ws.inquiring = false
	ws.dropDecided()
	ws.rewind()
}
