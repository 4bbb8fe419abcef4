package front

import (
	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A command of a few hundred bytes can have a reply of 64 MiB. So a large reply must
// also fit in the server's budget, or a few connections could take all the room that
// there is. It is refused and does not wait, because those that hold the budget may never read.

// LargeReply is the size above which a reply is large. That of a write, or of one key, never is.
const LargeReply = command.MaxResponse

// seekLarge asks for n more bytes for a large reply, which the caller must add to the account at once.
func (p *Pipeline) seekLarge(n int) roomAnswer {
	p.Account.add(n)
	overspends := p.Account.overspends()
	p.Account.add(-n)
	if overspends || p.seek(n, ForCommands) != granted {
		p.Account.post()
		return refused
	}
	return granted
}

func noRoomForm(dst []byte, _ *Call) []byte { return wording.AppendFailure(dst, errNoRoom) }

// recount brings k's cost up to date with what it holds and has reserved.
func (p *Pipeline) recount(k *Call) {
	cost := len(k.Reqs)*CallCost + cap(k.Buf) + max(cap(k.Request().Items), k.Reserve) + k.Kept + int(k.fetched)
	p.Account.add(cost - k.cost)
	k.cost = cost
}

// mostBelowLarge is the most that the answer to a read takes, if it is not large.
func (k *Call) mostBelowLarge() int { return min(k.Reserve+k.Values*command.MaxValue, LargeReply) }

// overcommit lets a read have an answer that is larger than its reserve, which saves a client
// that sends one command at a time a second round. Few reads use that room, so
// it is not charged. It has a limit of its own, and is given only while there is room for all.
func (p *Pipeline) overcommit(k *Call) {
	b, extra := p.Account.budget, int64(k.mostBelowLarge())
	if !b.Within(ForSpeed) {
		return
	}
	if b.Overcommitted.Add(extra) > b.Total/2 {
		b.Overcommitted.Add(-extra)
		return
	}
	k.overcommitted = extra
	k.Request().Query.SetLimit(LargeReply)
}

// endOvercommit takes back the room that overcommit gave k. What it has used must have been counted.
func (p *Pipeline) endOvercommit(k *Call) {
	if k.cost > SmallRoom {
		p.Account.post()
	}
	p.Account.budget.Overcommitted.Add(-k.overcommitted)
	k.overcommitted = 0
}

// widen gives more room to a read whose answer did not fit, and reports whether it may run again yet.
// The answer's size is not known, so the room doubles each time, and a large read holds at most twice its need.
func (p *Pipeline) widen(k *Call) bool {
	r := k.Request()
	limit := min(max(2*r.Query.Limit(), LargeReply), command.MaxReply)
	reserve, got := limit, notYet
	if limit > LargeReply {
		got = p.seekLarge(reserve - k.Reserve)
	} else {
		reserve = k.mostBelowLarge()
		got = p.seek(reserve-k.Reserve, ForCommands)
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
		k.form, k.Values, r.Items = noRoomForm, 0, nil
	}
	r.Query.SetLimit(limit)
	k.Reserve = reserve
	p.recount(k)
	return true
}

// roomToShow returns about how large k's reply is, or 0 if it is small. A response can be much smaller than
// its reply, since an error is stored as a code. If there is no room for the difference, k goes without its responses.
func (p *Pipeline) roomToShow(k *Call) int {
	size := 0
	for i := range k.Reqs {
		if r := &k.Reqs[i]; r.Outcome.Result.BodySize() > 0 && !r.LacksResponse() && size < command.MaxReply {
			size += wording.ShownSize(r.Reply())
		}
	}
	size = min(size, command.MaxReply)
	switch more := size + len(k.Reqs)*verdictRoom - k.cost; {
	case more <= smallAnswer:
		return size
	case size > LargeReply && k.kind() == request.Fate:
		if p.seekLarge(more) == granted {
			return size
		}
	case p.seek(more, ForAnswers) == granted:
		return size
	}
	for i := range k.Reqs {
		k.Reqs[i].Response = nil
	}
	if k.kind() == request.Fate {
		k.form = noRoomForm
	}
	return 0
}
