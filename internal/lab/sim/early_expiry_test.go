package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories in which some clocks say that more time has passed than the holds have had.

// Two voters restart at once, with clocks that are ahead. The third stays up and hears them, so it knows that there was no outage.
func TestAVoterThatStayedUpOverrulesTwoWhoseClocksJumped(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.wildClocks = true
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", 5*time.Second)), outcome.Committed)
		s.moment()
		for _, n := range []*node{s.leader, s.a} {
			n.crash(false)
			n.skew = 6 * time.Second
		}
		s.heal()
		s.expectValue(s.b, 0, "mine")
	})
}

// Whichever of five voters stays up, and though its own wall clock jumps too.
func TestAVoterThatStayedUpOverrulesFourWhoseClocksJumped(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.wildClocks = true
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", 5*time.Second)), outcome.Committed)
		s.moment()
		stays := pick(s.rand, s.leader, s.a)
		for _, n := range s.nodes {
			n.skew = 6 * time.Second
			if n != stays {
				n.crash(false)
			}
		}
		s.heal()
		s.expectValue(s.b, 0, "mine")
		s.pass(5 * time.Second)
		s.expectValue(s.b, 0, "")
	})
}

// Most clocks are slow, so group time lags. The survivor stays up, and knows that only seconds pass.
func TestALossyRecoveryEndsNoHoldBecauseGroupTimeLagged(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.settings.Retention = 5 * time.Minute
		s.leader.skew, s.leader.wasSlow = -time.Minute, true
		s.b.skew, s.b.wasSlow = -time.Minute, true
		s.blackout(nil)
		s.pass(40 * time.Second)
		s.heal()
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", 30*time.Second)), outcome.Committed)
		s.pass(timeout)

		s.recoverToOne()
		s.expectValue(s.a, 0, "mine")
	})
}

// Every clock is slow. The operator sets the survivor's right while it is down, as the recovery demands.
func TestALossyRecoveryEndsNoHoldBecauseTheSurvivorsClockWasSetRight(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.settings.Retention = 5 * time.Minute
		s.blackout(nil)
		for _, n := range s.nodes {
			n.skew, n.wasSlow = -time.Minute, true
		}
		s.pass(40 * time.Second)
		s.heal()
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", 30*time.Second)), outcome.Committed)
		s.pass(timeout)

		s.blackout(nil)
		for _, n := range s.nodes {
			n.skew = 0
		}
		s.start(s.a, s.outsider)
		s.moment()
		s.recoverToOne()
		s.expectValue(s.a, 0, "mine")
		s.pass(30 * time.Second)
		s.expectValue(s.a, 0, "")
	})
}

// One voter is down, so nobody can replace the leader while its virtual machine is paused.
// It wakes, commits a hold, and crashes.
func TestALeaderWhoseTwoClocksStoppedEndsNoHoldEarly(t *testing.T) {
	tell(t, 3, func(s *stage) {
		const pause = 4 * time.Second
		s.b.crash(false)
		s.commit(s.leader)
		resume, mend := s.leader.pause(), s.isolate(s.leader)
		s.pass(pause)
		hold := s.req(s.leader, s.hold(0, key(0, 0), "mine", 3*time.Second))
		s.moment()

		s.leader.process.started += pause
		s.stoppedClocks = true
		s.leader.skew, s.leader.wasSlow = -pause, true
		mend()
		resume()
		s.within(2*timeout, "the hold is answered", func() bool {
			return hold.answered()
		})
		s.must(hold.committed(), "the hold commits")
		s.leader.crash(false)
		s.heal()
		s.expectValue(s.a, 0, "mine")
	})
}

// As TestALeaderWhoseTwoClocksStoppedEndsNoHoldEarly, with a pause of under two timeouts.
func TestALeaderWhoseTwoClocksStoppedBrieflyEndsNoHoldEarly(t *testing.T) {
	tell(t, 3, func(s *stage) {
		const pause, ttl = 19 * timeout / 10, 3 * time.Second
		s.b.crash(false)
		s.commit(s.leader)
		resume, mend := s.leader.pause(), s.isolate(s.leader)
		s.pass(pause - timeout/20)
		hold := s.req(s.leader, s.hold(0, key(0, 0), "mine", ttl))
		s.moment()

		s.leader.process.started += pause
		s.stoppedClocks = true
		s.leader.skew, s.leader.wasSlow = -pause, true
		woke := s.now
		mend()
		resume()
		s.within(2*timeout, "the hold is answered", func() bool {
			return hold.answered()
		})
		s.must(hold.committed(), "the hold commits")
		s.leader.crash(false)
		s.heal()
		s.pass(woke + ttl - 3*timeout/2 - s.now)
		s.expectValue(s.a, 0, "mine")
	})
}

// stopClocks pauses the leader's machine, with its monotonic clock and perhaps its wall clock.
// It returns a hold that reaches the leader just as it wakes.
func (s *stage) stopClocks(pause time.Duration, wall bool, name any) (hold *call) {
	resume, mend := s.leader.pause(), s.isolate(s.leader)
	s.pass(pause - timeout/20)
	hold = s.req(s.leader, s.hold(0, key(0, name), "mine", 3*time.Second))
	s.moment()
	s.leader.process.started += pause
	if wall {
		s.leader.skew, s.leader.wasSlow = s.leader.skew-pause, true
		s.leader.booted += pause
	}
	s.stoppedClocks = true
	mend()
	resume()
	return hold
}

// The simulator's check of the stopwatch judges these. In a power cut no voter stays up.
func TestNoPauseOfALeadersClocksEndsAHoldEarly(t *testing.T) {
	for _, tenths := range []time.Duration{3, 9, 15, 21, 35, 60} {
		for _, powerCut := range []bool{false, true} {
			t.Run(fmt.Sprint(tenths*timeout/10, " power cut ", powerCut), func(t *testing.T) {
				tellTimes(t, 5, 3, func(s *stage) {
					s.b.crash(false)
					s.commit(s.leader)
					s.moment()
					s.expect(s.stopClocks(tenths*timeout/10, true, 0), outcome.Committed)
					s.leader.crash(false)
					if powerCut {
						s.blackout(nil)
					}
					s.heal()
					s.expectValue(s.a, 0, "mine")
				})
			})
		}
	}
}

// The wall clocks of a majority show the pause: those of the voters that were down, and the leader's, which is set right in the outage.
func TestAPausedLeaderWhoseClockIsSetRightEndsNoHoldEarly(t *testing.T) {
	for _, tenths := range []time.Duration{3, 15, 21, 60, 200} {
		for _, voters := range []int{3, 5} {
			t.Run(fmt.Sprint(tenths*timeout/10, " with ", voters), func(t *testing.T) {
				tellOutage(t, 3, voters, func(s *stage) {
					for _, n := range []*node{s.b, s.c}[:voters/2] {
						n.crash(false)
					}
					s.commit(s.leader)
					s.moment()
					s.expect(s.stopClocks(tenths*timeout/10, true, 0), outcome.Committed)
					s.blackout(nil)
					s.leader.skew = 0
					s.pass(time.Second)
					s.heal()
					s.expectValue(s.a, 0, "mine")
					s.pass(2 * time.Second)
					s.expectAged(s.a, 0, "mine", time.Second)
				})
			})
		}
	}
}

// Two of five voters have the hold when they restart. It commits later, with the help of voters that count the pause.
func TestAHoldThatAMinorityTookFromAPausedLeaderDoesNotEndEarly(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.b.crash(false)
		s.c.crash(false)
		s.commit(s.leader)
		s.moment()
		s.isolate(s.d)
		hold := s.stopClocks(6*timeout, true, 0)
		s.pass(timeout / 2)
		s.leader.crash(false)
		s.a.crash(false)
		s.leader.skew = 0
		s.heal()
		s.expect(s.req(s.a, hold.job), outcome.Committed)
		s.expectValue(s.a, 0, "mine")
	})
}

// expectHoldAfterPowerCut sets the paused leader's clock right while every node is down.
func (s *stage) expectHoldAfterPowerCut(hold *call) {
	s.within(10*timeout, "the hold commits", hold.committed)
	s.blackout(nil)
	s.leader.skew = 0
	s.pass(time.Second)
	s.heal()
	s.expectValue(s.a, 0, "mine")
}

// The only follower that takes the hold was the leader before, and first hears its successor after the pause.
func TestAFormerLeaderThatHearsOfAPauseEndsNoHoldEarly(t *testing.T) {
	tell(t, 3, func(s *stage) {
		for range 4 {
			s.commit(s.leader)
			s.pass(timeout)
		}
		s.b.crash(false)
		next := s.a
		s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
			raft, ok := m.Body.(*message.Raft)
			return ok && from == next.id && (raft.Msg.GetType() == raftpb.MsgApp || raft.Msg.GetType() == raftpb.MsgHeartbeat)
		}
		s.leader.process.host.Transfer(0, next.id)
		s.must(s.successor() == next, "the follower takes over")
		s.leader, s.a = next, s.leader
		s.moment()
		const pause = 4 * time.Second
		hold := s.stopClocks(pause, true, 0)
		s.net.dropIf = nil
		s.expectHoldAfterPowerCut(hold)
	})
}

// The follower hears of the pause. Only then does it get, one at a time, the entries that the absent voter had before.
func TestAVoterThatCatchesUpAfterAPauseEndsNoHoldEarly(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.leader.process.world.LogTail = 1 << 20 // so that it sends entries, and no snapshot
		free := s.now + 4*time.Second + timeout  // when the follower may have its next entry
		s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool {
			raft, ok := m.Body.(*message.Raft)
			if !ok || to != s.a.id || len(raft.Msg.Entries) == 0 {
				return false
			}
			if s.now < free {
				return true
			}
			raft.Msg.Entries, free = raft.Msg.Entries[:1], s.now+timeout/2
			return false
		}
		for range 4 {
			s.commit(s.leader)
		}
		s.pass(timeout / 2)
		s.b.crash(false)
		hold := s.stopClocks(4*time.Second, true, 0)
		s.expectHoldAfterPowerCut(hold)
	})
}

// A leader's pause has no effect on a hold that is taken later.
func TestAPauseThatAllHaveHeardOfDelaysNoExpiry(t *testing.T) {
	tellOutage(t, 3, 3, func(s *stage) {
		s.b.crash(false)
		s.commit(s.leader)
		s.moment()
		s.expect(s.stopClocks(4*time.Second, true, 0), outcome.Committed)
		s.leader.skew = 0
		s.heal()
		s.pass(4 * time.Second)
		s.expect(s.req(s.a, s.hold(0, key(0, 1), "mine", 3*time.Second)), outcome.Committed)
		s.blackout(nil)
		s.pass(4 * time.Second)
		s.a.skew, s.a.wasSlow = -4*time.Second, true
		s.heal()
		s.expectAged(s.a, 1, "mine", 3*time.Second)
	})
}

func TestShortSuspensionsOfALeaderEndNoHoldEarly(t *testing.T) {
	for _, powerCut := range []bool{false, true} {
		t.Run(fmt.Sprint("power cut ", powerCut), func(t *testing.T) {
			tell(t, 3, func(s *stage) {
				s.b.crash(false)
				s.commit(s.leader)
				for i := range 3 {
					s.moment()
					s.expect(s.stopClocks(timeout*45/100, false, i), outcome.Committed)
				}
				s.leader.crash(false)
				if powerCut {
					s.blackout(nil)
				}
				s.heal()
				s.expectValue(s.a, 2, "mine")
			})
		})
	}
}

// restartWithALoneHold has a leader wake from a pause, write a hold and restart, with its clock set right.
// The other voters stay up, but are cut off from it and from each other until reconnect is called.
func (s *stage) restartWithALoneHold() (hold *call, reconnect func()) {
	s.expect(s.req(s.a, s.hold(0, key(0, 1), "older", 3*time.Second)), outcome.Committed)
	s.moment()
	var mends []func()
	for _, n := range except(s.nodes[:s.replicas], s.leader) {
		mends = append(mends, s.isolate(n))
	}
	hold = s.stopClocks(4*time.Second, true, 0)
	s.moment()
	s.leader.crash(false)
	s.leader.skew = 0
	s.leader.start()
	return hold, all(mends...)
}

// If the others drop the hold, they have witnessed the pause, and it counts for an older hold. If it is kept, nobody has.
func TestAPauseCountsOnlyIfTheHoldThatOnlyThePausedLeaderHadIsDropped(t *testing.T) {
	for _, voters := range []int{3, 5} {
		for _, dropped := range []bool{false, true} {
			t.Run(fmt.Sprint(voters, " dropped ", dropped), func(t *testing.T) {
				tell(t, voters, func(s *stage) {
					hold, reconnect := s.restartWithALoneHold()
					if dropped {
						s.isolate(s.leader)
					}
					reconnect()
					s.successor()
					s.heal()
					first := s.expect(s.req(s.a, hold.job), outcome.Committed).Position.Term < s.group.term
					s.must(!dropped || !first, "the hold is written again")
					s.expectValue(s.a, 0, "mine")
					if first {
						s.expectTimeLeft(s.a, 1, "older", 3*time.Second)
					} else {
						s.expectValue(s.a, 1, "")
					}
				})
			})
		}
	}
}

// The other two hear only the restarted leader, so nobody else can win.
func TestAHoldThatOnlyAPausedLeaderHadLastsIfThatLeaderMustLeadAgain(t *testing.T) {
	tell(t, 3, func(s *stage) {
		hold, reconnect := s.restartWithALoneHold()
		s.unlink(s.a, s.b)
		reconnect()
		s.must(s.successor() == s.leader, "the restarted leader is elected")
		s.expect(s.req(s.a, hold.job), outcome.Committed)
		s.expectValue(s.a, 0, "mine")

		s.leader.crash(false) // nor does its successor add the time
		s.heal()
		s.expectValue(s.a, 0, "mine")
		s.pass(3 * time.Second)
		s.expectValue(s.a, 0, "")
	})
}

// A learner has the hold too.
func TestAHoldThatOnlyAPausedLeaderAndALearnerHadDoesNotEndEarly(t *testing.T) {
	tell(t, 3, func(s *stage) {
		learner := s.outsider
		s.expect(s.req(s.leader, s.change(0, command.AddLearner, learner)), outcome.Committed)
		s.pass(3 * timeout)
		reconnect := all(s.isolate(s.a), s.isolate(s.b))
		before := learner.replica(0).Last
		hold := s.stopClocks(4*time.Second, true, 0)
		s.pass(timeout / 2)
		s.must(learner.replica(0).Last > before && learner.replica(0).Last == s.leader.replica(0).Last, "the learner has the hold")
		s.leader.crash(false)
		s.leader.skew = 0
		s.leader.start()
		s.moment()
		reconnect()
		s.successor()
		s.expect(s.req(s.a, hold.job), outcome.Committed)
		s.expectValue(s.a, 0, "mine")
	})
}

// The votes are late, and their reports count the pause.
func TestAHoldThatOnlyAPausedLeaderHadLastsThoughItsVotesAreLate(t *testing.T) {
	tell(t, 3, func(s *stage) {
		hold, reconnect := s.restartWithALoneHold()
		s.leader.unfit = true // so that it waits long before it runs again
		s.unlink(s.a, s.b)
		var votes message.Encoder
		late := 0
		s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool {
			if to == s.leader.id && isRaft(m, raftpb.MsgVoteResp) {
				votes.Add(m)
				late++
			}
			return to == s.leader.id && late > 0
		}
		reconnect()
		s.within(5*timeout, "both have voted", func() bool { return late == 2 })
		s.pass(timeout * 3 / 2)
		s.net.carry(s.leader, 0, votes.Frame())
		s.must(s.successor() == s.leader, "the restarted leader is elected")
		s.net.dropIf = nil
		s.leader.unfit = false
		s.expect(s.req(s.a, hold.job), outcome.Committed)
		s.expectValue(s.a, 0, "mine")
	})
}

// The paused leader loses its office, and gives the hold to a in a tail. Then the power fails.
func TestAHoldThatCameInATailDoesNotEndEarly(t *testing.T) {
	tell(t, 5, func(s *stage) {
		var mends []func()
		for _, n := range []*node{s.a, s.b, s.c, s.d} {
			mends = append(mends, s.isolate(n))
		}
		hold := s.stopClocks(4*time.Second, true, 0)
		s.pass(2 * timeout)
		s.c.crash(false)
		s.d.crash(false)
		s.unlink(s.leader, s.b)
		s.loseRaft(raftpb.MsgPreVote)
		all(mends...)()
		s.within(5*timeout, "a has the hold", func() bool { return s.a.replica(0).Last == s.leader.replica(0).Last })
		s.expectResentHoldAfterPowerCut(hold)
	})
}

// Only a knows of the pause. It is elected, and has no reading yet, since its clock is a little slow.
// After a power cut a stays down, and the paused leader's disk is empty.
func TestAHoldThatCameBeforeTheLeadersFirstReadingDoesNotEndEarly(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.a.skew, s.a.wasSlow = -timeout/2, true
		s.pass(6 * timeout)
		reconnect := all(s.isolate(s.b), s.isolate(s.c), s.isolate(s.d))
		hold := s.stopClocks(4*time.Second, true, 0)
		s.pass(timeout / 2)
		s.leader.skew = 0
		s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
			return from != s.a.id && isRaft(m, raftpb.MsgPreVote)
		}
		s.restartTogether(s.leader, s.a)
		s.moment()
		reconnect()
		s.must(s.successor() == s.a, "a is elected")
		s.pass(timeout / 5)
		s.blackout(nil)
		s.net.dropIf = nil
		s.leader.wipe()
		s.start(except(s.nodes, s.a)...)
		s.pass(grace)
		s.vouchFor(s.b, s.c, s.d)
		s.successor()
		s.expect(s.req(s.b, hold.job), outcome.Committed)
		s.expectValue(s.b, 0, "mine")
	})
}

// The voter starts during the leader's pause, so the first reading that it hears lacks that time.
// It alone takes the hold. Then the power fails, and the leader's clock is set right.
func TestAHoldThatAVoterTookJustAfterItsStartDoesNotEndEarly(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.isolate(s.b)
		s.a.crash(false)
		hold := s.stopClocks(4*time.Second, true, 0)
		s.a.start()
		s.pass(timeout / 2)
		s.must(s.a.replica(0).Last == s.leader.replica(0).Last, "a has the hold")
		s.blackout(nil)
		s.leader.skew = 0
		s.heal()
		s.expect(s.req(s.a, hold.job), outcome.Committed)
		s.expectValue(s.a, 0, "mine")
	})
}

func TestAHoldAgesThoughOneClockJumpsInTwoOutagesInARow(t *testing.T) {
	tellOutage(t, 10, 3, func(s *stage) { s.jumpAheadAndBack(4 * time.Second) })
}

func TestAHoldAgesThoughOneClockJumpsFarInTwoOutagesInARow(t *testing.T) {
	tellOutage(t, 10, 3, func(s *stage) { s.jumpAheadAndBack(time.Minute) })
}

// jumpAheadAndBack has a's clock jump ahead in a restart, and back in a power cut that outlasts a hold.
func (s *stage) jumpAheadAndBack(jump time.Duration) {
	s.a.crash(false)
	s.a.skew = jump
	s.a.start()
	s.pass(timeout)
	s.expect(s.req(s.b, s.hold(0, key(0, 0), "mine", 3*time.Second)), outcome.Committed)
	s.blackout(nil)
	s.a.skew = 0
	s.pass(4 * time.Second)
	s.heal()
	s.expectAged(s.b, 0, "mine", 3*time.Second)
}

// The voter knows nothing of the time before the pause. Its disk is empty, or it has never heard a leader.
func TestAHoldThatAVoterTookWithItsFirstReadingDoesNotEndEarly(t *testing.T) {
	for name, forget := range map[string]func(*node){
		"empty disk": (*node).wipe,
		"empty disk and slow clock": func(n *node) {
			n.wipe()
			n.skew, n.wasSlow = -time.Minute, true
		},
		"no report": func(n *node) { n.image[0].state.Stopwatch = disk.Stopwatch{} },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s *stage) {
				s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
					return from == s.leader.id && to == s.a.id && isFromLeader(m)
				}
				s.a.crash(false)
				forget(s.a)
				s.a.start()
				s.pass(5 * timeout)
				s.b.crash(false)
				hold := s.stopClocks(4*time.Second, true, 0)
				s.net.dropIf = nil
				s.pass(timeout / 4)
				s.within(2*timeout, "a has the hold", func() bool { return s.a.replica(0).Last == s.leader.replica(0).Last })
				s.expectResentHoldAfterPowerCut(hold)
			})
		})
	}
}

func TestAHoldAgesThoughAVoterThatStartedEmptyHasItsClockSetBack(t *testing.T) {
	tellOutage(t, 10, 3, func(s *stage) {
		s.a.crash(false)
		s.a.wipe()
		s.a.start()
		s.within(grace, "a has rejoined", func() bool { return s.a.replica(0).Trusted })
		s.expect(s.req(s.b, s.hold(0, key(0, 0), "mine", 3*time.Second)), outcome.Committed)
		s.blackout(nil)
		s.a.skew, s.a.wasSlow = -4*time.Second, true
		s.pass(4 * time.Second)
		s.heal()
		s.expectAged(s.b, 0, "mine", 3*time.Second)
	})
}

// A follower that stays up fetches the hold, and hears no reading after the pause.
func TestAHoldThatTheNextLeaderFetchedDoesNotEndEarly(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.withoutSuspicion()
		rejoin := s.leaveBehind()
		var fetch message.Encoder
		var source *node
		s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool {
			if _, is := m.Body.(*message.Fetch); is {
				fetch.Add(m)
				source = s.node(to)
				return true
			}
			return source != nil && to == s.a.id && isFromLeader(m)
		}
		rejoin()
		s.within(5*timeout, "a asks for what it lacks", func() bool { return source != nil })
		s.expect(s.stopClocks(timeout/2, true, 0), outcome.Committed)
		s.within(timeout, "b has applied the hold", func() bool { return s.b.replica(0).Applied == s.leader.replica(0).Last })
		s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool { return to == s.a.id && isFromLeader(m) }
		s.net.carry(source, 0, fetch.Frame())
		s.within(10*timeout, "a has the hold", func() bool { return s.a.replica(0).Last == s.leader.replica(0).Last })
		s.leader.crash(false)
		s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
			return from != s.a.id && isRaft(m, raftpb.MsgPreVote)
		}
		s.must(s.successor() == s.a, "a is elected")
		s.commit(s.a)
		s.expectValue(s.a, 0, "mine")
	})
}

// expectResentHoldAfterPowerCut cuts all power, sets the leader's clock right, and checks that hold has committed and not ended.
func (s *stage) expectResentHoldAfterPowerCut(hold *call) {
	s.moment()
	s.blackout(nil)
	s.leader.skew = 0
	s.heal()
	s.expect(s.req(s.a, hold.job), outcome.Committed)
	s.expectValue(s.a, 0, "mine")
}
