package sim

import (
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// collectOften undoes TestMain's setting, with which a run that holds much would take gigabytes. t must not be parallel.
func collectOften(t *testing.T) {
	was := debug.SetGCPercent(50)
	t.Cleanup(func() { debug.SetGCPercent(was) })
}

// tellAlone is tellOn for a story with large values. As a subtest, it runs beside no other test.
func tellAlone(t *testing.T, timings uint64, replicas, nodes int, story func(*stage)) {
	collectOften(t)
	t.Run("alone", func(t *testing.T) { tellOn(t, timings, replicas, nodes, story) })
}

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
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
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
	tellAlone(t, 1, 3, 15, func(s *stage) {
		readPlan := s.storePlan()
		stuck, answered, most := true, map[time.Duration]int{}, 0
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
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

// The same with 1,000 absent seats in each read. Their answers are short, but each seat must be looked up.
func TestABacklogOfReadsOfAbsentKeysIsAnsweredInSeveralTurns(t *testing.T) {
	tellOn(t, 1, 3, 15, func(s *stage) {
		stuck, answered, most := true, map[time.Duration]int{}, 0
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			if reply, is := m.Body.(*message.ReadReply); is {
				for range reply.Items.All() {
					answered[s.now]++
				}
				most = max(most, answered[s.now])
			}
			_, check := m.Body.(*message.LeaderCheck)
			return check && stuck
		}
		var reads []*call
		for _, n := range slices.Repeat(s.nodes[3:], 8) {
			reads = append(reads, s.plain(n, read(0, slices.Repeat([]string{key(0, "absent")}, 1000)...)))
		}
		s.pass(timeout / 5)
		stuck = false
		for _, c := range reads {
			s.expect(c, 0)
			s.must(!c.Refused, "every read is served")
		}
		s.must(most <= len(reads)/2, fmt.Sprintf("no turn answers half of the %d reads, but one answered %d", len(reads), most))
	})
}

// A node has a read of 3 MB confirmed in each of eight groups at the same moment. The first group has many more.
func TestGroupsTakeTurnsToAnswerABacklogOfReads(t *testing.T) {
	const groups = 8
	collectOften(t)
	s := fullSizeStage(t, 3, groups)
	failure := s.attempt(func() {
		s.heal()
		n := s.nodes[0]
		for g := range cluster.GroupID(groups) {
			s.expect(s.req(n, s.set(g, key(g, "plan"), strings.Repeat("p", 1_000_000))), outcome.Committed)
			s.groups[g].leader().process.host.Transfer(g, n.id)
		}
		s.pass(timeout)
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			_, check := m.Body.(*message.LeaderCheck)
			return check
		}
		readPlan := func(g cluster.GroupID) *call {
			return s.plain(n, read(g, slices.Repeat([]string{key(g, "plan")}, 3)...))
		}
		var reads []*call
		for g := range cluster.GroupID(groups) {
			reads = append(reads, readPlan(g))
		}
		for range groups {
			reads = append(reads, readPlan(0))
			s.moment() // so that they go in several batches
		}
		s.net.dropIf = nil

		served := map[time.Duration]int{}
		for _, c := range reads {
			s.expect(c, 0)
			served[c.finished]++
			s.must(!c.Refused && served[c.finished] <= 4, "every read is served, and no turn serves more than four")
		}
		s.must(reads[groups-1].finished < reads[len(reads)-2].finished, "the last group does not wait for all reads of the first")
	})
	if failure != nil {
		t.Fatal(failure)
	}
}

// The reply to one MGET of 20 MB needs an election timeout to reach the outsider.
func TestALargeReadIsAnsweredOnceThoughItsReplyIsSlow(t *testing.T) {
	tellAlone(t, 1, 3, 4, func(s *stage) {
		plan := key(0, "plan")
		s.expect(s.req(s.a, s.set(0, plan, strings.Repeat("p", 1_000_000))), outcome.Committed)
		copies := 0
		deliver := intercept[*message.ReadReply](s, s.leader, s.outsider)
		keep := s.net.dropIf
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			kept := keep(from, to, m)
			if kept {
				copies++
			}
			return kept
		}
		c := s.plain(s.outsider, read(0, slices.Repeat([]string{plan}, 20)...))
		s.pass(timeout * 9 / 10)
		deliver()
		s.expect(c, 0)
		s.must(!c.Refused && copies == 1, fmt.Sprint("the leader encoded the reply once, not ", copies, " times"))
	})
}

// No turn encodes much of a reply of 30 MB, and a write's answer need not wait for all of it.
func TestALargeReplyLeavesInPiecesAndHoldsUpNoVerdict(t *testing.T) {
	tellAlone(t, 1, 3, 4, func(s *stage) {
		readPlan := s.storePlan()
		s.narrowLanes(8 * time.Nanosecond) // 1 Gbit/s
		sent, most, total := map[time.Duration]int{}, 0, 0
		s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool {
			if to == s.outsider.id {
				var e message.Encoder
				e.Add(m)
				sent[s.now] += len(e.Frame())
				most, total = max(most, sent[s.now]), total+len(e.Frame())
			}
			return false
		}
		c := s.plain(s.outsider, readPlan(30))
		s.moment()
		write := s.req(s.outsider, s.incr(0))
		s.within(timeout/2, "the write is answered", write.answered)
		s.within(4*timeout, "the read is answered", c.answered)
		s.must(!c.Refused && most < 4<<20 && total < 31e6, fmt.Sprintf("the reply is sent once, in pieces, but %d MB were, and %d in one turn", total/1e6, most/1e6))
	})
}

// A piece of the first reply is lost.
func TestALargeReplyThatLostAPieceIsMadeAgain(t *testing.T) {
	tellAlone(t, 2, 3, 4, func(s *stage) {
		readPlan, pieces := s.storePlan(), 0
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			_, is := m.Body.(*message.ReadPiece)
			if is {
				pieces++
			}
			return is && pieces == 3
		}
		c := s.plain(s.outsider, readPlan(6))
		s.within(4*timeout, "the read is answered", c.answered)
		s.must(!c.Refused, "the read is served")
	})
}

// A reply may have 64 MiB, at any node. This one has 50 MB, and its lane carries 1 Gbit/s. Nothing fails.
func TestAReplyWithinTheLimitArrivesOverAGigabitLink(t *testing.T) {
	tellAlone(t, 1, 3, 4, func(s *stage) { s.expectServedOverLanes(8*time.Nanosecond, 50) })
}

// The same for one reply that goes whole and one that goes in pieces, with a second reply behind each.
func TestLargeRepliesArriveOverANarrowLink(t *testing.T) {
	tellAlone(t, 10, 3, 4, func(s *stage) {
		s.withoutSuspicion()
		s.expectServedOverLanes(800*time.Nanosecond, 3, 1) // 10 Mbit/s
		s.expectServedOverLanes(800*time.Nanosecond, 9, 1)
	})
}

// expectServedOverLanes sends reads of so many MB each, and gives them little more time than the lane needs.
func (s *stage) expectServedOverLanes(perByte time.Duration, sizes ...int) {
	readPlan := s.storePlan()
	defer s.dragFrom(s.leader, linkDelay{perLaneByte: perByte})()
	var reads []*call
	for _, size := range sizes {
		reads = append(reads, s.plain(s.outsider, readPlan(size)))
		s.moment()
	}
	for i, c := range reads {
		s.within(time.Duration(sizes[i])*1e6*perByte*11/10+timeout, "the read is answered", c.answered)
		s.must(!c.Refused, fmt.Sprintf("the read of %d MB is served", sizes[i]))
	}
}

// Every large reply is lost, though the leader says that it is on its way.
func TestAReadWhoseRepliesNeverArriveIsRefused(t *testing.T) {
	tellAlone(t, 2, 3, 4, func(s *stage) {
		readPlan := s.storePlan()
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			_, is := m.Body.(*message.ReadReply)
			return is
		}
		c := s.plain(s.outsider, readPlan(1))
		s.within(8*timeout, "the read is answered", c.answered)
		s.must(c.Refused, "the read is refused")
	})
}

// A reply of 70 kB is lost twice. A smaller one would be served or refused in time.
func TestAReadWhoseLargeReplyIsLostEndsWithinTwoTimeouts(t *testing.T) {
	tell(t, 3, func(s *stage) {
		plan, lost := key(0, "plan"), 0
		s.expect(s.req(s.leader, s.set(0, plan, strings.Repeat("p", 70_000))), outcome.Committed)
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			if _, is := m.Body.(*message.ReadReply); !is || lost == 2 {
				return false
			}
			lost++
			return true
		}
		c := s.plain(s.outsider, read(0, plan))
		s.within(2*timeout, "the read is answered", c.answered)
	})
}

// The end of every reply is lost. Only the time that the replies spend in the lane is added to the two timeouts.
func TestAReadWaitsForLostRepliesOnlyWhileTheyTravel(t *testing.T) {
	tellAlone(t, 2, 3, 4, func(s *stage) {
		s.withoutSuspicion()
		readPlan := s.storePlan()
		for _, c := range []struct {
			megabytes int
			perByte   time.Duration
		}{{1, 1}, {6, 1}, {1, 200}, {6, 30}} {
			widen, replies := s.dragFrom(s.leader, linkDelay{perLaneByte: c.perByte}), 0
			var travelled, firstPiece time.Duration
			s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
				switch body := m.Body.(type) {
				case *message.ReadPiece:
					if body.Offset == 0 {
						firstPiece = s.now
					}
				case *message.ReadReply:
					body.Serial = 0 // it takes its time in the lane, and answers no batch
					replies++
					travelled += time.Duration(s.leader.process.backlog(s.outsider.id, message.Data).Waiting+len(body.Items)) * c.perByte
					if body.Pieces != 0 {
						travelled += s.now - firstPiece
					}
				}
				return false
			}
			read, began := s.plain(s.outsider, readPlan(c.megabytes)), s.now
			s.within(20*timeout, "the read is answered", read.answered)
			s.must(read.Refused && replies <= 3 && s.now-began <= 2*timeout+travelled,
				fmt.Sprintf("the read of %d MB is refused in time, and not after %v and %d replies", c.megabytes, s.now-began, replies))
			s.pass(2 * timeout)
			widen()
		}
	})
}

// The outsider is cut off while a large reply is on its way.
func TestACutEndsTheWaitForALargeReply(t *testing.T) {
	tellAlone(t, 1, 3, 4, func(s *stage) {
		readPlan := s.storePlan()
		s.narrowLanes(80 * time.Nanosecond)
		c := s.plain(s.outsider, readPlan(20))
		s.pass(3 * timeout)
		s.must(!c.answered(), "the read still waits")
		s.isolate(s.outsider)
		s.within(3*timeout, "the read is answered", c.answered) // what has left the leader still arrives
		s.must(c.Refused, "the read is refused")
	})
}

func (s *stage) saleThatReadsThePlan() *job {
	queue := command.Queue(nil).
		With(command.Queued{Write: command.NewTxn(nil, command.ReplySum).With(step(command.Add, soldKey, "", 1))}).
		With(command.Queued{Query: s.storePlan()(1).query, Format: 3})
	return &job{id: s.newID(0), write: command.NewMulti(nil, nil, queue), args: []string{"EXEC"}}
}

// A transaction's response of 1 MB needs four election timeouts to reach the outsider, which asks about it meanwhile.
func TestALargeResponseIsSentOnceThoughItsLaneIsSlow(t *testing.T) {
	tellAlone(t, 2, 3, 4, func(s *stage) {
		s.withoutSuspicion()
		sale := s.saleThatReadsThePlan()
		s.narrowLanes(800 * time.Nanosecond)
		sent := s.countBytes(func(b message.Body) bool { _, is := b.(*message.Answers); return is })
		c := s.exec(s.outsider, sale)
		s.within(6*timeout, "the transaction is answered", c.answered)
		s.must(len(c.Response) > 1e6 && *sent < 11e5, fmt.Sprintf("the response of %d bytes is sent once, but %d bytes were", len(c.Response), *sent))
	})
}

// The same response is lost. It is sent again.
func TestALargeResponseThatWasLostIsSentAgain(t *testing.T) {
	tellAlone(t, 2, 3, 4, func(s *stage) {
		sale := s.saleThatReadsThePlan()
		intercept[*message.Answers](s, s.leader, s.outsider)
		c := s.exec(s.outsider, sale)
		s.moment()
		s.net.dropIf = nil
		s.expect(c, outcome.Committed)
		s.must(len(c.Response) > 1e6, "the transaction has its response")
	})
}

// The link between the leader and the outsider breaks in the middle of a large reply. A peer can relay.
func TestALargeReplyIsMadeAgainThroughARelay(t *testing.T) {
	tellAlone(t, 3, 3, 4, func(s *stage) {
		readPlan := s.storePlan()
		s.narrowLanes(8 * time.Nanosecond)
		c := s.plain(s.outsider, readPlan(12))
		s.pass(timeout / 5)
		s.unlink(s.leader, s.outsider)
		s.within(6*timeout, "the read is answered", c.answered)
		s.must(!c.Refused, "the read is served")
	})
}

// A slowTask is done when the story says so.
type slowTask struct {
	world.Task
	held *bool
}

func (t slowTask) Done() bool { return !*t.held && t.Task.Done() }

// holdTasks keeps the tasks that n begins from ending, until the function that it returns is called.
func holdTasks(n *node) (release func()) {
	w, held := n.process.world, true
	start := w.Go
	w.Go = func(work func()) world.Task { return slowTask{start(work), &held} }
	return func() { held = false }
}

// Each end needs an election timeout to get the memory for a reply of 6 MB.
func TestTheMemoryForALargeReplyIsFetchedBesideTheLoop(t *testing.T) {
	tellAlone(t, 2, 3, 4, func(s *stage) {
		readPlan := s.storePlan()
		sent := s.countBytes(func(b message.Body) bool { _, is := b.(*message.ReadPiece); return is })
		releaseLeader, releaseOrigin := holdTasks(s.leader), holdTasks(s.outsider)
		c := s.plain(s.outsider, readPlan(6))
		s.pass(timeout)
		s.commit(s.outsider)
		s.must(*sent == 0, "the leader waits for its task")

		releaseLeader()
		s.pass(2 * timeout)
		s.commit(s.outsider)
		s.must(*sent > 6e6 && *sent < 7e6 && !c.answered(), "the reply is sent once, and the origin waits for its task")

		releaseOrigin()
		s.expect(c, 0)
		s.must(!c.Refused, "the read is served")
	})
}
