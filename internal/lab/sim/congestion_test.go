package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// fillQueues has other traffic lengthen every link little by little, until a round trip takes two timeouts.
func (s *stage) fillQueues() (empty func()) {
	set := func(delay time.Duration) {
		for _, from := range s.nodes {
			for _, to := range s.nodes {
				s.net.links[from.id][to.id].linkDelay.delay = delay
			}
		}
	}
	for delay := time.Duration(0); delay <= timeout; delay += timeout / 100 {
		set(delay)
		s.req(s.leader, s.incr(0))
		s.pass(timeout / 25)
	}
	s.pass(2 * timeout)
	return s.lasting(func() { set(0) })
}

// loseSegments holds up all that goes to n, as TCP does until it has repaired a loss.
func (s *stage) loseSegments(n *node, repair time.Duration) {
	for _, from := range except(s.nodes, n) {
		s.after(repair, s.lasting(s.net.cut(from, n, true)))
	}
}

func TestLossesInAFullQueueDeposeNoLeader(t *testing.T) {
	tell(t, 3, func(s *stage) {
		term := s.group.term
		s.fillQueues()
		for _, n := range []*node{s.leader, s.a} {
			s.loseSegments(n, 6*timeout)
			write := s.req(n, s.incr(0))
			s.within(50*timeout, "the write is answered", write.answered)
			s.expect(write, outcome.Committed)
		}
		s.must(s.group.term == term, "the leader stays in office")
	})
}

func TestACutIsNoticedWhileQueuesAreFull(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.fillQueues()
		s.isolate(s.a)
		write := s.req(s.a, s.incr(0))
		s.within(20*timeout, "the write is answered", write.answered)
		s.expect(write, outcome.Unknown)
	})
}

// The group hears nothing of the write, and so does not hold its floor for it. The cut ends once that has passed.
func TestFullQueuesKeepNoWriteWaitingUntilItsIDExpires(t *testing.T) {
	for name, minority := range map[string]func(*stage) []*node{
		"a follower":  func(s *stage) []*node { return []*node{s.a} },
		"two of them": func(s *stage) []*node { return []*node{s.a, s.b} },
	} {
		t.Run(name, func(t *testing.T) {
			tellFromFounding(t, 3, 5, 6, func(s *stage) {
				s.settings.Retention = 10 * timeout
				s.raiseCurtain()
				s.fillQueues()
				mend := s.isolate(minority(s)...)
				write := s.req(s.a, s.incr(0))
				for range 12 {
					s.req(s.leader, s.incr(0))
					s.pass(timeout)
				}
				mend()
				s.within(50*timeout, "the write is answered", write.answered)
				s.expect(write, outcome.Unknown)
			})
		})
	}
}

func TestACutIsNoticedAsSoonAsEverOnceQueuesAreEmpty(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.fillQueues()()
		s.pass(2 * timeout)
		s.isolate(s.a)
		s.within(4*timeout, "the write is answered", s.req(s.a, s.incr(0)).answered)
	})
}

// Each node is sent a large write for each group. The lanes need several seconds for them.
func TestSmallWritesPassABurstOfLargeOnes(t *testing.T) {
	const nodes, groups = 5, 40
	s := fullSizeStage(t, nodes, groups)
	failure := s.attempt(func() {
		s.heal()
		s.pass(timeout)
		for g := range cluster.GroupID(groups) {
			s.groups[g].leader().process.host.Transfer(g, s.nodes[g%nodes].id)
		}
		s.pass(5 * timeout)
		s.narrowLanes(500 * time.Nanosecond)
		var burst []*call
		for g := range cluster.GroupID(groups) {
			for _, n := range s.nodes {
				burst = append(burst, s.req(n, s.set(g, key(g, 0), strings.Repeat("x", 250_000))))
			}
		}
		s.pass(timeout)
		for g := range cluster.GroupID(3) {
			small := newCall(s.incr(groups-1-g), history.Resendable, 0)
			small.Source = 1
			s.send(s.nodes[4], small, nil)
			s.within(time.Minute, "a small write is answered", small.answered)
			took := small.finished - small.submitted
			s.must(took < 10*timeout, fmt.Sprint("a small write passes the burst, and does not take ", took))
		}
		for _, w := range burst {
			s.within(time.Minute, "a large write is answered", w.answered)
			s.expect(w, outcome.Committed)
		}
	})
	if failure != nil {
		t.Fatal(failure)
	}
}

func TestALeaderLogsOnlyTheCaughtValuesThatItsLinksCarryInTime(t *testing.T) {
	tellTimes(t, 3, 5, func(s *stage) {
		s.failOverWith(24, 1<<20, 64*time.Nanosecond)
		s.reached("forward.held-back")
	})
}

// A short queue overflows at the very start of a burst.
func TestALossAsABurstBeginsDeposesNoLeader(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.pass(2 * timeout)
		term := s.group.term
		s.narrowLanes(100 * time.Nanosecond)
		for range 8 {
			for _, n := range []*node{s.leader, s.a, s.b} {
				s.req(n, s.set(0, key(0, 0), strings.Repeat("x", 500_000)))
			}
			s.pass(time.Millisecond)
		}
		s.loseSegments(s.leader, timeout)
		s.pass(3 * timeout)
		s.must(s.group.term == term, "the leader stays in office")
	})
}
