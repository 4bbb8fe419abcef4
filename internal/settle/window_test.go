package settle

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A counter is a group that serves one queue at a fixed rate, whether or not
// anyone still waits for the answers.
type counter struct {
	now     Time
	delay   time.Duration // before a request can be served
	lag     time.Duration // of every LOCATE
	queue   []visit
	callers []*caller
}

const capacity = 40 // answers a millisecond

// An echo is the reply to a LOCATE.
type echo struct{ due, wait time.Duration }

type visit struct {
	*caller
	Ticket
	sent Time
}

// A caller is one client at a counter.
type caller struct {
	*Group[byte]
	counter        *counter
	patience       time.Duration
	served, failed int
	located        []echo
	monitor        *Monitor
	link           Link
}

func (c *caller) Send(t Ticket, _ *Request[byte], _ uint64) {
	c.counter.queue = append(c.counter.queue, visit{c, t, c.counter.now})
}
func (c *caller) Ask(cluster.NodeID, uint64, []outcome.ID, []Ticket) {}

// Locate waits behind whatever is queued, but not for the counter's delay.
func (c *caller) Locate(cluster.NodeID) {
	wait := c.counter.backlog() + c.counter.lag
	c.located = append(c.located, echo{c.counter.now + wait, wait})
}

func (k *counter) backlog() time.Duration {
	due, _ := slices.BinarySearchFunc(k.queue, k.now-k.delay, func(v visit, t Time) int { return cmp.Compare(v.sent, t) })
	return time.Duration(due/capacity) * time.Millisecond
}

func (c *caller) Finish(r *Request[byte]) {
	if r.Outcome.Status == outcome.Committed {
		c.served++
	} else {
		c.failed++
	}
}

func (k *counter) join(patience time.Duration) *caller {
	c := &caller{counter: k, patience: patience}
	c.Group = New(Config{ElectionTimeout: electionTimeout, MaxPending: 1 << 20}, []cluster.NodeID{1}, c)
	c.monitor, c.link = NewMonitor(c.Locate), Link{Node: 1, Owes: true}
	c.Leader(k.now, 1, 3, 1)
	k.callers = append(k.callers, c)
	return c
}

// offer has each caller make so many requests a millisecond, and returns the longest that the queue was.
func (k *counter) offer(rate, milliseconds int) (longest int) {
	for _, c := range k.callers {
		c.served, c.failed = 0, 0
	}
	for range milliseconds {
		for _, c := range k.callers {
			for range rate {
				r := c.NewRequest()
				r.Kind, r.Deadline = Read, k.now+c.patience
				c.Submit(k.now, r)
			}
		}
		k.now, longest = k.now+time.Millisecond, max(longest, len(k.queue))
		for i := 0; i < capacity && len(k.queue) > 0 && k.now-k.queue[0].sent >= k.delay; i++ {
			v := k.queue[0]
			if k.queue = k.queue[1:]; v.caller != nil {
				v.link.Heard, v.link.ReplyTime = k.now, k.now-v.sent
				v.Served(k.now, v.Ticket)
			}
		}
		for _, c := range k.callers {
			for ; len(c.located) > 0 && k.now >= c.located[0].due; c.located = c.located[1:] {
				c.link.Heard, c.link.ReplyTime = k.now, c.located[0].wait
				c.Queued(1, c.located[0].wait)
				c.Leader(k.now, 1, 3, 1)
			}
			if view, changed := c.monitor.Poll(k.now, settings, []Link{c.link}); changed {
				c.SetView(k.now, view)
			}
			if due := c.Due(); due != 0 && k.now >= due {
				c.Tick(k.now)
			}
		}
	}
	return longest
}

func TestImpatientCallersStillGetMostOfAnOverloadedGroup(t *testing.T) {
	k := &counter{now: time.Hour}
	c := k.join(250 * time.Millisecond)
	k.offer(capacity/2, 1000)
	if k.offer(3*capacity, 5000); c.served < 5000*capacity*9/10 {
		t.Errorf("in the surge %d were served in time, of a possible %d", c.served, 5000*capacity)
	}
	k.offer(capacity/2, 1000)
	if k.offer(capacity/2, 1000); c.failed > 0 || c.window.size != 0 || c.held.len > 0 {
		t.Errorf("after the surge %d failed, and the window is %d with %d held", c.failed, c.window.size, c.held.len)
	}

	// A stall leaves a queue so long that every answer is for a caller who has left.
	k.queue = make([]visit, 1000*capacity)
	if longest := k.offer(3*capacity, 3000); longest > 2200*capacity {
		t.Errorf("callers who gave up lengthened the queue to %d ms", longest/capacity)
	}
	if k.offer(3*capacity, 2000); c.served < 2000*capacity*8/10 {
		t.Errorf("after a stall %d were served in time, of a possible %d", c.served, 2000*capacity)
	}
}

func TestClientsShareAnOverloadedGroup(t *testing.T) {
	const callers = 10
	k := &counter{now: time.Hour}
	expectShares := func(least int) {
		t.Helper()
		k.offer(capacity, 3000)
		if longest := k.offer(capacity, 1000); longest > 300*capacity {
			t.Errorf("the queue reached %d ms", longest/capacity)
		}
		for i, c := range k.callers {
			if share := 1000 * capacity / len(k.callers); 100*c.served < least*share {
				t.Errorf("caller %d was served %d times, and an equal share is %d", i, c.served, share)
			}
		}
	}
	for range callers {
		k.join(time.Second)
	}
	k.offer(1, 100)
	all := k.callers
	for i := range callers { // each finds the group fuller than the last did
		k.callers = all[:i+1]
		k.offer(capacity, 300)
	}
	expectShares(75)

	// These have never seen the group at ease.
	for range callers {
		k.join(time.Second)
		k.offer(capacity, 300)
	}
	k.offer(capacity, 3000)
	expectShares(50)
}

func TestASlowGroupIsNotTakenForAnOverloadedOne(t *testing.T) {
	k := &counter{now: time.Hour}
	c := k.join(10 * time.Second)
	k.offer(capacity/2, 1000)
	k.delay = 150 * time.Millisecond
	k.offer(capacity/2, 2000)
	if k.offer(capacity/2, 1000); c.window.size != 0 || c.held.len > 0 {
		t.Errorf("the window is %d, with %d held", c.window.size, c.held.len)
	}
}

// A gateway that is short of processor time is late whatever it sends, and so are its probes.
func TestPatientCallersAreNotStarvedByDelayThatIsNotTheirs(t *testing.T) {
	k := &counter{now: time.Hour}
	c := k.join(10 * time.Second)
	k.offer(capacity/4, 1000)
	k.delay, k.lag = 90*time.Millisecond, 90*time.Millisecond
	k.offer(capacity/4, 4000)
	if k.offer(capacity/4, 1000); c.served < 1000*capacity/4*9/10 {
		t.Errorf("%d were served, of %d", c.served, 1000*capacity/4)
	}
}

func TestOrphansAtASilentNodeDoNotBlockTheWindow(t *testing.T) {
	s := newStory(t)
	hasty := read
	hasty.Deadline = s.now + 70*time.Millisecond
	for range 100 {
		s.submit('a', hasty)
	}
	s.wait(130 * time.Millisecond)
	s.lines = nil
	s.submit('b', read)
	s.expect()
	s.frozen[1] = true
	s.wait(3 * electionTimeout / 4)
	s.expect("n2 GET b")
}

func TestANarrowWindowHoldsBackNoVerdict(t *testing.T) {
	s := newStory(t)
	for range 2 * allowance {
		s.submit('a', once)
	}
	s.window.size, s.lines = allowance, nil
	s.Failed(s.now, s.ticket("n1 REQ a"))
	s.expect("n2 FATE TERM 3" + strings.Repeat(" a", 2*allowance))
}

func TestOneLateAnswerDoesNotThrottleASaleThatStartsFromIdle(t *testing.T) {
	s := newStory(t)
	for _, took := range []time.Duration{time.Millisecond, 30 * time.Millisecond, 70 * time.Millisecond, 70 * time.Millisecond} {
		s.submit('a', settled)
		s.now += took
		s.answer("n1 REQ a", committed)
	}
	if s.window.size == 0 {
		t.Fatal("the late answer did not narrow the window")
	}
	s.wait(time.Minute)
	s.lines = nil
	for range 1000 {
		s.submit('b', once)
	}
	s.expect(slices.Repeat([]string{"n1 REQ b FAILFAST TERM 3"}, 1000)...)
}

// narrowed returns a story whose window is full of writes named a.
func narrowed(t *testing.T) *story {
	s := newStory(t)
	for range allowance {
		s.submit('a', settled)
	}
	s.window.size, s.lines = allowance, nil
	return s
}

func TestAWriteWithLittleTimeLeftIsRefusedUnsent(t *testing.T) {
	s := narrowed(t)
	hasty := settled
	hasty.Deadline = s.now + 80*time.Millisecond
	s.submit('b', hasty)
	s.wait(60 * time.Millisecond)
	s.expect("b is not-applied overloaded")
}

func TestAWriteInDoubtGoesBeforeThoseThatCanBeRefused(t *testing.T) {
	s := narrowed(t)
	s.submit('b', settled)
	s.submit('c', resumed)
	s.submit('d', settled)
	s.answer("n1 REQ a", committed)
	s.expect("a is committed", "n1 REQ c")
}

// After a stall every answer is late, and a LOCATE finds the node drained.
func TestOneQuickProbeDoesNotPassALongQueueForASlowDisk(t *testing.T) {
	s := narrowed(t)
	s.Queued(1, 0)
	if target := s.window.target(s.now); target > electionTimeout/2 {
		t.Errorf("the target rose to %v", target)
	}
	s.Queued(1, electionTimeout/8)
	if target := s.window.target(s.now); target != s.window.least() {
		t.Errorf("with a queue in sight, the target is still %v", target)
	}
}

func TestImpatientCallersGetAllOfASlowGroup(t *testing.T) {
	k := &counter{now: time.Hour}
	c := k.join(250 * time.Millisecond)
	k.offer(capacity/2, 1000)
	k.delay = 150 * time.Millisecond
	k.offer(capacity/2, 2000)
	if k.offer(capacity/2, 1000); c.failed > 0 {
		t.Errorf("%d failed, and %d were served", c.failed, c.served)
	}
}

func TestARefusedWriteWithLittleTimeLeftIsNotSentAgain(t *testing.T) {
	s := newStory(t)
	hasty := settled
	hasty.Deadline = s.now + 80*time.Millisecond
	s.submit('a', hasty)
	s.now += 45 * time.Millisecond
	s.answer("n1 REQ a", overloaded)
	s.wait(20 * time.Millisecond)
	s.expect("n1 REQ a FAILFAST TERM 3", "a is not-applied overloaded")
}
