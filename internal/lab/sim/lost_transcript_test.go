package sim

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// At each of five nodes, two connections pipeline a write, a read of 900 kB and a write.
// The leader dies, and its last answers with it. Nothing else fails.
func TestOneDeadLeaderRefusesNoReadBetweenWrites(t *testing.T) {
	tellTimes(t, 3, 5, func(s *stage) {
		plan := key(0, "plan")
		s.expect(s.req(s.a, s.set(0, plan, strings.Repeat("p", 900_000))), outcome.Committed)
		s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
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

// The same with more than the replicas can hold, so that some sequences must be sent again.
func TestASequenceWhoseAnswersCouldNotBeHeldIsNotPerformed(t *testing.T) {
	tellTimes(t, 3, 5, func(s *stage) {
		plan := key(0, "plan")
		s.expect(s.req(s.a, s.set(0, plan, strings.Repeat("p", 900_000))), outcome.Committed)
		s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
			_, answers := m.Body.(*message.Answers)
			return answers && from == s.leader.id
		}
		var sequences [][]*call
		for _, n := range slices.Repeat(except(s.nodes, s.leader), 5) {
			tally := s.tally()
			sequences = append(sequences, s.sendSequence(n, tally[0], newCall(read(0, plan), history.Plain, 0), tally[1], tally[2]))
			s.pass(4 * s.latency)
		}
		s.moment()
		s.reached("sequence.no-room")
		s.leader.crash(false)

		s.successor()
		s.commit(s.a)       // which need not wait for them
		s.pass(6 * timeout) // these clients send nothing but sequences, so they wait for room
		counts := map[int64]bool{}
		for _, calls := range sequences {
			first, second := s.expect(calls[0], outcome.Committed).Result.N, s.expect(calls[3], outcome.Committed).Result.N
			s.expect(calls[1], 0)
			s.expect(calls[2], 0)
			s.must(!calls[1].Refused && !calls[2].Refused, "the reads are answered")
			seen, _ := strconv.ParseInt(calls[2].op().Result[0].Text, 10, 64)
			s.must(first <= seen && seen < second, "a read sees the write before it, and not the one after it")
			counts[first], counts[second] = true, true
		}
		s.must(len(counts) == 2*len(sequences), "each write has a count of its own")
	})
}
