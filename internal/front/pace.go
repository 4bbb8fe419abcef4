package front

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// This file paces and times a proxy's commands. See [Window] and [Delay].

// A Relay is a Cluster that passes requests on to nodes, and gives each a timeout. Its methods do not block.
type Relay interface {
	// Unserved returns for how long g has served nothing, though it was asked.
	Unserved(g cluster.GroupID) time.Duration
	// Elected returns how long ago g's leader became known.
	Elected(g cluster.GroupID) time.Duration
	// Down reports whether g is known to be down. See [Outage].
	Down(g cluster.GroupID) bool
	ElectionTimeout() time.Duration
}

func (p *Pipeline) pace() Pace {
	timeout := leastTimeout
	if p.env.relay != nil {
		timeout = max(p.env.relay.ElectionTimeout(), timeout)
	}
	return Pace{Queue: timeout / 2, Timeout: p.env.Timeout, Conns: int(p.Account.budget.Conns.Load())}
}

func (p *Pipeline) windowOf(s *Label) *Window {
	if s.IsScript || s.Copies {
		return &p.scriptWindow
	}
	return &p.window
}

// judgeByWindow is a proxy's decision on k. A write whose verdict is due does not wait. Nor does any in an outage, so that a group which is down holds up no other.
func (p *Pipeline) judgeByWindow(k *Call) decision {
	switch r := k.Request(); {
	case r.Kind != request.Write || r.FailFast || r.Write.Kind() == command.Void:
		return free
	case p.windowOf(k.command).Open(p.Now, k.first, p.pace()) || p.delay.Outage(p.Now) || k.caughtFor() > 0:
		return take
	}
	return wait
}

func (p *Pipeline) leaveWindow(k *Call) {
	served := k.Request().Outcome.Status == outcome.Committed
	p.windowOf(k.command).Leave(p.Now, p.Now-k.admitted, int(k.paced), k.first, served, p.pace())
	k.paced = 0
}

// noteDelay looks whether the next reply waits for a group that does not serve.
func (p *Pipeline) noteDelay() {
	k := p.queue.head
	if !p.env.Proxy || k == nil || k.state != running && k.state != fetching {
		return
	}
	began := max(k.began, k.admitted+k.Block)
	if p.Now-began < lease.Bound/2 && p.delay.Charge(k.came) == 0 || p.Now < began {
		return
	}
	if p.env.latest.Load() == nil || p.env.relay == nil { // it is not attached, or has no news to give
		return
	}
	var unserved time.Duration
	for g := range k.groups {
		unserved = max(unserved, p.env.relay.Unserved(g))
	}
	p.delay.Note(began, unserved, p.Now)
}

// groups yields those that a running call may wait for.
func (k *Call) groups(yield func(cluster.GroupID) bool) {
	if r := k.Request(); k.Slot == NoSlot && k.began != 0 && r.Kind == request.Read && r.Query.HasKeys() {
		for key := range r.Query.Keys() {
			if !yield(k.pipeline.GroupOf(cluster.Slot(key))) {
				return
			}
		}
		return
	}
	for i := range k.Reqs {
		if !yield(k.Reqs[i].Group) {
			return
		}
	}
}

// IsDelayed reports whether the dates of further input matter, since what is being executed has waited for a group that did not serve.
func (p *Pipeline) IsDelayed() bool { return p.delay.Charge(p.came) > 0 }

// age returns for how long k's client can have waited for it, beyond what it has asked for.
func (k *Call) age() time.Duration {
	return max(k.pipeline.Now-max(k.came, k.pipeline.blockedUntil), 0)
}

// Waited returns how much of a proxy's timeout k has used up.
func (k *Call) Waited() time.Duration {
	p := k.pipeline
	if k.Request().FailFast {
		return p.Now - k.read
	}
	return max(p.delay.Charge(p.Now-k.age()), k.caughtFor())
}

// caughtFor returns 0, unless k is a write with REQ that waited at a recent election, and is owed its verdict soon. It then returns a time from before that.
func (k *Call) caughtFor() time.Duration {
	r, relay := k.Request(), k.pipeline.env.relay
	if relay == nil || r.Kind != request.Write || r.ID.IsZero() || r.Plain() {
		return 0
	}
	since, timeout := relay.Elected(r.Group), max(relay.ElectionTimeout(), leastTimeout)
	if since >= 2*timeout || k.age() <= since {
		return 0
	}
	return since + timeout/8
}
