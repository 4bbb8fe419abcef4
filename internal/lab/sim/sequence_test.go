package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories of reads that travel between writes.

// tally returns the calls that count up three times, and read the count after each.
func (s *stage) tally() (calls []*call) {
	for range 3 {
		j := s.incr(0)
		j.id = outcome.ID{}
		calls = append(calls, newCall(j, history.Plain, 0), newCall(read(0, j.key), history.Plain, 0))
	}
	return calls
}

// expectTally wants a tally's answers, counting on from before.
func (s *stage) expectTally(calls []*call, before int64) {
	for i := 0; i < len(calls); i += 2 {
		write, read, count := calls[i], calls[i+1], before+1+int64(i/2)
		s.must(s.expect(write, outcome.Committed).Result.N == count, fmt.Sprint(write, " gives ", count))
		s.expect(read, 0)
		s.must(!read.Refused && read.op().Result[0].Text == fmt.Sprint(count), fmt.Sprint(read, " finds ", count))
	}
}

func TestASequenceTakesOneEntry(t *testing.T) {
	tell(t, 3, func(s *stage) {
		calls := s.sendSequence(s.outsider, s.tally()...)
		s.expectTally(calls, 0)
		s.must(calls[0].Outcome.Position.Index == calls[4].Outcome.Position.Index, "its writes share an entry")
	})
}

func TestASuccessorAnswersTheReadsThatADeadLeaderCommitted(t *testing.T) {
	tell(t, 5, func(s *stage) {
		intercept[*message.Answers](s, s.leader, s.outsider)
		calls, term := s.sendSequence(s.outsider, s.tally()...), s.group.term
		s.moment()
		s.commit(s.a) // which the reads must not see either
		s.leader.crash(true)

		s.successor()
		s.expectTally(calls, 0)
		s.must(calls[0].Outcome.Position.Term == term, "the position is in the old term")
	})
}

func TestASequenceThatDiedWithItsLeaderIsPerformedByTheNext(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.loseRaft(raftpb.MsgApp)
		calls := s.sendSequence(s.a, s.tally()...)
		s.moment()
		pending := s.a.process.host.Pending(nil)
		s.leader.crash(false)
		s.net.dropIf = nil

		s.successor()
		s.expectTally(calls, 0)
		s.reached("write.proposed-again")
		s.must(len(pending) == 3 && pending[2].ID == calls[4].ID, "its writes were listed as pending")
	})
}

func TestAHandoverRefusesNoRead(t *testing.T) {
	tellTimes(t, 30, 3, func(s *stage) {
		calls := s.sendSequence(s.outsider, s.tally()...)
		s.pass(s.between(0, 4*s.latency))
		s.transfer(s.group, s.a)
		s.expectTally(calls, 0)
	})
}

func TestReadsWhoseAnswersNobodyHasAreRefused(t *testing.T) {
	tell(t, 1, func(s *stage) {
		intercept[*message.Answers](s, s.leader, s.outsider)
		calls := s.sendSequence(s.outsider, s.tally()...)
		s.moment()
		for saved := s.marks["snapshot.saved"]; s.marks["snapshot.saved"] < saved+2; {
			s.commit(s.leader)
		}
		s.leader.crash(false)
		s.heal()

		for i := 0; i < len(calls); i += 2 {
			s.must(s.expect(calls[i], outcome.Committed).Result.N == int64(1+i/2), "each write has its first result")
			s.expect(calls[i+1], 0)
			s.must(calls[i+1].Refused, "each read is refused")
		}
		s.reached("sequence.write-salvaged")
	})
}

func TestNoWriteOvertakesAReadThatHasNoRoom(t *testing.T) {
	tell(t, 3, func(s *stage) {
		calls := s.tally()
		calls[3].Query.SetLimit(1)
		s.expectTally(s.sendSequence(s.a, calls...), 0)
		s.must(s.marks["sequence.part-skipped"] == 3, "it and all after it are skipped")
	})
}

// An operator cancels a part, and the sequence then enters the log twice: before a long outage, and
// after it. By the second entry the transcript of the first has been forgotten.
func TestACancelledPartIsNotCalledCommittedWhenItsSequenceIsRepeated(t *testing.T) {
	tell(t, 3, func(s *stage) {
		deliver := intercept[*message.Forward](s, s.outsider, s.leader)
		calls := s.sendSequence(s.outsider, s.tally()...)
		s.moment()
		cancelled := *calls[0].job
		cancelled.id = s.outsider.process.host.Pending(nil)[0].ID
		s.expect(s.cancel(s.leader, &cancelled), outcome.NotApplied, outcome.Cancelled)

		s.loseRaft(raftpb.MsgAppResp)
		deliver()
		s.moment()
		s.leader.crash(false)
		s.loseRaft(raftpb.MsgPreVote)
		s.pass(11 * time.Second)
		s.loseRaft(raftpb.MsgAppResp)
		s.successor()
		s.pass(timeout / 2)
		s.net.dropIf = nil

		s.expect(calls[0], outcome.NotApplied, outcome.Cancelled)
		s.reached("sequence.write-salvaged")
	})
}
