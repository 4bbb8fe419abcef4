package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// At each of five nodes, two connections pipeline a write, a read of 900 kB and a write.
// The leader dies, and its last answers with it. Nothing else fails.
func TestOneDeadLeaderRefusesNoReadBetweenWrites(t *testing.T) {
	tellTimes(mark.OpenBug(t, "A7", `expected that the read at n\d is answered`), 3, 5, func(s *stage) {
		plan := key(0, "plan")
		s.expect(s.req(s.a, s.set(0, plan, strings.Repeat("p", 900_000))), outcome.Committed)
		s.net.censor = func(from, _ cluster.NodeID, m *message.Message) bool {
			_, answers := m.Body.(*message.Answers)
			return answers && from == s.leader.id
		}
		var reads []*call
		for _, n := range slices.Repeat(except(s.nodes, s.leader), 2) {
			tally := s.tally()
			reads = append(reads, newCall(read(0, plan), history.Plain, 0))
			s.sendSequence(n, tally[0], reads[len(reads)-1], tally[2])
			s.moment() // so that each has an entry of its own
		}
		s.leader.crash(false)

		s.successor()
		for _, c := range reads {
			s.expect(c, 0)
			s.must(!c.Refused, "the read at "+c.node.String()+" is answered")
		}
	})
}
