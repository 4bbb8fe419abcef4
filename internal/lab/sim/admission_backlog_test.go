package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// Nothing is busy here: the simulator's nodes take no time to work, so only rounds count.
func TestTwentyThousandPlainWritesAreDecidedWithinTwoTimeoutsOfANewLeader(t *testing.T) {
	tellTimes(t, 1, 5, func(s *stage) {
		nearby := setFor(&s.latency, 16*time.Millisecond) // a round trip takes 24 ms, an eighth of the timeout
		s.pass(10 * timeout)
		s.commit(s.a)
		s.group.leader().crash(true)
		var writes []*call
		for range 20_000 {
			writes = append(writes, s.plain(s.a, s.hold(0, key(0, seats+len(writes)), "mine", 50*timeout)))
		}
		s.expectVerdictsInTime(writes)
		nearby()
	})
}

// expectVerdictsInTime waits for an election. The writes that came before it must be decided two timeouts later.
func (s *stage) expectVerdictsInTime(writes []*call) {
	s.successor()
	elected := s.now
	s.pass(2 * timeout)
	late := 0
	for _, write := range writes {
		if write.submitted < elected && !write.definite() {
			late++
		}
	}
	s.must(late == 0, fmt.Sprint("no write is still open two timeouts after the election, but ", late, " are"))
}

func TestTwentyThousandWritesOfEachFormAreDecidedInTimeOnFewCores(t *testing.T) {
	for form, send := range map[string]func(*stage, *node, *job) *call{"REQ": (*stage).req, "FAILFAST": (*stage).once} {
		t.Run(form, func(t *testing.T) {
			tellTimes(t, 1, 5, func(s *stage) { s.backlogOf(20_000, send) })
		})
	}
}

func TestAFarLargerBacklogIsDecidedWithinTwoTimeoutsOfANewLeader(t *testing.T) {
	tellTimes(t, 1, 5, func(s *stage) {
		s.backlogOf(80_000, (*stage).req)
	})
}

func TestABacklogOfLargeWritesIsDecidedWithinTwoTimeoutsOfANewLeader(t *testing.T) {
	value := strings.Repeat("x", 64<<10)
	large := func(s *stage, n *node, _ *job) *call { return s.req(n, s.set(0, key(0, 0), value)) }
	tellTimes(t, 1, 5, func(s *stage) {
		s.backlogOf(1000, large)
	})
}

// backlogOf sends so many holds to one follower as the leader dies, and expects their verdicts in time.
func (s *stage) backlogOf(count int, send func(*stage, *node, *job) *call) {
	nearby := setFor(&s.latency, 16*time.Millisecond)
	s.pass(10 * timeout)
	s.commit(s.a)
	s.group.leader().crash(true)
	var writes []*call
	for i := range count {
		writes = append(writes, send(s, s.a, s.hold(0, key(0, seats+i), "mine", 50*timeout)))
	}
	s.expectVerdictsInTime(writes)
	nearby()
}
