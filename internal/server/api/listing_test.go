package api

import (
	"strings"
	"testing"
	"time"
)

func TestListingsBeyondTheFeedsShareReachNoReplica(t *testing.T) {
	for _, listing := range []string{"SCANV 0 MATCH {a}*", "SCAN 0 MATCH {a}* COUNT 1000", "SCAN 0 COUNT 1000"} {
		t.Run(listing, func(t *testing.T) {
			t.Parallel()
			var share *feedShare
			r := start(t, func(s *Server) { share, s.feedShare.processors = &s.feedShare, 0.01 })
			c := r.dialTagged()
			c.send(listing)
			if reply := c.receive(); strings.Contains(reply, "REFUSED") || share.use(0) > -feedBurst*3/4 {
				t.Fatalf("an empty page has cost as much as a full one, or was refused: %s", reply)
			}

			// Other readers have used the share, and one of them has its turn.
			const crowd = 20
			share.use(time.Minute)
			share.queue.take(0)
			c.send(append(times(crowd, listing), "SET {a}seat ann")...)
			if first := c.receive(); !strings.Contains(first, "OK") {
				t.Fatalf("the write has waited for %s", first)
			}
			eventually(t, "all listings wait", func() bool {
				share.queue.mu.Lock()
				defer share.queue.mu.Unlock()
				return len(share.queue.waiting) == crowd
			})
			time.Sleep(longestListingWait)
			share.queue.give()
			for range crowd {
				if reply := c.receive(); !strings.Contains(reply, string(errOverloadedRead)) {
					t.Fatalf("a listing that has waited too long got %s", reply)
				}
			}
			if submitted := r.get(&r.submitted); submitted != 2 {
				t.Errorf("the replicas got %d commands", submitted)
			}
		})
	}
}
