package readindex

import (
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/quota"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Responders holds the [Responder] of each group of a node, and answers checks by them.
//
// Invariant: no edition is used twice, by this start or (but for a chance of 2^-40) by any other.
type Responders struct {
	mu      quota.Lock
	self    cluster.NodeID
	edition uint64
	byGroup map[uint64]Responder
}

// NewResponders returns those of a start, which answer for no group. The first edition must be random.
func NewResponders(mu quota.Lock, self cluster.NodeID, edition uint64) *Responders {
	return &Responders{mu: mu, self: self, edition: edition>>1 + 1, byGroup: map[uint64]Responder{}}
}

// Set replaces g's responder.
func (rs *Responders) Set(g cluster.GroupID, r Responder) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.byGroup[uint64(g)] = r
	rs.edition++
}

// Answer returns the reply to m, if that is a node check, or [Responder.Answer] has one.
func (rs *Responders) Answer(m *message.Message) (reply message.Message, ok bool) {
	switch check := m.Body.(type) {
	case *message.NodeCheck:
		rs.mu.Lock()
		defer rs.mu.Unlock()
		answer := &message.NodeCheckResp{NodeCheck: *check, Edition: rs.edition}
		return message.Message{From: rs.self, Route: message.Direct(m.From), Body: answer}, true
	case *message.LeaderCheck:
		rs.mu.Lock()
		defer rs.mu.Unlock()
		r := rs.byGroup[uint64(m.Group)]
		reply, ok = r.Answer(m)
		if ok {
			reply.Body.(*message.LeaderCheckResp).Edition = rs.edition
		}
	}
	return reply, ok
}
