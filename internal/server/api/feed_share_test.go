package api

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestGreedyReadersGetTheFeedsShareAndDelayNoModestOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const greedy, large, length = 100, time.Millisecond, 10 * time.Second
		var (
			share   feedShare
			pages   atomic.Int64
			readers sync.WaitGroup
		)
		share.setUp(4)
		end := time.Now().Add(length)
		for range greedy {
			readers.Go(func() {
				for ; time.Now().Before(end); pages.Add(1) {
					share.pay(large, 1)
				}
			})
		}
		var longest time.Duration
		for time.Sleep(time.Second); time.Now().Before(end); time.Sleep(tailInterval) {
			began := time.Now()
			share.pay(pageTime, 1)
			longest = max(longest, time.Since(began))
		}
		readers.Wait()
		if used := time.Duration(pages.Load()) * large; used < length*9/10 || used > length*11/10 || longest > 5*large {
			t.Errorf("in %v the greedy had %v of one processor, and the modest reader waited %v", length, used, longest)
		}
	})
}
