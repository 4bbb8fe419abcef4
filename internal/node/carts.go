package node

import "github.com/tallyhoe/verdict/internal/model/request"

// submitStep takes a step of a cart to the shard of its group, and has its owner told on s.
func (s *shard) submitStep(req *request.Request) {
	req.Owner = stepOwner{s, req.Owner}
	s.node.inbox.submit([]*request.Request{req})
}

type stepOwner struct {
	shard *shard
	owner request.Owner
}

// Finished implements [request.Owner].
func (o stepOwner) Finished(req *request.Request) {
	o.shard.node.inbox.post(o.shard.index, func() { o.owner.Finished(req) })
}
