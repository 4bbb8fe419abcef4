package readindex

import (
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Responder is the part of a trusted replica's state that answers a leader's checks. It is a copy, so the
// node can answer as soon as a check arrives, and a read waits for no follower's turn. The zero value answers none.
//
// The copy may be out of date by the turn that is under way. That is safe as long as nothing of
// that turn has left the node: no later leader can have been elected with this replica's help.
type Responder struct {
	Node       cluster.NodeID
	Generation cluster.Generation
	Replica    cluster.ReplicaID
	Term       uint64
	Digest     uint64 // of the incarnations that the replica knows
}

// Answer returns the reply to m, if that is a check to which the replica would say yes and from which it would learn nothing.
// Any other message is for the replica itself.
func (r *Responder) Answer(m *message.Message) (reply message.Message, ok bool) {
	check, isCheck := m.Body.(*message.LeaderCheck)
	if !isCheck || r.Replica == 0 || *r != (Responder{m.To, m.Generation, check.To, check.Term, m.Digest}) {
		return reply, false
	}
	return message.Message{
		Group: m.Group, From: r.Node, Route: message.Direct(m.From), Generation: r.Generation, Digest: r.Digest,
		Body: &message.LeaderCheckResp{LeaderCheck: *check},
	}, true
}
