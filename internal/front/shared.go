package front

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A Cluster is what serves a server's requests.
type Cluster interface {
	// Submit starts the requests, and does not keep the slice.
	Submit([]*request.Request)
	// Map returns what is known of the cluster.
	Map() *cluster.Map
}

// A Shared is what the pipelines of one server have in common. It is safe for concurrent use, once it is set up.
type Shared struct {
	Options
	Budget   Budget
	Gate     Gate
	Stints   Stints
	Channels Channels

	Blocked atomic.Int64 // connections with a call that blocks
	Tagged  atomic.Int64 // connections with tags, as the driver counts them

	Stopping   atomic.Bool
	Dismissing atomic.Bool // half the time for stopping is gone, so no more calls are run

	cluster Cluster
	relay   Relay // nil unless the cluster is behind one
	Groups  int

	latest       atomic.Pointer[cluster.Map] // nil until those three are set
	elections    elections
	lastElection atomic.Pointer[election]
	pools        pools
	lines        lines
}

// Options do not change while there are pipelines.
type Options struct {
	Clock           func() time.Duration                      // is positive, and never goes back
	After           func(time.Duration, func()) (stop func()) // calls a function later, with no mutex held
	Proxy           bool
	Prefix          string        // of all a proxy's keys, if it has one
	Timeout         time.Duration // that a proxy's Cluster allows each request
	ElectionTimeout time.Duration // while the map has none
	Busy            func() bool   // whether a shard of the node has much to do; may be nil
	Orderly         bool          // memory is used again in an order that repeats, and only one goroutine runs
}

// SetUp comes first. With memory 0, the connections get the most that they ever may.
func (e *Shared) SetUp(o Options, memory int64) {
	e.Options, e.Stints.Memory = o, &e.Budget.All
	e.Gate.SetUp(flow.Trust)
	e.lines.env, e.lines.lookouts = e, map[cluster.GroupID]*lookout{}
	e.Channels.setUp(e)
	b := &e.Budget
	b.Total = min(max(cmp.Or(memory, serverBudget), leastBudget), serverBudget)
	b.PerConn, b.StallAfter, b.MaxWait = min(ConnBudget, b.Total/2), stallAfter, maxRoomWait
}

// Attach must come before any call has a request. The relay may be nil.
func (e *Shared) Attach(c Cluster, relay Relay) {
	m := c.Map()
	e.cluster, e.relay, e.Groups = c, relay, len(m.Groups)
	e.Adopt(m)
}

// Adopt takes note of a new map. It has one caller at a time.
func (e *Shared) Adopt(m *cluster.Map) {
	now := election{e.Clock(), cmp.Or(m.Settings.ElectionTimeout, e.ElectionTimeout)}
	if e.elections.note(m, now) && e.latest.Load() != nil {
		e.lastElection.Store(&now)
	}
	e.latest.Store(m)
	e.Gate.setElectionTimeout(m.Settings.ElectionTimeout)
}
