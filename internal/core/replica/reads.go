package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/fate"
	"github.com/tallyhoe/verdict/internal/core/feed"
	"github.com/tallyhoe/verdict/internal/core/grouptime"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/readindex"
	"github.com/tallyhoe/verdict/internal/core/reply"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// reads holds everything that is answered from the state without an entry, and answers it.
// A method that takes a leadership gets nil unless the replica leads.
type reads struct {
	view
	time    *grouptime.Keeper
	replies *reply.Server
	feed    *feed.Server
	leader  func() (term uint64, leader cluster.NodeID) // see [Replica.Leader]

	queue   readindex.Queue[reader]
	closing []question // about terms that are over, but not yet closed here

	queued queuedBatches
	putOff bool // a reader needs another turn, as when the host had answered enough

	// A follower's own stopwatch is behind by as long as its last entry took to arrive, so reads go by the leader's.
	stopwatch      int64
	stopwatchRound uint64 // which brought that reading
}

// confirm takes what a round has found: an index, and the leader's stopwatch.
func (rs *reads) confirm(round, index uint64, stopwatch int64) {
	rs.queue.Confirm(round, index)
	if round > rs.stopwatchRound {
		rs.stopwatch, rs.stopwatchRound = stopwatch, round
	}
}

// A reader waits for a round. It has one of the four kinds of message.
type reader struct {
	back     message.Route
	read     message.Read
	question *message.Question
	follower *message.IndexRequest
	members  *message.MembersRequest
	term     uint64 // if not 0, only this term's leader may answer
}

type question struct {
	*message.Question
	back    message.Route
	arrived time.Duration
	index   uint64 // of an entry that is to be applied first
	partly  bool   // it has been answered as far as the open term allows
}

// receive queues a batch, unless an earlier copy of it still waits, or its reply is on its way.
func (rs *reads) receive(back message.Route, read *message.Read) {
	id := reply.BatchID{Back: back, Stream: read.Stream, Serial: read.Serial}
	if name := rs.replies.AwaitedBy(back, read); name != 0 {
		rs.w.Send(rs.group, back, &message.ReplyWaits{Stream: read.Stream, Serial: read.Serial, Reply: name})
	}
	if rs.queued.has(id) || rs.replies.Sent(id) {
		rs.w.Mark("read.copy-dropped")
		return
	}
	rs.queued.add(id, rs.w.Now.Running)
	rs.queue.Add(reader{back: back, read: *read}, 0, rs.w.Now.Running)
}

func (rs *reads) seemsAhead(s message.Subject) bool { return rs.sm.KV.Ahead(s.ID) }

// needsLaterStamp reports whether one of q's IDs is ahead of the applied time, but not of the time that this leader would
// stamp now. Its last stamp may rest on readings from before a sleep. The voters that committed it have sent new ones.
func (rs *reads) needsLaterStamp(l *leadership, q *message.Question) bool {
	return l != nil && slices.ContainsFunc(q.Subjects, func(s message.Subject) bool {
		return rs.seemsAhead(s) && !s.ID.AheadOf(rs.time.Clock.Lead(rs.id, rs.sm.Members, rs.sm.KV.Time())-rs.sm.KV.Narrowing())
	})
}

// requestStamp has the next turn append an entry, unless one is under way.
func (rs *reads) requestStamp(l *leadership) {
	last := rs.log.last().Index
	if rs.sm.Applied.Index == last && l.proposer.spreading <= last {
		l.proposer.requestEntry()
		rs.putOff = true
	}
}

// release answers all that can be answered now, and reports whether a reader needs another turn.
func (rs *reads) release(l *leadership) (more bool) {
	rs.closing = slices.DeleteFunc(rs.closing, func(q question) bool {
		closed := fate.Closed(q.Term, rs.sm.Applied.Term) && rs.self.Trusted() && rs.sm.Applied.Index >= q.index // a node catches up before it answers
		if closed {
			rs.sendAnswers(l, q.back, fate.Judge(q.Question, rs.sm.KV, rs.sm.Applied.Term))
		}
		return closed
	})
	rs.putOff = false
	rs.queue.Release(func(rd reader, index uint64) bool { return rs.serve(l, rd, index) })
	return rs.putOff
}

func (rs *reads) serve(l *leadership, rd reader, index uint64) (served bool) {
	switch {
	case rd.term != 0 && rd.term != rs.state.Term:
		// Another leader's entry may have taken that index. The node asks again.
	case rd.follower != nil:
		if index > rs.state.Commit {
			return false
		}
		rs.w.Send(rs.group, rd.back, &message.IndexReply{IndexRequest: *rd.follower, Index: index, Commit: rs.log.id(index), Stopwatch: rs.time.Stopwatch.Now()})
	case index > rs.sm.Applied.Index:
		return false
	case rd.members != nil:
		term, leader := rs.leader()
		rs.w.Send(rs.group, rd.back, &message.MembersReply{MembersRequest: *rd.members, Members: rs.sm.Members, Term: term, Leader: leader})
	case rd.question != nil && rs.needsLaterStamp(l, rd.question):
		rs.requestStamp(l)
		return false
	case rd.question != nil:
		rs.sendAnswers(l, rd.back, fate.Judge(rd.question, rs.sm.KV, rs.sm.Applied.Term))
	case rs.sm.KV.Sealed():
		rs.w.Mark("read.sealed") // unanswered, it is refused at its origin
	case rs.replies.Blocked(rd.back, &rd.read):
		return false
	case rs.w.AnsweredEnough():
		rs.putOff = true
		return false
	case !rs.replies.HasBuffer(rs.sm.KV, rd.back, &rd.read):
		return false
	default:
		rs.answer(rd.back, &rd.read)
	}
	return true
}

// answerCommitted tells of the writes that are known to have committed, if their term is slow to close.
// It is when the majority needs a voter that is far behind.
func (rs *reads) answerCommitted(l *leadership) {
	for i := range rs.closing {
		q := &rs.closing[i]
		if q.partly || rs.w.Since(q.arrived) < rs.w.ElectionTimeout/2 || !rs.self.Trusted() {
			continue
		}
		q.partly = true
		if answers := fate.Committed(q.Question, rs.sm.KV); len(answers.List) > 0 {
			rs.w.Mark("question.partly-answered")
			rs.sendAnswers(l, q.back, answers)
		}
	}
}

func (rs *reads) sendAnswers(l *leadership, back message.Route, answers *message.Answers) {
	if l != nil {
		l.ledger.Answer(back, answers)
	} else {
		rs.w.Send(rs.group, back, answers)
	}
}

func (rs *reads) answer(back message.Route, read *message.Read) {
	rs.queued.remove(reply.BatchID{Back: back, Stream: read.Stream, Serial: read.Serial})
	now := cmp.Or(rs.stopwatch, rs.time.Stopwatch.Now())
	rs.replies.Answer(reply.Source{KV: rs.sm.KV, Feed: rs.feed, Index: rs.sm.Applied.Index, Now: now}, back, read)
}

func (rs *reads) tick(l *leadership) {
	stale := rs.w.Now.Running - 4*rs.w.ElectionTimeout
	rs.queue.Expire(stale)
	rs.queued.expire(stale)
	rs.closing = slices.DeleteFunc(rs.closing, func(q question) bool { return q.arrived < stale })
	rs.answerCommitted(l)
	rs.queue.Retry()
	rs.replies.Tick()
}
