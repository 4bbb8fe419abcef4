package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/settle"
)

// The client is connected to the leader alone, so no follower pushes it anything unasked.
func TestTheClientGoesRoundABadLeaderWithoutWaitingForIt(t *testing.T) {
	for name, fault := range map[string]func(*stage){
		"frozen":               func(s *stage) { s.lasting(s.leader.pause()) },
		"cut off from peers":   func(s *stage) { s.isolate(s.leader) },
		"cut off from clients": func(s *stage) { s.lasting(s.hide(s.leader)) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 5, func(s *stage) {
				client := s.libraries[0]
				client.hearLeader(s.leader.id, s.leader.process.views[0])
				write := func() {
					e := client.run(s.incr(0), settle.Request[*clientCall]{Kind: settle.Write, Fresh: true}, nil)
					s.within(55*time.Millisecond, "the write commits", func() bool { return e.outcome.Status == outcome.Committed })
				}
				for range 50 {
					write()
				}
				s.must(!client.gateway.links[s.a.id].connected, "the client has not connected to a follower")
				fault(s)
				write()
				s.heal()
				s.expectValue(s.a, "count", "51")
			})
		})
	}
}
