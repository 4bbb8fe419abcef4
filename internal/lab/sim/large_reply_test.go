package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// storePlan stores a value of 1 MB, and returns a job that reads it so many times over.
func (s *stage) storePlan() (readPlan func(times int) *job) {
	plan := key(0, "plan")
	s.expect(s.req(s.leader, s.set(0, plan, strings.Repeat("p", 1_000_000))), outcome.Committed)
	return func(times int) *job { return read(0, slices.Repeat([]string{plan}, times)...) }
}

// The leader cannot confirm a read for a while, so the outsider sends it again.
func TestCopiesOfAQueuedReadAreAnsweredOnce(t *testing.T) {
	tell(t, 3, func(s *stage) {
		stuck, reads, replies := true, 0, 0
		s.net.censor = func(_, _ cluster.NodeID, m *message.Message) bool {
			switch m.Body.(type) {
			case *message.Read:
				reads++
			case *message.ReadReply:
				replies++
			case *message.LeaderCheck:
				return stuck
			}
			return false
		}
		c := s.plain(s.outsider, readAll(0))
		s.within(timeout*3/2, "the read is sent three times", func() bool { return reads == 3 })
		stuck = false
		s.expect(c, 0)
		s.must(!c.Refused && replies == 1, fmt.Sprint("the read is answered once, and not ", replies, " times"))
	})
}

// Twelve nodes each have a read of 2 MB confirmed at the same moment.
func TestABacklogOfReadsIsAnsweredInSeveralTurns(t *testing.T) {
	tellOn(t, 1, 3, 15, func(s *stage) {
		readPlan := s.storePlan()
		stuck, answered, most := true, map[time.Duration]int{}, 0
		s.net.censor = func(_, _ cluster.NodeID, m *message.Message) bool {
			if reply, is := m.Body.(*message.ReadReply); is {
				answered[s.now] += len(reply.Items)
				most = max(most, answered[s.now])
			}
			_, check := m.Body.(*message.LeaderCheck)
			return check && stuck
		}
		var reads []*call
		for _, n := range s.nodes[3:] {
			reads = append(reads, s.plain(n, readPlan(2)))
		}
		s.pass(timeout / 5)
		stuck = false
		for _, c := range reads {
			s.expect(c, 0)
			s.must(!c.Refused, "every read is served")
		}
		s.must(most < 8<<20, fmt.Sprintf("no turn answers 8 MiB, but one answered %d", most>>20))
	})
}
