package rejoin

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file ends the proof of a machine that may have been resumed from a snapshot of its memory, old mark and all.
// Its clock is then behind those of all who have stayed up. If it was set before the start, the mark itself has noticed.

const (
	maxClockLag = 5000 // milliseconds

	// clockPatience is for how many election timeouts a peer whose clock is far ahead is not heard.
	// A leader that needs this replica loses its office by then, and the other voters speak.
	clockPatience = 5
)

// clocks is what a start with a proof has heard of its peers' clocks.
type clocks struct {
	origin   int64               // its wall clock less the elapsed time, at the first message: setting the clock later proves nothing
	agreeing []cluster.ReplicaID // those that have stayed up, and whose clocks were last not far ahead
	disputed time.Duration       // since when a peer has not been heard, or Never
}

// CheckClock takes a peer's clock. It returns a fence that ends the proof, or zero, and whether to take the peer's message.
func (s *Self) CheckClock(peer cluster.ReplicaID, doubt message.Doubt, wall int64) (fence message.EntryID, heard bool) {
	if !s.Proved() {
		return fence, true
	}
	c, now := &s.clocks, s.w.Now
	c.origin = cmp.Or(c.origin, now.Wall-now.Elapsed.Milliseconds())
	agreed := slices.Contains(c.agreeing, peer)
	c.agreeing = slices.DeleteFunc(c.agreeing, func(id cluster.ReplicaID) bool { return id == peer })
	agrees := wall-min(now.Wall, c.origin+now.Elapsed.Milliseconds()) <= maxClockLag
	if agrees && !doubt.Restarted() {
		c.agreeing = append(c.agreeing, peer)
	}
	if agrees || len(c.agreeing) > 0 {
		return fence, true
	}
	if c.disputed == world.Never {
		c.disputed = now.Running
	}
	if !agreed && !doubt.Restarted() && s.w.Since(c.disputed) < clockPatience*s.w.ElectionTimeout {
		return fence, false
	}
	s.w.Log.Warn("a peer's clock is far ahead, so the sync mark does not count", "group", s.group)
	fence = s.proof.trusted
	fence.Index++
	return fence, true
}
