package sim

import (
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/settle"
)

// A buyer is one way of using the cluster, from the first call to the last.
type buyer func(*sim, cluster.GroupID)

var buyers = []buyer{
	(*sim).randomRead, (*sim).randomRead, (*sim).readBack, (*sim).pipeline, (*sim).alternate,
	(*sim).failFast, (*sim).failFast, (*sim).resend, (*sim).writeAndCancel, (*sim).misdate,
	(*sim).useLibrary, (*sim).useLibrary, (*sim).useLibrary,
}

// openSale lets buyers arrive, whatever the cluster's state, until closeSale.
func (s *sim) openSale() {
	open := true
	var arrive func()
	arrive = func() {
		if open {
			s.crowd(1)
			s.after(s.between(0, 2*s.buyerGap), arrive)
		}
	}
	arrive()
	s.closeSale = func() { open = false }
}

func (s *sim) crowd(size int) {
	for range size {
		if s.shop != nil && s.chance(0.5) {
			s.shop.buy()
			continue
		}
		kinds := buyers
		if s.pools && s.chance(0.5) {
			kinds = poolBuyers
		}
		if s.collections && s.chance(0.5) {
			kinds = []buyer{(*sim).collect}
		}
		if s.rows {
			kinds = []buyer{(*sim).takeBestSeats}
		}
		if s.homes && s.chance(0.5) {
			kinds = []buyer{(*sim).useLibrary}
		}
		pick(s.rand, kinds...)(s, pick(s.rand, s.groups...).id)
	}
}

func (s *sim) anyNode() *node { return pick(s.rand, s.nodes...) }

// later runs the next thing that a buyer does.
func (s *sim) later(within time.Duration, do func()) {
	s.plans++
	s.after(s.upTo(within), func() {
		s.plans--
		do()
	})
}

// randomRead reads.
func (s *sim) randomRead(g cluster.GroupID) {
	s.send(s.anyNode(), newCall(s.anyRead(g), history.Plain, 0), nil)
}

// readBack writes without an ID, and then looks for the write at once, at every node.
func (s *sim) readBack(g cluster.GroupID) {
	j := s.incr(g)
	j.id = outcome.ID{}
	c := newCall(j, history.Plain, 0)
	c.sender.stays = s.anyStay()
	s.send(s.anyNode(), c, func(*call) {
		for _, n := range s.nodes {
			s.send(n, newCall(read(g, j.key), history.Plain, 0), nil)
		}
	})
}

// pipeline sends a run of writes, or of reads, on one connection without waiting.
func (s *sim) pipeline(g cluster.GroupID) {
	n, conn, reads := s.anyNode(), s.newConn(), s.chance(0.2)
	for range 2 + s.rand.IntN(4) {
		s.later(timeout/2, func() {
			j, form := s.anyWrite(g), pick(s.rand, history.Plain, history.Resendable, history.FailFast)
			if reads {
				j, form = s.anyRead(g), history.Plain
			} else if form == history.Plain {
				j.id = outcome.ID{}
			}
			s.send(n, newCall(j, form, 0).on(conn), nil)
		})
	}
}

// failFast makes single attempts under one ID, each only when the last is known to be dead.
func (s *sim) failFast(g cluster.GroupID) { s.attemptOnce(s.anyWrite(g), 3) }

func (s *sim) attemptOnce(j *job, tries int) {
	term := s.groups[j.group].term
	fence := pick(s.rand, 0, 0, term, term, term, max(term, 1)-1, term+1)
	again := func(c *call) {
		if c.Outcome.Status == outcome.NotApplied && tries > 1 && s.chance(0.5) {
			s.later(timeout, func() { s.attemptOnce(j, tries-1) })
		}
	}
	if fence == 0 || s.chance(0.5) {
		s.send(s.anyNode(), newCall(j, history.FailFast, fence), again)
		return
	}
	// This one does not wait for its node, but asks another.
	s.send(s.anyNode(), newCall(j, history.FailFast, fence), nil)
	s.later(4*timeout, func() { s.send(s.anyNode(), newCall(j, history.Fate, fence), again) })
}

// resend sends one ID to several nodes, early and late, and once with another command.
func (s *sim) resend(g cluster.GroupID) {
	j := s.anyWrite(g)
	for range 1 + s.rand.IntN(3) {
		s.later(16*timeout, func() {
			s.send(s.anyNode(), newCall(j, history.Resendable, 0), func(c *call) {
				if c.Outcome.Reason == outcome.NoRoom {
					release := s.del(g, j.key)
					release.id = j.id
					s.send(s.anyNode(), newCall(release, history.Resendable, 0), nil)
				}
				if c.Outcome.Status == outcome.Committed && s.chance(0.1) {
					other := s.set(g, j.key, "reused")
					other.id = j.id
					s.send(s.anyNode(), newCall(other, history.Resendable, 0), nil)
				}
			})
		})
	}
}

// writeAndCancel races a write against its cancellation.
func (s *sim) writeAndCancel(g cluster.GroupID) {
	j := s.anyWrite(g)
	for _, form := range []history.Form{history.Resendable, history.Cancel} {
		s.later(timeout, func() { s.send(s.anyNode(), newCall(j, form, 0), nil) })
	}
}

// misdate uses an ID from a clock that is far out, or one that is about to expire.
func (s *sim) misdate(g cluster.GroupID) {
	j := s.anyWrite(g)
	j.id = s.newID(pick(s.rand, time.Hour, -time.Hour, s.settings.Retention-s.upTo(timeout)))
	form, term := pick(s.rand, history.Resendable, history.FailFast, history.Cancel, history.Fate), uint64(0)
	if form == history.Fate {
		term = max(s.groups[g].term, 2) - 1
	}
	s.send(s.anyNode(), newCall(j, form, term), nil)
}

// useLibrary leaves it all to the Go client, and cancels what that gives up on.
func (s *sim) useLibrary(g cluster.GroupID) {
	l := s.libraries[int(g)+len(s.groups)*s.rand.IntN(len(s.libraries)/len(s.groups))]
	if s.chance(0.25) {
		l.run(s.anyRead(g), settle.Request[*clientCall]{Kind: settle.Read, Spread: s.chance(0.5), Joined: s.bundledWith()}, nil)
		return
	}
	r := settle.Request[*clientCall]{Kind: settle.Write, Fresh: s.chance(0.9), Once: s.chance(0.3)}
	if s.chance(0.5) {
		r.Deadline = s.now + s.between(timeout/4, 4*timeout)
	}
	l.run(s.anyWrite(g), r, func(e *clientCall) {
		if e.outcome.Status == outcome.Unknown && s.chance(0.5) {
			l.run(e.job, settle.Request[*clientCall]{Kind: settle.Cancel}, nil)
		}
	})
}
