package api

import (
	"testing"
	"time"
)

func TestRepliesThatWaitForTheGapComeThoughNoOtherFollows(t *testing.T) {
	r := start(t, func(s *Server) { s.cfg.ElectionTimeout = 2 * testTimeout })
	r.stall("stuck", true)
	defer r.stall("stuck", false)
	clients := make([]*client, 64)
	for i := range clients {
		clients[i] = r.dialWithCredit()
		clients[i].send("GET stuck")
	}
	gapped := func() bool {
		r.gapped.mu.Lock()
		defer r.gapped.mu.Unlock()
		return r.gapped.task != nil
	}
	eventually(t, "replies wait for a gap", func() bool {
		r.stall("slow", true)
		for _, c := range clients {
			c.send("GET slow")
		}
		time.Sleep(30 * time.Millisecond) // the stay, of which the gap is a share
		r.stall("slow", false)
		for _, c := range clients {
			c.receiveTagged(1)
			for range 2 {
				c.send("GET fast") // each of the three keys has a group of its own
				c.receiveTagged(1)
			}
		}
		return gapped()
	})
}
