package sim

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A story for each guard of rejoining that others usually overlap. Each takes
// the others out of play, and fails without its own.

// Only the old leader has the write, and the others hear nothing from it but its refusals.
func TestAfterARefusalNoWaitExcusesTheFifthVoter(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.a.copyDisk()
		s.b.copyDisk()
		rejoin := s.isolate(s.c, s.d)
		s.commit(s.leader)
		s.blackout(nil)
		rejoin()

		s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
			return from == s.leader.id && !isRaft(m, raftpb.MsgVoteResp)
		}
		for _, n := range []*node{s.a, s.b, s.c, s.d} {
			s.lasting(setFor(&n.diskBacklog, timeout/40)) // so that the refusal comes before the last vote
		}
		s.a.restartFromCopy()
		s.b.restartFromCopy()
		s.start(s.leader, s.c, s.d)
		s.noSuccessor()
		s.must(s.c.replica(0).Term > s.group.term, "the other four have voted")
	})
}

// electAndForget lets a win a term of which its voters hear no more, and brings it
// back from before that. Nothing new reaches it but votes. The messages that led up to the
// election reach it again, so that it runs in the same term, and the old votes too if asked for.
func (s *stage) electAndForget(replayVotes bool) {
	s.a.copyDisk()
	var old message.Encoder
	s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
		standing, ok := m.Body.(*message.Standing)
		leadsUp := ok && standing.Term == s.group.term || isRaft(m, raftpb.MsgPreVoteResp)
		if to == s.a.id && (leadsUp || replayVotes && isRaft(m, raftpb.MsgVoteResp)) {
			old.Add(m)
		}
		return from != s.a.id && isRaft(m, raftpb.MsgPreVote) || isRaft(m, raftpb.MsgApp) || isRaft(m, raftpb.MsgHeartbeat)
	}
	s.leader.crash(false)
	s.must(s.successor() == s.a, "a wins")

	s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
		return !isRaft(m, raftpb.MsgVoteResp) && !(from == s.a.id && isRaft(m, raftpb.MsgVote))
	}
	s.a.crash(true)
	s.moment()
	s.a.restartFromCopy()
	for end := s.now + 5*timeout; s.now < end && s.a.replica(0).Term < s.group.term; s.moment() {
		s.net.carry(s.a, 0, old.Frame())
	}
	s.net.carry(s.a, 0, old.Frame())
	s.moment()
	s.must(s.a.replica(0).Term == s.group.term && !s.a.replica(0).Leading, "a runs in the same term again, and does not win")
}

func TestAVoteIsNotRepeatedToACandidateOnAnOldDisk(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.electAndForget(false)
		s.reached("vote.not-repeated")
	})
}

func TestAVoteForAnEarlierStartDoesNotCount(t *testing.T) {
	tell(t, 5, func(s *stage) { s.electAndForget(true) })
}

func TestAnAdmissionOfAnEarlierStartDoesNotCount(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.a.copyDisk()
		deliver := intercept[*message.Admit](s, s.leader, s.a)
		s.a.crash(false)
		s.a.start()
		s.pass(timeout / 2)
		s.reached("rejoin.warm")

		s.isolate(s.a)
		s.moment()
		s.a.restartFromCopy()
		deliver()
		s.moment()
		s.must(!s.a.replica(0).Trusted, "a stays in doubt")
	})
}

// The old disk has other entries where the new leader remembers that the replica has its own.
func TestAReplicaInDoubtDoesNotTakeACommitIndexFromAHeartbeat(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.withoutSuspicion()
		rejoin := s.isolate(s.leader)
		for range 8 {
			s.once(s.leader, s.incr(0))
			s.moment()
		}
		s.leader.copyDisk()
		s.leader.crash(true)
		s.successor()
		rejoin()
		s.heal()

		s.loseRaft(raftpb.MsgApp)
		s.leader.restartFromCopy()
		s.pass(timeout / 2) // the reference log is watching what it commits
		s.must(s.leader.replica(0).Leader != 0 && s.leader.replica(0).Last >= s.group.last, "it has had a heartbeat for entries that it seems to hold")
	})
}

// holdVotes lets only candidate run, and keeps the votes of some nodes from it.
// It returns, once the first is cast, how to deliver one of them.
func (s *stage) holdVotes(candidate *node, voters ...*node) (deliver func(voter *node), request *message.Raft) {
	held := map[cluster.NodeID]*message.Encoder{}
	for _, n := range voters {
		held[n.id] = new(message.Encoder)
	}
	s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
		if isRaft(m, raftpb.MsgVote) {
			sent := *m.Body.(*message.Raft)
			request = &sent
		}
		if votes := held[from]; votes != nil && isRaft(m, raftpb.MsgVoteResp) {
			votes.Add(m)
			return true
		}
		return from != candidate.id && isRaft(m, raftpb.MsgPreVote)
	}
	s.leader.crash(false)
	s.within(10*timeout, "it asks for votes", func() bool { return request != nil })
	s.moment()
	return func(voter *node) { s.net.carry(candidate, 0, held[voter.id].Frame()) }, request
}

func TestAVoterThatHasSinceLedDoesNotReaffirm(t *testing.T) {
	tell(t, 3, func(s *stage) {
		_, request := s.holdVotes(s.b, s.a)
		var recount message.Encoder
		recount.Add(&message.Message{From: s.b.id, Route: message.Direct(s.a.id), Body: &message.Recount{
			From: s.b.replica(0).Replica, To: s.a.replica(0).Replica, Term: request.Msg.GetTerm(), Run: request.Run,
		}})
		reaffirmed := 0
		s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
			if _, ok := m.Body.(*message.Reaffirm); ok {
				reaffirmed++
			}
			return from != s.a.id && isRaft(m, raftpb.MsgPreVote)
		}
		s.net.carry(s.a, 0, recount.Frame())
		s.moment()
		s.must(reaffirmed == 1, "a remembers its vote")

		s.must(s.successor() == s.a, "a wins a later term")
		s.net.carry(s.a, 0, recount.Frame())
		s.moment()
		s.must(reaffirmed == 1, "a no longer stands by its vote")
	})
}

// A leader wins a term in which d has run too. Then a forgets that term, begins to fetch, loses
// the leader, and votes for d. The entries come after that, and nothing more from the leader does.
func TestAVoterThatHasSinceFetchedEntriesDoesNotReaffirm(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.a.copyDisk()
		var request *message.Raft
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			if from == s.d.id && to == s.a.id && isRaft(m, raftpb.MsgVote) {
				sent := *m.Body.(*message.Raft)
				request = &sent
			}
			_, standing := m.Body.(*message.Standing)
			return from == s.d.id && (isRaft(m, raftpb.MsgVote) || standing && request != nil) || from != s.d.id && isRaft(m, raftpb.MsgPreVote)
		}
		s.leader.crash(false)
		s.within(10*timeout, "d asks for votes", func() bool { return request != nil })
		s.isolate(s.d)
		s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
			return from != s.b.id && isRaft(m, raftpb.MsgPreVote)
		}
		s.must(s.successor() == s.b && s.group.term == request.Msg.GetTerm(), "b wins that very term")
		s.leader.start()
		s.commit(s.b)
		s.pass(timeout)

		var chunks message.Encoder
		fetching, reaffirmed := false, 0
		s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool {
			switch m.Body.(type) {
			case *message.Chunk:
				chunks.Add(m)
				fetching = true
			case *message.Reaffirm:
				reaffirmed++
			}
			return to == s.a.id && fetching
		}
		s.a.restartFromCopy()
		s.within(5*timeout, "a fetches", func() bool { return fetching })
		s.within(2*timeout, "a loses the leader", func() bool { return s.a.replica(0).Leader == 0 })

		fromD := func(body message.Body) {
			var e message.Encoder
			e.Add(&message.Message{From: s.d.id, Route: message.Direct(s.a.id), Body: body})
			s.net.carry(s.a, 0, e.Frame())
			s.moment()
		}
		before := *s.a.replica(0)
		recount := &message.Recount{From: s.d.replica(0).Replica, To: before.Replica, Term: before.Term, Run: request.Run, Doubt: before.Doubt}
		fromD(request)
		fromD(recount)
		s.must(reaffirmed == 1, "a stands by its vote")

		s.net.carry(s.a, 0, chunks.Frame())
		s.moment()
		s.reached("catch-up.entries")
		s.must(s.a.replica(0).Last > before.Last, "a takes the entries")
		fromD(recount)
		s.must(reaffirmed == 1, "a no longer stands by its vote")
	})
}

func TestACandidateDropsTheVoteOfANodeThatHasSinceBeenReplaced(t *testing.T) {
	tell(t, 5, func(s *stage) {
		deliver, _ := s.holdVotes(s.d, s.b, s.c)
		s.a.crash(true)
		s.a.wipe()
		s.a.incarnation++
		s.publish(1)
		s.pass(timeout / 8)

		deliver(s.b)
		s.moment()
		s.must(!s.d.replica(0).Leading, "the votes of a and b are not enough")
		deliver(s.c)
		s.moment()
		s.must(s.d.replica(0).Leading, "those of b and c are")
	})
}

// The log and the snapshots are separate files, so either may be synced first.
func TestASnapshotIsNotStoredBeforeTheReplacementsThatItRestsOn(t *testing.T) {
	tell(t, 5, func(s *stage) {
		rejoin := s.leaveBehind()
		var refusals message.Encoder // of entries that do not fit its log
		s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
			held := from == s.a.id && isRaft(m, raftpb.MsgAppResp)
			if held {
				refusals.Add(m)
			}
			_, startsFetch := m.Body.(*message.Behind)
			return held || startsFetch
		}
		rejoin()
		s.pass(timeout / 2)
		rejoin = s.isolate(s.a)
		s.net.dropIf = nil

		s.b.crash(true)
		s.b.wipe()
		s.b.incarnation++
		s.b.start()
		s.within(10*timeout, "the replacement rejoins", func() bool { return !s.b.stillForgetful() })
		s.commit(s.b)

		log := &s.a.process.drive
		log.syncing = s.now // as if a sync were under way
		rejoin()
		s.net.carry(s.leader, 0, refusals.Frame())
		s.pass(timeout)
		s.must(s.a.replica(0).Applied < s.group.last-10, "a waits for its log")
		log.syncing = idle
	})
}

func TestAVouchReachesALeaderThatIsStillInOffice(t *testing.T) {
	tell(t, 3, func(s *stage) {
		term := s.group.term
		s.b.crash(true)
		s.a.crash(true)
		s.a.start()
		s.pass(timeout / 4)
		s.vouchFor(s.a)
		s.commit(s.a)
		s.must(s.group.term == term, "no election is needed")
	})
}

// The node has not restored its tombstone yet, but its map knows of the removal.
func TestAReplicaThatTheMapShowsAsRemovedIsNotCreated(t *testing.T) {
	tell(t, 3, func(s *stage) {
		deliver := intercept[*message.Raft](s, s.leader, s.a)
		s.pass(timeout / 2)
		s.net.dropIf = nil
		s.moveVoter(s.a, s.outsider)
		s.publish(1)
		s.isolate(s.a)
		s.loseDisks(s.a)
		deliver()
		s.moment()
		s.must(s.a.replica(0).Replica == 0, "old heartbeats create nothing")
	})
}
