package server

import (
	"context"
	"errors"
	"sync"
)

// canvass asks the other nodes for news after a start, and only then lets groups elect by restarted voters alone.
// All of a group's voters may have been given up meanwhile, in a salvage or a lossy recovery, and none of them would know.
//
// A node that is silent for this long counts as cut off, or else a dead one would stop groups that do not need it.
func (s *server) canvass(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout+2*s.electionTimeout())
	defer cancel()
	var calls sync.WaitGroup
	for _, addr := range s.seeker.somePeers(s.cached(), newsPeers) {
		calls.Go(func() {
			for ctx.Err() == nil && errors.Is(s.seeker.exchangeNews(ctx, addr), context.DeadlineExceeded) {
			}
		})
	}
	calls.Wait()
	if !s.metSuccessor.Load() {
		s.node.EndCanvass()
	}
}
