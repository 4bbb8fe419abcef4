package node

import "github.com/tallyhoe/verdict/internal/model/cluster"

// Stopped says, by group, why replicas have stopped.
func (n *Node) Stopped() map[cluster.GroupID]string {
	reasons := map[cluster.GroupID]string{}
	n.each(func(s *shard) { s.host.Stopped(reasons) })
	return reasons
}
