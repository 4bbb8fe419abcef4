package api

import (
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A command of a few hundred bytes can have a reply of 64 MiB. So a large reply must
// also fit in the server's budget, or a few connections could take all the room that
// there is. It is refused and does not wait, because those that hold the budget may never read.

// largeReply is the size above which a reply is large. That of a write, or of one key, never is.
const largeReply = command.MaxResponse

// seekLarge asks for n more bytes for a large reply, which the caller must add to the account at once.
func (p *pipeline) seekLarge(n int) roomAnswer {
	p.account.add(n)
	overspends := p.account.overspends()
	p.account.add(-n)
	if overspends || p.seek(n, forCommands) != granted {
		p.account.post()
		return refused
	}
	return granted
}

func noRoomForm(dst []byte, _ *call) []byte { return appendFailure(dst, errNoRoom) }

// recount brings k's cost up to date with what it holds and has reserved.
func (p *pipeline) recount(k *call) {
	cost := len(k.reqs)*callCost + cap(k.buf) + max(cap(k.request().Items), k.reserve) + k.kept + int(k.fetched)
	p.account.add(cost - k.cost)
	k.cost = cost
}

// mostBelowLarge is the most that the answer to a read takes, if it is not large.
func (k *call) mostBelowLarge() int { return min(k.reserve+k.values*command.MaxValue, largeReply) }

// overcommit lets a read have an answer that is larger than its reserve, which saves a client
// that sends one command at a time a second round. Few reads use that room, so
// it is not charged. It has a limit of its own, and is given only while there is room for all.
func (p *pipeline) overcommit(k *call) {
	b, extra := p.account.budget, int64(k.mostBelowLarge())
	if !b.within(forSpeed) {
		return
	}
	if b.overcommitted.Add(extra) > b.total/2 {
		b.overcommitted.Add(-extra)
		return
	}
	k.overcommitted = extra
	k.request().Query.SetLimit(largeReply)
}

// endOvercommit takes back the room that overcommit gave k. What it has used must have been counted.
func (p *pipeline) endOvercommit(k *call) {
	if k.cost > smallRoom {
		p.account.post()
	}
	p.account.budget.overcommitted.Add(-k.overcommitted)
	k.overcommitted = 0
}

// widen gives more room to a read whose answer did not fit, and reports whether it may run again yet.
// The answer's size is not known, so the room doubles each time, and a large read holds at most twice its need.
func (p *pipeline) widen(k *call) bool {
	r := k.request()
	limit := min(max(2*r.Query.Limit(), largeReply), command.MaxReply)
	reserve, got := limit, notYet
	if limit > largeReply {
		got = p.seekLarge(reserve - k.reserve)
	} else {
		reserve = k.mostBelowLarge()
		got = p.seek(reserve-k.reserve, forCommands)
	}
	switch {
	case got == granted:
	case r.Query.Limit() < smallAnswer:
		limit, reserve = smallAnswer, smallAnswer
	case got == notYet:
		p.recheckSoon()
		return false
	default: // it runs once more to keep its slot's order, and is not truncated again
		limit, reserve = 0, 0
		k.form, k.values, r.Items = noRoomForm, 0, nil
	}
	r.Query.SetLimit(limit)
	k.reserve = reserve
	p.recount(k)
	return true
}

// roomToShow returns about how large k's reply is, or 0 if it is small. A response can be much smaller than
// its reply, since an error is stored as a code. If there is no room for the difference, k goes without its responses.
func (p *pipeline) roomToShow(k *call) int {
	size := 0
	for i := range k.reqs {
		if r := &k.reqs[i]; r.Outcome.Result.BodySize() > 0 && !r.LacksResponse() && size < command.MaxReply {
			size += shownSize(r.Reply())
		}
	}
	size = min(size, command.MaxReply)
	switch more := size + len(k.reqs)*verdictRoom - k.cost; {
	case more <= smallAnswer:
		return size
	case size > largeReply && k.kind() == request.Fate:
		if p.seekLarge(more) == granted {
			return size
		}
	case p.seek(more, forAnswers) == granted:
		return size
	}
	for i := range k.reqs {
		k.reqs[i].Response = nil
	}
	if k.kind() == request.Fate {
		k.form = noRoomForm
	}
	return 0
}
