package api

import (
	"cmp"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
)

// stallLooks is how often the node looks at a connection before that has stalled. It must have done so, since
// a node that wakes from a pause has yet to read what came meanwhile.
const stallLooks = 10

// A countedInput adds what it reads to a connection's traffic. It belongs below
// TLS, which yields nothing of a record until all of it has come.
type countedInput struct {
	net.Conn
	traffic *atomic.Int64
}

func (c countedInput) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.traffic.Add(int64(n))
	return n, err
}

// A stallState is what was last seen of a connection that waits for its client.
type stallState struct {
	traffic     int64
	undelivered int
	since       time.Time
	looks       int // after the first
	holds       int64
}

// watchStalls closes connections if the hard limit leaves no other way: some
// command lacks room, and they have stalled with more than their share.
func (s *Server) watchStalls() {
	b := &s.Budget
	every := time.NewTicker(b.StallAfter / stallLooks)
	defer every.Stop()
	var still map[*conn]stallState
	for {
		select {
		case <-every.C:
		case <-s.ctx.Done():
			return
		}
		s.Stints.Expire(s.uptime())
		short := b.Short.Swap(false)
		if b.Within(front.ForKeeping) {
			still = nil
			continue
		}
		still = s.findStalls(still)
		if short {
			s.closeStalled(still)
		}
	}
}

// findStalls returns the connections that hold more than their share and wait for their clients.
func (s *Server) findStalls(earlier map[*conn]stallState) map[*conn]stallState {
	var conns []*conn
	s.eachConn(func(c *conn) { conns = append(conns, c) })
	still := map[*conn]stallState{}
	for _, c := range conns {
		c.mu.Lock()
		if now, ok := c.stallState(earlier[c]); ok {
			still[c] = now
		}
		c.mu.Unlock()
	}
	return still
}

// stallState reports whether c holds more than its share and waits for its client, and since when nothing has moved.
// A client that is owed a reply may rightly wait for that before it sends more.
func (c *conn) stallState(earlier stallState) (now stallState, ok bool) {
	b := &c.server.Budget
	share := max(b.Total/max(b.Conns.Load(), 1), front.SmallShare)
	waitsForClient := c.Out.IsSending() || c.awaitsInput && c.Owed() == 0
	if c.Broken || !waitsForClient || c.Account.All() <= share {
		return now, false
	}
	now = stallState{traffic: c.traffic.Load(), undelivered: c.undelivered(), since: time.Now(), holds: c.Account.All()}
	if !earlier.since.IsZero() && now.traffic == earlier.traffic && now.undelivered == earlier.undelivered {
		now.since, now.looks = earlier.since, earlier.looks+1
	}
	return now, true
}

// closeStalled closes those that hold most, until the rest are within the budget.
func (s *Server) closeStalled(still map[*conn]stallState) {
	b := &s.Budget
	var stalled []*conn
	for c, seen := range still {
		if seen.looks >= stallLooks && time.Since(seen.since) >= b.StallAfter {
			stalled = append(stalled, c)
		}
	}
	slices.SortFunc(stalled, func(x, y *conn) int { return cmp.Compare(still[y].holds, still[x].holds) })
	excess, closed, freed := b.All.Load()-b.Total, 0, int64(0)
	for _, c := range stalled {
		if freed < excess && c.closeIfStill(still[c]) {
			closed, freed = closed+1, freed+still[c].holds
		}
	}
	if closed > 0 {
		s.cfg.Logger.Warn("memory for clients has run out, so connections that held much of it and had stalled were closed",
			"connections", closed, "bytes", freed)
	}
}

// closeIfStill closes c unless something has moved since it was seen.
func (c *conn) closeIfStill(seen stallState) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now, ok := c.stallState(seen); !ok || !now.since.Equal(seen.since) {
		return false
	}
	c.Broken, c.quit = true, true
	c.rawSock.Close()
	return true
}
