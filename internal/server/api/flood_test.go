package api

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// lend passes the core, which the test holds, to one waiter. It takes it back as soon as that gives it up, and reports false if nobody waits.
func (cs *cores) lend() bool {
	cs.mu.Lock()
	if len(cs.waiting) == 0 {
		cs.mu.Unlock()
		return false
	}
	cs.passOn()
	first := &coreWaiter{rank: cs.now - 1, granted: make(chan struct{})}
	cs.waiting = append(cs.waiting, first)
	cs.mu.Unlock()
	<-first.granted
	return true
}

// The floods are those of TestALeaderIsNotDeposedForMakingManyLargeReplies, from fewer connections.
// Pings are sure of a processor only between turns at the core, so no turn may do much.
func TestAFloodOfLargeRepliesIsServedInShortTurnsAndWarnsThePeers(t *testing.T) {
	heavy(t)
	const conns = 8
	for _, command := range []string{"MGET" + strings.Repeat(" a", 24), "COMMAND INFO" + strings.Repeat(" client", 10_000)} {
		t.Run(command[:4], func(t *testing.T) {
			r := start(t, func(s *Server) { s.cores.setUp(2) })
			var warnings, received atomic.Int64
			r.OnNoIdleProcessor(func() { warnings.Add(1) })
			r.dial().expect("SET a "+millionBytes, "OK")
			r.cores.take(0)
			warnings.Store(0)

			var clients sync.WaitGroup
			for range conns {
				c := r.dial()
				c.flood(command, "QUIT")
				clients.Go(func() {
					buf := make([]byte, maxSend)
					for n, err := c.Read(buf); err == nil; n, err = c.Read(buf) {
						received.Add(int64(n))
					}
				})
			}
			var done atomic.Bool
			go func() {
				clients.Wait()
				done.Store(true)
			}()
			var turns int64
			for !done.Load() {
				if r.cores.lend() {
					turns++
				} else {
					time.Sleep(100 * time.Microsecond)
				}
			}
			r.cores.give()

			if least := int64(conns * 500_000); received.Load() < least {
				t.Fatalf("only %d bytes came", received.Load())
			}
			if most := turns*maxSend + conns*freeWork; received.Load() > most {
				t.Errorf("%d bytes were sent in %d turns", received.Load(), turns)
			}
			if warnings.Load() < turns {
				t.Errorf("the node was told of only %d of %d turns", warnings.Load(), turns)
			}
		})
	}
}

// Each turn takes a millisecond, and others always wait.
func TestTheOnlyCoreRestsEveryFewTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cs cores
		cs.setUp(2)
		var workers sync.WaitGroup
		rested, ended := time.Now(), time.Now()
		for range 100 {
			workers.Go(func() {
				cs.take(maxSend)
				defer cs.give()
				if time.Since(ended) > 0 {
					rested = time.Now()
				}
				time.Sleep(time.Millisecond)
				if ended = time.Now(); ended.Sub(rested) > 5*time.Millisecond {
					t.Errorf("the core has worked for %v at a stretch", ended.Sub(rested))
				}
			})
		}
		workers.Wait()
		time.Sleep(restFor)
	})
}
