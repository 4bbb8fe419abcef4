package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A stage is a simulation in which nothing goes wrong but what a story says.
// All the simulator's checks watch it too.
type stage struct {
	*sim
	group *referenceLog

	witnessed bool // some machine witnesses the outages; see [stage.expectAged]

	// The cast, as of the story's beginning.
	leader     *node
	a, b, c, d *node // the followers, as far as there are any
	outsider   *node // holds no replica
}

const grace = 5 * timeout

// tell runs a story on one whole group, under several timings.
func tell(t mark.Test, replicas int, story func(*stage)) {
	t.Helper()
	tellTimes(t, 10, replicas, story)
}

func tellTimes(t mark.Test, timings uint64, replicas int, story func(*stage)) {
	t.Helper()
	tellOn(t, timings, replicas, replicas+1, story)
}

// tellAmong is tell with a choice of how many nodes there are. The spare ones come last.
func tellAmong(t mark.Test, replicas, nodes int, story func(*stage)) {
	t.Helper()
	tellOn(t, 10, replicas, nodes, story)
}

func tellOn(t mark.Test, timings uint64, replicas, nodes int, story func(*stage)) {
	t.Helper()
	tellFromFounding(t, timings, replicas, nodes, func(s *stage) {
		s.raiseCurtain()
		story(s)
	})
}

// tellFromFounding is tellOn for a story that begins before any node has started. It has no cast.
func tellFromFounding(t mark.Test, timings uint64, replicas, nodes int, story func(*stage)) {
	t.Helper()
	t.Parallel()
	trace := openTrace(t)
	for seed := range timings {
		s := &stage{sim: newSim(shape{
			nodeCount: nodes, groupCount: 1, replicas: replicas,
			settings: world.Settings{
				ElectionTimeout: timeout, Grace: grace, Retention: 50 * timeout,
				LogTail: 1 << 10, ChunkSize: 512,
			},
			bulkRate: 1 << 20, snapshotEvery: 20, latency: time.Millisecond, pace: 100 * time.Microsecond,
		}, rand.New(rand.NewPCG(seed, 0)), trace)}
		failure := s.attempt(func() {
			story(s)
			s.heal()
			s.conclude()
		})
		if failure != nil {
			t.Fatalf("timing %d: %v\nfor a trace: go test ./internal/lab/sim -run %s -trace-to $PWD/trace.txt", seed, failure, t.Name())
		}
	}
}

func (s *stage) raiseCurtain() {
	s.group = s.groups[0]
	s.heal()
	s.pass(timeout)
	s.leader, s.outsider = s.group.leader(), s.nodes[s.replicas]
	followers := append(except(s.nodes[:s.replicas], s.leader), nil, nil, nil, nil)
	s.a, s.b, s.c, s.d = followers[0], followers[1], followers[2], followers[3]
}

func except(nodes []*node, others ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(others, n) })
}

// heal ends every fault, and waits for the group to be whole.
func (s *stage) heal() {
	s.net.dropIf = nil
	for _, n := range s.nodes {
		n.diskStalled = false
		n.start()
	}
	s.calm()
}

func (s *stage) start(nodes ...*node) {
	for _, n := range nodes {
		n.start()
	}
}

// withoutSuspicion leaves a silent leader in office for a whole election timeout,
// for a story that needs the time.
func (s *stage) withoutSuspicion() { s.settings.SuspectAfter = timeout }

// lasting has heal call end, unless the story has by then.
func (s *stage) lasting(end func()) (mend func()) {
	return s.inject(fault{"of the story", func(*sim, *node) func() { return end }}, nil)
}

// isolate parts nodes from all others.
func (s *stage) isolate(nodes ...*node) (mend func()) {
	var mends []func()
	for _, a := range nodes {
		for _, b := range except(s.nodes, nodes...) {
			mends = append(mends, s.unlink(a, b))
		}
	}
	return all(mends...)
}

// leaveBehind isolates a for so long that it will need a snapshot.
func (s *stage) leaveBehind() (rejoin func()) {
	rejoin = s.isolate(s.a)
	for range 30 {
		s.commit(s.b)
	}
	s.pass(timeout)
	return rejoin
}

func (s *stage) unlink(a, b *node) (mend func()) {
	return s.lasting(all(s.net.cut(a, b, false), s.net.cut(b, a, false)))
}

// intercept takes the messages of type T that one node sends to another, until
// the next interception. The function that it returns lets them go at last.
func intercept[T message.Body](s *stage, from, to *node) (deliver func()) {
	var kept message.Encoder
	s.net.dropIf = func(a, b cluster.NodeID, m *message.Message) bool {
		if _, is := m.Body.(T); !is || a != from.id || b != to.id {
			return false
		}
		kept.Add(m)
		return true
	}
	return func() { s.net.carry(to, 0, kept.Frame()) }
}

// loseRaft loses the Raft messages of one type, but those for the given nodes.
func (s *stage) loseRaft(typ raftpb.MessageType, spared ...*node) {
	s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool {
		raft, ok := m.Body.(*message.Raft)
		return ok && raft.Msg.GetType() == typ && !slices.Contains(spared, s.node(to))
	}
}

// moment is time enough for a write to commit, and too little for any timeout.
func (s *stage) moment() { s.pass(timeout / 20) }

func (s *stage) must(holds bool, what string) {
	if !holds {
		s.fail("story", "expected that %s%s", what, s.describe())
	}
}

func (s *stage) within(limit time.Duration, what string, done func() bool) {
	s.must(s.passUntil(limit, done), what+" within "+limit.String())
}

// successor waits for the leader of a later term.
func (s *stage) successor() *node {
	term := s.group.term
	s.within(grace+5*timeout, "a leader is elected", func() bool { return s.group.term > term })
	return s.group.leader()
}

// noSuccessor lets every timeout pass, and the grace period.
func (s *stage) noSuccessor() {
	term := s.group.term
	s.pass(grace + 10*timeout)
	s.must(s.group.term == term, "nobody is elected")
}

func (s *stage) req(n *node, j *job) *call { return s.send(n, newCall(j, history.Resendable, 0), nil) }
func (s *stage) cancel(n *node, j *job) *call {
	return s.send(n, newCall(j, history.Cancel, 0), nil)
}

// once sends j with FAILFAST, fenced to the present term.
func (s *stage) once(n *node, j *job) *call {
	return s.send(n, newCall(j, history.FailFast, s.group.term), nil)
}

func (s *stage) fate(n *node, attempt *call) *call {
	return s.send(n, newCall(attempt.job, history.Fate, attempt.Term), nil)
}

// plain sends a read, or a write that the node must give an ID.
func (s *stage) plain(n *node, j *job) *call {
	j.id = outcome.ID{}
	return s.send(n, newCall(j, history.Plain, 0), nil)
}

// expect waits for c's answer, for at most the promised two election timeouts.
func (s *stage) expect(c *call, status outcome.Status, why ...outcome.Reason) outcome.Outcome {
	s.within(2*timeout, c.String()+" is answered", func() bool { return c.returned != 0 })
	s.must(c.Outcome.Status == status && (why == nil || c.Outcome.Reason == why[0]), c.String()+" is "+status.String())
	return c.Outcome
}

// commit counts one up at n.
func (s *stage) commit(n *node) { s.expect(s.req(n, s.incr(0)), outcome.Committed) }

// expectValue reads a key at n. An absent key is empty.
func (s *stage) expectValue(n *node, name any, want string) {
	c := s.plain(n, read(0, key(0, name)))
	s.expect(c, 0)
	s.must(!c.Refused && c.op().Result[0].Text == want, c.String()+" finds "+want)
}

func (s *stage) expectRefusal(n *node) {
	c := s.plain(n, readAll(0))
	s.expect(c, 0)
	s.must(c.Refused, c.String()+" is refused")
}

func (s *stage) reached(mark string) { s.must(s.marks[mark] > 0, "the story reaches "+mark) }

// alter makes one change of members.
func (s *stage) alter(op command.ChangeOp, n *node) {
	s.expect(s.req(s.group.leader(), s.change(0, op, n)), outcome.Committed)
	s.await("the change to be known", s.whole)
}
