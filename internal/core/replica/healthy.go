package replica

import "github.com/tallyhoe/verdict/internal/model/cluster"

// maxHealthyLag is how many committed entries a member may lack, and still count as keeping up.
const maxHealthyLag = 256

// Healthy returns the nodes of the members that a leader can count on, its own included.
func (r Report) Healthy() (nodes []cluster.NodeID) {
	for _, p := range r.Peers {
		keepsUp := p.Active && p.Trusted && !p.Stuck && p.Match > 0 && p.Match+maxHealthyLag >= r.Commit
		if p.Replica == r.Replica || keepsUp {
			nodes = append(nodes, p.Node)
		}
	}
	return nodes
}
