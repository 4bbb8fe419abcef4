package backup

import (
	"slices"
	"sync"

	"github.com/tallyhoe/verdict/internal/server"
)

// sources gives out the nodes that groups are copied from. A node serves one copy at a time, since a new one ends its last.
type sources struct {
	mu       sync.Mutex
	freed    sync.Cond
	busy     map[string]bool // by the node's name
	failures map[string]int
}

func newSources() *sources {
	s := &sources{busy: map[string]bool{}, failures: map[string]int{}}
	s.freed.L = &s.mu
	return s
}

// acquire waits until one of the best of nodes for copying g is free, and returns its index.
func (s *sources) acquire(g server.GroupStatus, nodes []server.NodeStatus) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		best := slices.MinFunc(nodes, func(a, b server.NodeStatus) int { return s.cost(g, a) - s.cost(g, b) })
		i := slices.IndexFunc(nodes, func(n server.NodeStatus) bool { return !s.busy[n.Name] && s.cost(g, n) == s.cost(g, best) })
		if i >= 0 {
			s.busy[nodes[i].Name] = true
			return i
		}
		s.freed.Wait()
	}
}

// cost is least for a healthy follower, which has the most time to spare.
func (s *sources) cost(g server.GroupStatus, n server.NodeStatus) int {
	if !n.Up || n.Trouble != "" || slices.Contains(g.Lagging, n.Name) || s.failures[n.Name] > 0 {
		return 2 + s.failures[n.Name]
	} else if n.Name == g.Leader {
		return 1
	}
	return 0
}

func (s *sources) release(n server.NodeStatus, failed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.busy, n.Name)
	if failed {
		s.failures[n.Name]++
	}
	s.freed.Broadcast()
}
