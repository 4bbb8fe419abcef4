package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// Stories of transactions. Package check does not know watches, so they use keys of their
// own and are left out of the history. Their outcomes are still held against the log.

const soldKey, watchedKey = "{0}sold", "{0}watched"

// transaction returns a job that counts a sale, makes the given changes, and reads the count.
func (s *stage) transaction(guards command.Guards, changes ...command.Step) *job {
	var queue command.Queue
	for _, change := range append(changes, step(command.Add, soldKey, "", 1)) {
		queue = queue.With(command.Queued{Write: command.NewTxn(nil, command.ReplySum).With(change)})
	}
	queue = queue.With(command.Queued{Query: read(0, soldKey).query, Format: 1})
	return &job{id: s.newID(0), write: command.NewMulti(nil, guards, queue), args: []string{"EXEC"}}
}

// sendWithRoom sends a call that has room for any response.
func (s *stage) sendWithRoom(n *node, j *job, form history.Form, term uint64) *call {
	c := newCall(j, form, term)
	c.ResponseRoom = command.MaxResponse
	return s.send(n, c, nil)
}

func (s *stage) exec(n *node, j *job) *call { return s.sendWithRoom(n, j, history.Resendable, 0) }

// expectSale wants c to be the transaction that read the given count.
func (s *stage) expectSale(c *call, count int) {
	s.expect(c, outcome.Committed)
	s.must(c.Outcome.Result.Kind == value.Array && !c.LacksResponse(), c.String()+" has its response")
	s.must(bytes.Equal(c.Response, s.group.state.Response(c.Outcome)), "the response is the log's")
	elements := slices.Collect(c.Reply().Elements())
	found := elements[len(elements)-1].Body
	s.must(string(found) == fmt.Sprint(count), fmt.Sprintf("it read %d, not %s", count, found))
}

func (s *stage) watch(n *node) command.Guards {
	j := &job{id: s.newID(0), write: command.NewWatch(nil, []byte(watchedKey)), args: []string{"WATCH"}}
	token := s.expect(s.req(n, j), outcome.Committed).Result.N
	return command.Guards(nil).With([]byte(watchedKey), uint64(token))
}

func TestASuccessorHasTheResponseThatADeadLeaderCommitted(t *testing.T) {
	tell(t, 5, func(s *stage) {
		intercept[*message.Answers](s, s.leader, s.outsider)
		c, term := s.exec(s.outsider, s.transaction(nil)), s.group.term
		s.moment()
		s.expectSale(s.exec(s.a, s.transaction(nil)), 2)
		s.leader.crash(true)

		s.successor()
		s.expectSale(c, 1)
		s.must(c.Outcome.Position.Term == term, "the position is in the old term")
	})
}

func TestATransactionThatDiedWithItsLeaderHasNoEffect(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.loseRaft(raftpb.MsgApp)
		once, resent := s.once(s.a, s.transaction(nil)), s.exec(s.b, s.transaction(nil))
		s.moment()
		s.leader.crash(false)
		s.net.dropIf = nil

		s.successor()
		s.expect(once, outcome.NotApplied, outcome.TermClosed)
		s.expectSale(resent, 1)
	})
}

func TestResponsesAndWatchesArriveBySnapshot(t *testing.T) {
	tell(t, 3, func(s *stage) {
		rejoin := s.isolate(s.a)
		broken := s.watch(s.b)
		j := s.transaction(nil, step(command.Set, watchedKey, "ann", command.Forever), step(command.Delete, watchedKey, "", 0))
		s.expectSale(s.exec(s.b, j), 1)
		intact := s.watch(s.b)
		all(s.leaveBehind(), rejoin)()
		s.awaitCatchUp(s.a, timeout)
		s.reached("snapshot.installed")
		s.transfer(s.group, s.a)
		s.within(2*timeout, "a leads", func() bool { return s.group.leader() == s.a })

		s.expectSale(s.exec(s.outsider, j), 1)
		s.expectSale(s.sendWithRoom(s.outsider, j, history.Cancel, 0), 1)
		failed := s.expect(s.exec(s.outsider, s.transaction(broken)), outcome.Committed)
		s.must(failed.Result.Kind == value.NilArray, "the earlier watch fails")
		s.expectSale(s.exec(s.outsider, s.transaction(intact)), 2)
	})
}

func TestAResponseThatIsLeftOutCanBeFetched(t *testing.T) {
	tell(t, 3, func(s *stage) {
		j := s.transaction(nil)
		reply := command.Queued{Reply: []byte(strings.Repeat("x", 600<<10))}
		_, queue := j.write.Multi()
		j.write = command.NewMulti(nil, nil, append(command.Queue(nil).With(reply), queue...))

		c := s.req(s.outsider, j)
		s.expect(c, outcome.Committed)
		s.must(c.LacksResponse(), "a call with no room gets no response")

		// These questions name more room than the origin's window has, so the last waits.
		var calls []*call
		for range 4 {
			c := newCall(j, history.Fate, request.EndlessTerm)
			c.ResponseRoom = command.MaxResponse
			s.address(s.outsider, c, nil)
			c.arrive()
			calls = append(calls, c)
		}
		for _, c := range calls {
			s.expectSale(c, 1)
		}
		s.must(calls[3].returned > calls[2].returned, "the window took no more")
		s.expectSale(s.sendWithRoom(s.outsider, j, history.Fate, request.EndlessTerm), 1)
	})
}

func TestANodeFetchesAResponseFromItsOwnReplicaFirst(t *testing.T) {
	tell(t, 3, func(s *stage) {
		j := s.transaction(nil)
		fetch := func(n *node, of *call) *call {
			c := newCall(j, history.Fate, request.EndlessTerm)
			c.Request = *request.Fetch(&of.Request, nil)
			return s.send(n, c, nil)
		}
		rejoin := s.isolate(s.b)
		c := s.req(s.a, j)
		s.expect(c, outcome.Committed)
		s.moment()

		behind := fetch(s.b, c)
		s.expectSale(fetch(s.outsider, c), 1)
		rejoin()
		s.expectSale(behind, 1)
		s.isolate(s.a)
		s.expectSale(fetch(s.a, c), 1)
	})
}

// The commands fit in one entry, and their replies would then be stored before any shortage could be noticed.
func TestALeaderProposesLongRepliesAFewAtATime(t *testing.T) {
	tell(t, 3, func(s *stage) {
		const key, size, count = "{0}plan", 1 << 20, 50
		leader := s.leader
		s.expect(s.req(leader, s.set(0, key, strings.Repeat("x", size))), outcome.Committed)
		var calls []*call
		for range count {
			queue := command.Queue(nil).With(command.Queued{Query: read(0, key).query, Format: 1})
			c := newCall(&job{id: s.newID(0), write: command.NewMulti(nil, nil, queue), args: []string{"EXEC"}}, history.Resendable, 0)
			s.address(leader, c, nil)
			c.arrive() // at once, so that they come in order
			calls = append(calls, c)
		}
		inEntry, previous := 0, outcome.Position{}
		for _, c := range calls {
			o := s.expect(c, outcome.Committed)
			s.must(o.Result.BodySize() > size, "the transaction is executed")
			s.must(o.Position.Index > previous.Index || o.Position.Offset == previous.Offset+1, "they keep their order")
			inEntry, previous = max(inEntry, int(o.Position.Offset)+1), o.Position
		}
		s.must(1 < inEntry && inEntry <= 17, fmt.Sprintf("an entry has several and at most 17, but has %d", inEntry))
	})
}
