package server

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/health"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// maxCallers bounds what a node remembers of its callers. No cluster has so many nodes.
const maxCallers = 4096

// callerMemory is for how long a call shows that its node runs. A node with no controller in touch calls twice in that time.
func callerMemory(m *cluster.Map) time.Duration { return 2 * newsInterval(m) }

// recentCallers are the members that have lately asked this node for news or for its report. They run, even if no call reaches them.
type recentCallers struct {
	mu    sync.Mutex
	calls map[cluster.NodeID]recentCall
}

type recentCall struct {
	caller placement.Caller
	at     time.Time
}

func (c *recentCallers) note(caller placement.Caller) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.calls == nil {
		c.calls = map[cluster.NodeID]recentCall{}
	}
	if _, known := c.calls[caller.Node]; known || len(c.calls) < maxCallers {
		c.calls[caller.Node] = recentCall{caller, time.Now()}
	}
}

// list returns the callers that links do not tell of. A neighbour that has answered is judged by its pings, which
// show sooner that it has stopped, unless it has a newer map than m.
func (c *recentCallers) list(m *cluster.Map, links []health.Report) (callers []placement.Caller) {
	c.mu.Lock()
	defer c.mu.Unlock()
	memory := callerMemory(m)
	maps.DeleteFunc(c.calls, func(_ cluster.NodeID, x recentCall) bool { return time.Since(x.at) > memory })
	for id, x := range c.calls {
		pinged := slices.ContainsFunc(links, func(link health.Report) bool { return link.Node == id && link.Trips > 0 })
		if !pinged || x.caller.Version > m.Version {
			callers = append(callers, x.caller)
		}
	}
	return callers
}
