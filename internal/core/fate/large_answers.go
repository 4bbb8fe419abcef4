package fate

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
)

// Large answers are long on their way, so their origin asks again. This file keeps a leader from
// sending them a second time until the first have left its lane, and have had time to arrive.

const largeAnswersSize = 64 << 10 // bytes of transcripts in one message

// largeAnswers describes one such message.
type largeAnswers struct {
	route   message.Route
	stream  uint64
	serials []uint64 // of the answers that have transcripts, in order

	departure world.Departure
	inLane    time.Duration // when it was last seen in its lane
}

// Answer sends the answers to a question, but for those that are on their way already.
func (l *Ledger) Answer(route message.Route, as *message.Answers) {
	as.List = slices.DeleteFunc(as.List, func(a message.Answer) bool { return l.onItsWay(route, as.Stream, a) })
	if len(as.List) > 0 {
		l.send(route, as)
	}
}

func (l *Ledger) onItsWay(route message.Route, stream uint64, a message.Answer) bool {
	return len(a.Transcript) > 0 && slices.ContainsFunc(l.large, func(sent *largeAnswers) bool {
		if sent.stream != stream || sent.route != route {
			return false
		}
		_, found := slices.BinarySearch(sent.serials, a.Serial)
		return found
	})
}

// send sends answers, and remembers them if they are large.
func (l *Ledger) send(route message.Route, as *message.Answers) {
	size := 0
	for i := range as.List {
		size += len(as.List[i].Transcript)
	}
	if size >= largeAnswersSize && route.To != l.w.Self {
		sent := &largeAnswers{route: route, stream: as.Stream, inLane: l.w.Now.Running}
		for _, a := range as.List {
			if len(a.Transcript) > 0 {
				sent.serials = append(sent.serials, a.Serial)
			}
		}
		slices.Sort(sent.serials)
		l.large = append(l.large, sent)
	} else if as.Term < l.term {
		l.w.SendSoon(l.group, route, as)
		return
	}
	l.w.Send(l.group, route, as)
}

// Tick forgets large answers soon after they have left. An origin asks again after half
// an election timeout, so if they were lost, that question is answered.
// It also frees the spare batches, if no write has come for an election timeout.
func (l *Ledger) Tick() {
	if l.w.Since(l.used) >= l.w.ElectionTimeout {
		l.spare = nil
	}
	l.large = slices.DeleteFunc(l.large, func(sent *largeAnswers) bool {
		if l.w.Waits(&sent.departure, sent.route, message.Data) {
			sent.inLane = l.w.Now.Running
		}
		return l.w.Since(sent.inLane) >= l.w.ElectionTimeout/4
	})
}
