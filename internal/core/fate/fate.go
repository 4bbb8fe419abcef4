// Package fate follows each write from the node that received it, its origin,
// until it is certain whether it took effect.
//
// Every attempt is fenced to one term: only that term's leader appends it.
// Terms never fall along a log. So a replica that has applied an entry of a
// later term has applied all that the earlier term will ever commit, and each
// attempt of that term is either in its outcome table or dead. That is [Judge].
// It needs no position, so it holds for an attempt of which nothing was heard,
// and a new leader's first entry settles every attempt at once.
//
// A [Tracker] is the origin's side and a [Ledger] the leader's. They talk by
// messages even on one node, so it makes no difference to an origin whether it
// leads the group, follows it or holds no replica of it.
package fate

import (
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Closed reports whether a replica whose last applied entry is of appliedTerm
// knows the fate of every attempt fenced to term.
func Closed(term, appliedTerm uint64) bool { return appliedTerm > term }

// Judge answers q from a state whose last applied entry is of appliedTerm.
// Unless the term asked about is closed, the state must be confirmed as current,
// or Open could be said of a write that has committed.
func Judge(q *message.Question, state *kv.State, appliedTerm uint64) *message.Answers {
	absent, closed := outcome.Outcome{Status: outcome.Open}, Closed(q.Term, appliedTerm)
	if closed {
		absent = outcome.Refusal(outcome.TermClosed)
	}
	answers := &message.Answers{Stream: q.Stream, Term: q.Term, List: make([]message.Answer, len(q.Subjects))}
	room := responseRoom(maxResponseBytes)
	for i, s := range q.Subjects {
		o, known := state.Lookup(s.ID, s.Hash)
		// A state that is only known to be past the term may be far behind the time.
		if !known || closed && o.Status == outcome.Ahead {
			o = absent
		}
		answers.List[i] = room.fit(answer(s.Serial, o, state))
	}
	return answers
}

func answer(serial uint64, o outcome.Outcome, state *kv.State) message.Answer {
	if o.Result.Kind == outcome.Stored {
		return message.Answer{Serial: serial, Outcome: o, Transcript: command.Transcript(state.Response(o))}
	}
	return message.Answer{Serial: serial, Outcome: o, Transcript: state.Transcript(o)}
}

// maxResponseBytes is the size at which a message takes no more responses.
const maxResponseBytes = 1 << 20

// A responseRoom is the bytes of responses that a message may still take. The last may exceed it.
type responseRoom int

// fit returns a, without its response if there is no room left. The request's owner then asks again.
func (room *responseRoom) fit(a message.Answer) message.Answer {
	if a.Outcome.Result.Kind == outcome.Stored {
		if *room <= 0 {
			a.Transcript = nil
		}
		*room -= responseRoom(len(a.Transcript))
	}
	return a
}
