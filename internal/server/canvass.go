package server

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// This file asks the other nodes for news, before a group elects by restarted voters alone. They may
// all have been given up meanwhile, in a salvage or a lossy recovery, and none of them would know.

// latestCanvass is shared by the groups that ask within an election timeout.
type latestCanvass struct {
	mu    sync.Mutex
	began time.Time
	ended *atomic.Bool
}

// beginCanvass implements [world.World.Canvass]. None ends once the node has met a successor.
func (s *server) beginCanvass() (ended func() bool) {
	c := &s.canvassing
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.began) >= s.electionTimeout() {
		over := new(atomic.Bool)
		c.began, c.ended = time.Now(), over
		go func() {
			<-s.admitted
			s.canvass()
			over.Store(!s.metSuccessor.Load())
		}()
	}
	return c.ended.Load
}

// canvass gives up on a silent node, or else a dead one would stop groups that do not need it.
func (s *server) canvass() {
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout+2*s.electionTimeout())
	defer cancel()
	var calls sync.WaitGroup
	for _, addr := range s.seeker.somePeers(s.cached(), newsPeers) {
		calls.Go(func() {
			for ctx.Err() == nil && errors.Is(s.seeker.exchangeNews(ctx, addr), context.DeadlineExceeded) {
			}
		})
	}
	calls.Wait()
}
