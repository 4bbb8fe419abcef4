package front

import "cmp"

// This file decides when a call may run: by the intake's credit at a node, and by a window at a proxy.

// awaitTurn returns what to do with a new call. It waits for as long as that would be to wait, unless k can be deferred.
func (p *Pipeline) awaitTurn(k *Call) decision {
	r, in := k.Request(), &p.intake
	k.first = p.goesFirst(r, in.noteID(p.Now, r))
	if !p.env.Proxy {
		in.behindSince = cmp.Or(in.behindSince, p.came)
		k.came = in.behindSince
	}
	r.Credited = in.clientKeeps
	next := p.judgeNew(k)
	if next != wait {
		return next
	}
	in.waitingSince = cmp.Or(in.waitingSince, p.env.Clock())
	if p.mayDefer() {
		return wait
	}
	return p.stopReading(k)
}

func (p *Pipeline) stopReading(k *Call) (next decision) {
	began := p.env.Clock()
	p.driver.Await(func() bool {
		next = p.judgeNew(k)
		return next != wait || p.mayDefer()
	})
	p.env.Gate.paused.Add(int64(p.Now - began))
	return next
}

func (p *Pipeline) judgeNew(k *Call) decision {
	next := p.judge(k)
	if next != shed && p.isBehindDeferred(k, next) {
		return wait
	}
	return next
}

// judge returns the decision on k, whatever is deferred.
//
// A call for a group without a leader is free, since it is no work until there is one. Only
// memory bounds those, unless their client resends. Nor does a write wait that an election has caught.
func (p *Pipeline) judge(k *Call) decision {
	if p.env.Proxy {
		return p.judgeByWindow(k)
	}
	r, in := k.Request(), &p.intake
	if p.env.latest.Load().Groups[r.Group].Leader == 0 && !in.resending(p.Now) {
		takeLeaderless(k)
		return free
	}
	next := in.decide(p.Now, r, 0)
	if next != take && p.loads != nil {
		next = p.decideBesideWaiting(r)
	}
	if next != take && k.first && in.hasCreditForFirst(p.Now) {
		next = take
	}
	if p.takeUnread(k, next) {
		return free
	}
	return next
}

// charge counts a call that is about to run against the credit or the window.
func (p *Pipeline) charge(k *Call, next decision) {
	switch in := &p.intake; {
	case next == free:
	case p.env.Proxy:
		k.paced = int32(k.Request().Cost())
		p.windowOf(k.command).Enter(int(k.paced), k.first)
	default:
		k.work = int32(len(k.Reqs) * k.Request().Cost())
		in.outstanding += int(k.work)
		if k.first {
			in.first += int(k.work)
		}
	}
}
