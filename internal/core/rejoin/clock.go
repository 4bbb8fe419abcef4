package rejoin

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file withholds the proof of a machine that may have been resumed from a snapshot of its memory, old mark and all.
// Its clock is then behind those of all who have stayed up. If it was set before the start, the mark itself has noticed.

const (
	maxClockLag = 5000 // milliseconds

	// clockPatience is for how many election timeouts a peer whose clock is far ahead is not heard.
	// A reply without a proof would make its leader raise a fence. One that needs this replica has lost its office by then.
	clockPatience = 5
)

// clocks is what a start with a proof has heard of its peers' clocks.
type clocks struct {
	origin   int64               // its wall clock less its uptime, at the first message: setting the clock later proves nothing
	agreeing []cluster.ReplicaID // those that have stayed up, and whose clocks were last not far ahead
	disputed time.Duration       // since when a peer has not been heard, or Never
	withheld bool                // the proof does not count until one agrees
}

// GroupClock stands for a peer whose clock is group time, which a majority of the voters' clocks have reached.
const GroupClock cluster.ReplicaID = 0

// CheckClock takes a peer's clock. It returns the fences that this raises, and whether to take the peer's message.
func (s *Self) CheckClock(peer cluster.ReplicaID, doubt message.Doubt, wall int64) (_ message.Fences, heard bool) {
	if !s.MayBeCurrent() || !s.proof.Holds() {
		return message.Fences{}, true
	}
	c, now := &s.clocks, s.w.Now
	c.origin = cmp.Or(c.origin, now.Wall-now.Uptime)
	agreed := slices.Contains(c.agreeing, peer)
	c.agreeing = slices.DeleteFunc(c.agreeing, func(id cluster.ReplicaID) bool { return id == peer })
	agrees := wall-min(now.Wall, c.origin+now.Uptime) <= maxClockLag
	if agrees && !doubt.Restarted() {
		c.agreeing = append(c.agreeing, peer)
		s.withhold(false)
	}
	if agrees || len(c.agreeing) > 0 {
		return message.Fences{}, true
	}
	if c.disputed == world.Never {
		c.disputed = now.Running
	}
	if !agreed && !doubt.Restarted() && s.w.Since(c.disputed) < clockPatience*s.w.ElectionTimeout {
		return message.Fences{}, false
	}
	s.withhold(true)
	if !agreed {
		return message.Fences{}, true
	}
	// A leader may have taken the proof, and only a fence takes it back.
	fence := message.EntryID{Term: s.proof.trusted.Term, Index: s.proof.trusted.Index + 1}
	return message.Fences{Own: []message.OwnFence{{Replica: s.id, At: fence}}}, true
}

func (s *Self) withhold(withheld bool) {
	if withheld == s.clocks.withheld {
		return
	}
	if s.clocks.withheld = withheld; withheld {
		s.w.Log.Warn("a peer's clock is far ahead, so the sync mark does not count", "group", s.group)
	}
	s.SaveProof()
}
