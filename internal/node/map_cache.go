package node

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A mapCache is the cluster map with what the shards have since learned laid over it.
type mapCache struct {
	current atomic.Pointer[mergedMap] // nil when out of date

	mu      sync.Mutex
	base    *cluster.Map
	views   map[cluster.GroupID]cluster.Group
	avoided []cluster.NodeID
}

type mergedMap struct {
	m        *cluster.Map
	replaced chan struct{}
}

func (a *mapCache) set(m *cluster.Map) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.base = m
	if a.views == nil {
		a.views = map[cluster.GroupID]cluster.Group{}
	}
	a.invalidate()
}

func (a *mapCache) update(g cluster.GroupID, view cluster.Group) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.views[g] = view
	a.invalidate()
}

func (a *mapCache) setAvoided(nodes []cluster.NodeID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.avoided = nodes
	a.invalidate()
}

func (a *mapCache) invalidate() {
	if old := a.current.Swap(nil); old != nil {
		close(old.replaced)
	}
}

func (a *mapCache) get() *mergedMap {
	if e := a.current.Load(); e != nil {
		return e
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if e := a.current.Load(); e != nil {
		return e
	}
	m := *a.base
	m.Groups, m.Avoided = slices.Clone(m.Groups), a.avoided
	for id, view := range a.views {
		g := m.Group(id)
		if view.Members.Epoch > g.Members.Epoch {
			g.Members = view.Members
		}
		if view.Term >= g.Term {
			g.Term, g.Leader = view.Term, view.Leader
		}
	}
	e := &mergedMap{&m, make(chan struct{})}
	a.current.Store(e)
	return e
}

// Map returns the cluster map with this node's freshest knowledge of members and
// leaders, and a channel that is closed when that changes.
func (n *Node) Map() (m *cluster.Map, changed <-chan struct{}) {
	e := n.mapCache.get()
	return e.m, e.replaced
}

// HearLeaders takes another node's account of some groups. It keeps the map.
func (n *Node) HearLeaders(groups map[cluster.GroupID]cluster.Group) {
	n.postToEach(func(s *shard) { s.host.HearLeaders(groups) })
}

// SetMap takes a newer map.
func (n *Node) SetMap(m *cluster.Map) {
	n.mapCache.set(m)
	n.setPeers(m)
	n.sender.between(func() {
		n.sender.settings.Adopt(m.Settings)
		n.timeout.Store(int64(n.sender.settings.ElectionTimeout))
	})
	n.postToEach(func(s *shard) { s.host.SetMap(m) })
}
