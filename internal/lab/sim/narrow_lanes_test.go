package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
)

// narrowLanes has each byte occupy its data or bulk lane for so long.
func (s *stage) narrowLanes(perByte time.Duration) {
	for _, n := range s.nodes {
		s.lasting(s.dragFrom(n, linkDelay{perLaneByte: perByte}))
	}
}

// countBytes returns a count of the bytes that are sent from now on in the messages that match.
func (s *stage) countBytes(match func(message.Body) bool) *int {
	bytes := new(int)
	s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
		if match(m.Body) {
			var e message.Encoder
			e.Add(m)
			*bytes += len(e.Frame())
		}
		return false
	}
	return bytes
}

// Each of two writes of 1 MB needs two election timeouts to cross a lane.
func TestAWriteThatWaitsInItsLaneIsNotForwardedAgain(t *testing.T) {
	tellTimes(t, 2, 3, func(s *stage) {
		s.withoutSuspicion()
		s.narrowLanes(400 * time.Nanosecond)
		forwarded := s.countBytes(func(b message.Body) bool { _, is := b.(*message.Forward); return is })
		var last *call
		for i := range 2 {
			last = s.req(s.outsider, s.set(0, key(0, i), strings.Repeat("x", 1_000_000)))
		}
		s.within(50*timeout, "the writes are answered", last.answered)
		s.expect(last, outcome.Committed)
		s.must(*forwarded < 2_100_000, fmt.Sprintf("2 MB are forwarded, and not %d bytes", *forwarded))
	})
}

// fullSizeStage has the sizes and the periods of a real node. Every node holds every group.
func fullSizeStage(t *testing.T, nodes, groups int) *stage {
	return &stage{sim: newSim(shape{
		nodeCount: nodes, groupCount: groups, replicas: nodes,
		settings: world.Settings{
			ElectionTimeout: timeout, Grace: 5 * time.Second, Retention: 5 * time.Minute,
			LogTail: 4 << 20, ChunkSize: kv.ChunkSize,
		},
		bulkRate: 1 << 30, snapshotEvery: 100_000, latency: time.Millisecond, pace: 100 * time.Microsecond,
	}, rand.New(rand.NewPCG(1, 0)), openTrace(t))}
}

// Each of three nodes is sent one value of 1 MB for each of 64 groups, once. The links can carry all that in 14 s.
func TestOneBurstOfLargeValuesEndsOnNarrowLinks(t *testing.T) {
	mark.Large(t)
	const nodes, groups = 3, 64
	s := fullSizeStage(t, nodes, groups)
	collectOften(t)

	var report string
	failure := s.attempt(func() {
		s.heal()
		s.pass(timeout)
		for g := range cluster.GroupID(groups) {
			s.groups[g].leader().process.host.Transfer(g, s.nodes[g%nodes].id)
		}
		s.pass(5 * timeout)
		s.narrowLanes(160 * time.Nanosecond) // 50 Mbit/s, so a node takes in 100 from its two peers
		forwarded := s.countBytes(func(b message.Body) bool { _, is := b.(*message.Forward); return is })

		var writes []*call
		value := strings.Repeat("x", 1_000_000)
		for _, n := range s.nodes {
			for g := range cluster.GroupID(groups) {
				writes = append(writes, s.req(n, s.set(g, key(g, "plan"), value)))
			}
		}
		waiting := func() (n int) {
			for _, w := range writes {
				if w.returned == 0 {
					n++
				}
			}
			return n
		}
		for i := 0; i < 120 && waiting() > 0; i++ {
			s.pass(time.Second)
		}
		if waiting() > 0 {
			report = fmt.Sprintf("after two minutes, %d writes of %d have no answer; %d MiB have been forwarded, and leaders have given up %d times",
				waiting(), len(writes), *forwarded>>20, s.marks["leader.abdicated"])
		}
	})
	if failure != nil {
		t.Fatal(failure)
	} else if report != "" {
		t.Fatal(report)
	}
}

// Another group keeps the lane to the leader a little busy, while a small forward is lost twice.
func TestALostForwardIsRepeatedInTimeThoughItsLaneIsBusy(t *testing.T) {
	s := fullSizeStage(t, 3, 2)
	failure := s.attempt(func() {
		s.heal()
		leader, origin := s.nodes[0], s.nodes[1]
		for g := range cluster.GroupID(2) {
			s.groups[g].leader().process.host.Transfer(g, leader.id)
		}
		s.pass(5 * timeout)
		s.lasting(s.dragFrom(origin, linkDelay{perLaneByte: 80 * time.Nanosecond}))
		lost := 0
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			if _, is := m.Body.(*message.Forward); !is || m.Group != 0 || lost == 2 {
				return false
			}
			lost++
			return true
		}

		write := s.req(origin, s.incr(0))
		var others [2]*call
		for end := s.now + 2*timeout; s.now < end; s.pass(time.Millisecond) {
			for i, c := range others {
				if c == nil || c.answered() {
					others[i] = s.req(origin, s.set(1, key(1, "plan"), strings.Repeat("x", 100_000)))
				}
			}
		}
		s.must(write.committed() && lost == 2, "the third copy has committed within two timeouts")
	})
	if failure != nil {
		t.Fatal(failure)
	}
}

// One node always has a value of 500 KB for each of 48 groups, and one lane to their leader. It carries them all in 2 s.
func TestLargeWritesOfOtherGroupsKeepNoGroupOutOfTheLane(t *testing.T) {
	mark.Large(t)
	const groups = 48
	s := fullSizeStage(t, 3, groups)
	collectOften(t)
	failure := s.attempt(func() {
		s.heal()
		s.pass(timeout)
		leader, origin := s.nodes[0], s.nodes[1]
		for g := range cluster.GroupID(groups) {
			s.groups[g].leader().process.host.Transfer(g, leader.id)
		}
		s.pass(5 * timeout)
		s.lasting(s.dragFrom(origin, linkDelay{perLaneByte: 80 * time.Nanosecond}))

		value := strings.Repeat("x", 500_000)
		var writes [groups]*call
		for end := s.now + 8*time.Second; s.now < end; s.moment() {
			for g := range cluster.GroupID(groups) {
				if w := writes[g]; w == nil || w.answered() {
					writes[g] = s.req(origin, s.set(g, key(g, "plan"), value))
				} else if s.now-w.sent > 5*time.Second {
					s.fail("story", "a write to group %d has waited for 5 s", g)
				}
			}
		}
	})
	if failure != nil {
		t.Fatal(failure)
	}
}

// One node of three has missed 3 MB in each of 32 groups when another dies.
func TestGroupsThatAllNeedALaggingNodeCatchUpAtTheSpeedOfTheLink(t *testing.T) {
	mark.Large(t)
	collectOften(t)
	t.Run("100 Mbit/s", func(t *testing.T) { catchUpInEveryGroup(t, 80*time.Nanosecond) })
	t.Run("8 Gbit/s", func(t *testing.T) { catchUpInEveryGroup(t, time.Nanosecond) })
}

func catchUpInEveryGroup(t *testing.T, perByte time.Duration) {
	const groups, values, valueSize = 32, 48, 64 << 10
	const lacked = groups * values * valueSize
	s := fullSizeStage(t, 3, groups)
	s.settings.LogTail = 1 << 10 // so that it needs snapshots
	failure := s.attempt(func() {
		s.heal()
		survivor, laggard, victim := s.nodes[0], s.nodes[1], s.nodes[2]
		rejoin := s.isolate(laggard)
		s.pass(5 * timeout)
		value := strings.Repeat("x", valueSize)
		for i := range values {
			var last *call
			for g := range cluster.GroupID(groups) {
				last = s.req(survivor, s.set(g, key(g, i), value))
			}
			s.expect(last, outcome.Committed)
		}
		s.pass(5 * timeout)

		s.narrowLanes(perByte)
		sent := s.countBytes(func(b message.Body) bool { _, is := b.(*message.Chunk); return is })
		victim.crash(false)
		rejoin()
		var writes []*call
		for g := range cluster.GroupID(groups) {
			writes = append(writes, s.req(survivor, s.incr(g)))
		}
		served := s.passUntil(lacked*perByte*5/4+4*timeout, func() bool {
			return !slices.ContainsFunc(writes, func(c *call) bool { return !c.committed() })
		})
		if !served || *sent > lacked*11/10 || *sent < lacked {
			s.fail("story", "the node lacked %d MiB, and has been sent %d; all groups serve: %v", lacked>>20, *sent>>20, served)
		}
	})
	if failure != nil {
		t.Fatal(failure)
	}
}

// overfillLanes sends writes for ten seconds, at 60 kB a second. The lanes carry 50.
func (s *stage) overfillLanes() {
	s.narrowLanes(20 * time.Microsecond)
	var writes []*call
	for i := range 200 {
		writes = append(writes, s.req(s.outsider, s.set(0, key(0, i%5), strings.Repeat("x", 3000))))
		s.pass(50 * time.Millisecond)
	}
	for _, w := range writes {
		s.within(time.Minute, "the write is answered", w.answered)
	}
}

// Nothing fails, and all links are alike.
func TestALeaderIsNotDeposedForTheBacklogInItsLanes(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		term := s.group.term
		s.overfillLanes()
		s.must(s.group.term == term, fmt.Sprint("the leader stays in office, but the term has risen by ", s.group.term-term))
	})
}

// The retention period is ten seconds. Under one leader, no write would wait for much over three.
func TestNoWriteExpiresBehindNarrowLanes(t *testing.T) {
	tellTimes(t, 2, 5, (*stage).overfillLanes)
}

// The same load does no harm if no leader is suspected.
func TestABacklogInNarrowLanesEndsUnderOneLeader(t *testing.T) {
	tellTimes(t, 2, 5, func(s *stage) {
		s.withoutSuspicion()
		term := s.group.term
		s.overfillLanes()
		s.must(s.group.term == term, "the leader stays in office")
	})
}

// A follower takes 150 kB at once. Its lane needs three seconds for that, and the leader dies meanwhile.
// These lanes are below the promise's limit: a first credit needs over three timeouts to cross one. The verdicts
// are late by its way to the leader and from there, and not by the size of the backlog.
func TestVerdictsWaitOnlyForOneCreditThoughLanesAreFull(t *testing.T) {
	const firstCredit = 128*256 + 3000 // bytes, with the write that passes it
	tellTimes(t, 3, 3, func(s *stage) {
		s.narrowLanes(20 * time.Microsecond)
		var writes []*call
		for i := range 50 {
			writes = append(writes, s.req(s.a, s.set(0, key(0, i%5), strings.Repeat("x", 3000))))
			s.pass(time.Millisecond)
		}
		s.leader.crash(false)
		s.successor()
		s.within(2*timeout+2*firstCredit*20*time.Microsecond, "each write has its verdict", func() bool {
			return !slices.ContainsFunc(writes, func(w *call) bool { return !w.answered() })
		})
	})
}

// Every node takes a burst at once, of small writes or of large ones. Nothing fails.
func TestALeaderIsNotDeposedForABurst(t *testing.T) {
	tellTimes(t, 2, 5, func(s *stage) {
		s.narrowLanes(4 * time.Microsecond)
		term := s.group.term
		for _, size := range []int{3000, 100_000} {
			var writes []*call
			for _, n := range s.nodes {
				for i := range 100_000 / size {
					writes = append(writes, s.req(n, s.set(0, key(0, i%5), strings.Repeat("x", size))))
				}
			}
			for _, w := range writes {
				s.within(time.Minute, "the write is answered", w.committed)
			}
			s.pass(5 * timeout)
		}
		s.must(s.group.term == term, fmt.Sprint("the leader stays in office, but the term has risen by ", s.group.term-term))
	})
}

// writeSteadily sends 300 kB a second through n, until done holds or the time is up.
func (s *stage) writeSteadily(n *node, limit time.Duration, done func() bool) {
	for i, end := 0, s.now+limit; s.now < end && !done(); i++ {
		s.req(n, s.set(0, key(0, i%5), strings.Repeat("x", 3000)))
		s.pass(10 * time.Millisecond)
	}
}

// The leader's data lanes fall to a sixth of the load. Its control lanes are as quick as ever.
func TestALeaderWhoseLanesAloneBecomeNarrowIsReplaced(t *testing.T) {
	tellTimes(t, 3, 5, func(s *stage) {
		term := s.group.term
		replaced := func() bool { return s.group.term > term }
		s.writeSteadily(s.outsider, 2*timeout, replaced)
		s.lasting(s.dragFrom(s.leader, linkDelay{perLaneByte: 20 * time.Microsecond}))
		s.writeSteadily(s.outsider, 2*timeout, replaced)
		s.must(replaced(), "the leader is replaced within two timeouts")
	})
}

// One lane carries half of what the leader's others do.
func TestAFollowerBehindTheOnlyNarrowLaneIsFoundSlow(t *testing.T) {
	tellTimes(t, 3, 5, func(s *stage) {
		s.lasting(setFor(&s.net.links[s.leader.id][s.a.id].linkDelay, linkDelay{perLaneByte: 7 * time.Microsecond}))
		found := func() bool { return s.leader.process.world.Health.Suspects(s.a.id) }
		s.writeSteadily(s.outsider, 3*timeout, found)
		s.must(found(), "the leader finds it slow")
	})
}

// Each of five nodes leads a group, and has seconds of writes in its lanes. Then one of them dies.
// Two of its followers lack its last entries.
func TestFailFastWritesHavePromptVerdictsThoughOtherGroupsFillTheLanes(t *testing.T) {
	const nodes = 5
	s := fullSizeStage(t, nodes, nodes)
	failure := s.attempt(func() {
		s.heal()
		s.pass(timeout)
		for g := range cluster.GroupID(nodes) {
			s.groups[g].leader().process.host.Transfer(g, s.nodes[g].id)
		}
		s.pass(5 * timeout)
		s.group = s.groups[0]
		s.narrowLanes(2 * time.Microsecond)
		var writes []*call
		for i := range 30 {
			if i == 25 {
				s.lasting(all(s.net.cut(s.nodes[0], s.nodes[1], false), s.net.cut(s.nodes[0], s.nodes[2], false)))
			}
			for g := cluster.GroupID(1); g < nodes; g++ {
				s.req(s.nodes[g], s.set(g, key(g, i%5), strings.Repeat("x", 30_000)))
				writes = append(writes, s.once(s.nodes[g], s.set(0, key(0, i%5), strings.Repeat("x", 500))))
			}
			writes = append(writes, s.once(s.nodes[0], s.set(0, key(0, i%5), strings.Repeat("x", 500))))
			s.pass(5 * time.Millisecond)
		}
		s.nodes[0].crash(false)
		s.successor()
		elected := s.now
		for _, w := range writes {
			if w.node != s.nodes[0] {
				s.within(time.Minute, "the write has its verdict", w.definite)
			}
		}
		s.must(s.now-elected <= 2*timeout, fmt.Sprint("each write has its verdict within two timeouts, and not after ", s.now-elected))
	})
	if failure != nil {
		t.Fatal(failure)
	}
}

// The lanes need twenty seconds for a burst, and the retention period is ten.
func TestNoWriteExpiresInABacklogLongerThanTheRetentionPeriod(t *testing.T) {
	tellTimes(t, 1, 3, func(s *stage) {
		s.narrowLanes(20 * time.Microsecond)
		var last *call
		for i := range 100 {
			last = s.req(s.outsider, s.set(0, key(0, i%5), strings.Repeat("x", 10_000)))
			s.pass(time.Millisecond)
		}
		s.within(time.Minute, "the last write is answered", last.answered)
	})
}

// The same, while the leader's node is at its memory limit.
func TestNoWriteExpiresInALongBacklogAtTheMemoryLimit(t *testing.T) {
	tellTimes(t, 1, 3, func(s *stage) { s.backlogAtTheMemoryLimit(0) })
}

// The group has served many other writes meanwhile, and so must forget outcomes.
func TestNoWriteExpiresInALongBacklogOfABusyGroupAtTheMemoryLimit(t *testing.T) {
	tellTimes(t, 1, 3, func(s *stage) {
		s.backlogAtTheMemoryLimit(33_000)
		s.reached("write.ageing-cancelled")
	})
}

func (s *stage) backlogAtTheMemoryLimit(otherWrites int) {
	for i := range 5 { // so that no write of the backlog grows, which package check could not judge at the limit
		s.expect(s.req(s.leader, s.set(0, key(0, i), strings.Repeat("x", 10_000))), outcome.Committed)
	}
	s.narrowLanes(20 * time.Microsecond)
	var last *call
	for i := range 100 {
		last = s.req(s.outsider, s.set(0, key(0, i%5), strings.Repeat("x", 10_000)))
		s.pass(time.Millisecond)
	}
	if otherWrites > 0 {
		s.lasting(s.dragFrom(s.leader, linkDelay{}))
	}
	for i := range otherWrites {
		s.req(s.leader, s.set(0, key(0, 5+i), "x"))
		if i%100 == 0 {
			s.pass(time.Millisecond)
		}
	}
	s.pass(s.settings.Retention)
	s.leader.short = room.Keys
	s.within(time.Minute, "the last write is answered", last.answered)
	s.leader.short = 0 // the checks at the end add a key
}

// A burst waits at a follower for several retention periods, and the leader dies meanwhile.
func TestTheFloorWaitsForABacklogAndThenCatchesUp(t *testing.T) {
	tellTimes(t, 2, 3, func(s *stage) {
		old := s.incr(0)
		s.expect(s.req(s.a, old), outcome.Committed)
		s.withoutSuspicion()
		s.narrowLanes(20 * time.Microsecond)
		var writes []*call
		for i := range 300 {
			writes = append(writes, s.req(s.a, s.set(0, key(0, i%5), strings.Repeat("x", 5000))))
			s.pass(time.Millisecond)
		}
		s.pass(3 * s.settings.Retention / 2)
		s.must(writes[0].committed() && !writes[len(writes)-1].answered(), "the backlog moves, and is still there")
		s.leader.crash(false)
		for _, w := range writes {
			s.within(2*time.Minute, "the write commits or is cancelled", func() bool { return w.committed() || w.Outcome.Reason == outcome.Cancelled })
		}
		s.reached("floor.held-for-backlog")
		s.pass(s.settings.Retention/2 + 10*timeout)
		s.expect(s.req(s.a, old), outcome.Expired)
	})
}

// The same burst, with no election to cancel it.
func TestABacklogOfSeveralRetentionPeriodsCommitsUnderOneLeader(t *testing.T) {
	tellTimes(t, 2, 3, func(s *stage) {
		old := s.incr(0)
		s.expect(s.req(s.a, old), outcome.Committed)
		s.withoutSuspicion()
		s.narrowLanes(20 * time.Microsecond)
		var writes []*call
		for i := range 300 {
			writes = append(writes, s.req(s.a, s.set(0, key(0, i%5), strings.Repeat("x", 5000))))
			s.pass(time.Millisecond)
		}
		for _, w := range writes {
			s.within(2*time.Minute, "the write commits", w.committed)
		}
		last := writes[len(writes)-1]
		s.must(last.finished-last.submitted > 2*s.settings.Retention, "the last write has waited for two retention periods")
		s.reached("floor.held-for-backlog")
		s.pass(s.settings.Retention/2 + 10*timeout)
		s.expect(s.req(s.a, old), outcome.Expired)
	})
}

// The origin is never idle, and each ID is about to expire when it comes.
func TestIDsThatComeOldDoNotHoldTheFloor(t *testing.T) {
	tellTimes(t, 1, 3, func(s *stage) {
		s.withoutSuspicion()
		var jobs []*job
		for range 200 {
			jobs = append(jobs, s.incr(0))
		}
		s.pass(9 * s.settings.Retention / 10)
		s.lasting(s.dragFrom(s.a, linkDelay{delay: timeout / 4}))
		var last *call
		for _, j := range jobs {
			last = s.req(s.a, j)
			s.pass(timeout / 10)
		}
		s.expect(last, outcome.Expired)
	})
}

// All lanes of a link share one queue, so the leader's pings wait behind its entries. All links are alike.
func TestALeaderIsNotDeposedForAQueueThatItsLanesShare(t *testing.T) {
	tellTimes(mark.OpenBug(t, "N6", "the leader stays in office"), 1, 3, func(s *stage) {
		for _, n := range s.nodes {
			s.lasting(s.dragFrom(n, linkDelay{perByte: 4 * time.Microsecond}))
		}
		term := s.group.term
		s.writeSteadily(s.leader, 10*timeout, func() bool { return s.group.term > term })
		s.must(s.group.term == term, "the leader stays in office")
	})
}
