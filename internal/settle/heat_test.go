package settle

import (
	"sync/atomic"
	"testing"
	"time"
)

// readInRounds keeps n reads out at a time for d. Each takes took, and the client's other groups serve
// others meanwhile. It returns how many of the last round went to followers.
func (s *story) readInRounds(d time.Duration, n int, took time.Duration, others int64, othersQueue time.Duration) (spread int) {
	for end := s.now + d; s.now < end; {
		var out []Ticket
		for range n {
			s.submit('r', read)
			out = append(out, s.ticket(s.lines[len(s.lines)-1]))
		}
		s.now += took
		s.cfg.Reads.Add(others)
		s.cfg.ReadsQueued.Add(others * int64(othersQueue))
		spread, s.lines = 0, nil
		for _, t := range out {
			if t.Node != 1 {
				spread++
			}
			s.Served(s.now, t)
		}
	}
	return spread
}

func TestReadsAreSpreadOnlyWhileAGroupIsHot(t *testing.T) {
	const ms = time.Millisecond
	type phase struct {
		what   string
		lasts  time.Duration
		reads  int
		took   time.Duration
		others int64
		spread bool
	}
	quick := phase{"a leader without a queue", 200 * ms, 100, ms, 0, false}
	hot := phase{"a queue, and most of the reads", 200 * ms, 600, 6 * ms, 100, true}
	for _, phases := range [][]phase{
		{quick, {"a queue in an even load", 300 * ms, 600, 6 * ms, 3000, false}},
		{quick, {"one slow round", 30 * ms, 600, 30 * ms, 0, false}, quick},
		{quick, {"few slow reads", 3000 * ms, 1, 10 * ms, 0, false}},
		{{"a distant leader", 1000 * ms, 600, 50 * ms, 0, false}},
		{quick, hot, {"the same load, spread", 500 * ms, 100, ms, 0, true}, {"less load", 200 * ms, 10, ms, 0, false}},
		{quick, hot, {"load on other groups", 200 * ms, 600, 6 * ms, 3000, false}},
		{quick, hot, {"no queue for long", heatLasts + 200*ms, 40, ms, 0, false}},
	} {
		s := newStory(t)
		s.cfg.Reads, s.cfg.ReadsQueued = new(atomic.Int64), new(atomic.Int64)
		for _, p := range phases {
			if spread := s.readInRounds(p.lasts, p.reads, p.took, p.others, p.took-quick.took); (spread > 0) != p.spread {
				t.Errorf("after %s, %d of %d reads went to followers", p.what, spread, p.reads)
			}
		}
	}
}

func TestAGroupWithFewOfTheReadsSpreadsThemIfOnlyItsLeaderHasAQueue(t *testing.T) {
	const ms = time.Millisecond
	s := newStory(t)
	s.cfg.Reads, s.cfg.ReadsQueued = new(atomic.Int64), new(atomic.Int64)
	s.readInRounds(200*ms, 100, ms, 900, 0)
	if spread := s.readInRounds(500*ms, 100, 30*ms, 900, 5*ms); spread < 60 { // one replica in three is the leader
		t.Errorf("%d reads of 100 left the slow leader", spread)
	}
	if spread := s.readInRounds(heatLasts/2, 100, 6*ms, 900, 5*ms); spread < 29 || spread > 44 { // the share is 44%, of which the leader may get a third
		t.Errorf("a while after its queue became usual, %d of 100 are spread", spread)
	}
}

func TestABusyLeadersReadsAreSpreadIfTheyAreSeveralNodesShare(t *testing.T) {
	for _, c := range []struct {
		nodes  int
		others int64 // for every 100 of the group's
		spread bool
	}{{5, 10, true}, {5, 500, false}, {320, 500, true}, {320, 6400, false}} {
		s := newStory(t)
		s.cfg.Reads, s.cfg.ReadsQueued = new(atomic.Int64), new(atomic.Int64)
		s.SetNodes(c.nodes)
		spread := 0
		for range 30 {
			for range 100 {
				s.Busy(1)
			}
			spread = s.readInRounds(time.Millisecond, 100, time.Millisecond, c.others, 0)
		}
		if (spread > 0) != c.spread {
			t.Errorf("%+v: %d reads went to followers", c, spread)
		}
	}
}

func TestReadsReturnToTheLeaderIfItsFollowersAreSlowerStill(t *testing.T) {
	const ms = time.Millisecond
	s := newStory(t)
	s.cfg.Reads, s.cfg.ReadsQueued = new(atomic.Int64), new(atomic.Int64)
	s.readInRounds(200*ms, 100, ms, 0, 0)
	if s.readInRounds(200*ms, 100, 30*ms, 0, 0) == 0 {
		t.Fatal("no read has left the slow leader")
	}
	var spread []Ticket
	for range 20 {
		var direct []Ticket
		spread = nil
		for range 100 {
			s.submit('r', read)
			if t := s.ticket(s.lines[len(s.lines)-1]); t.Node == 1 {
				direct = append(direct, t)
			} else {
				spread = append(spread, t)
			}
		}
		for _, tickets := range [][]Ticket{direct, spread} {
			s.now += 50 * ms
			for _, t := range tickets {
				s.Served(s.now, t)
			}
		}
	}
	s.lines = nil
	if len(spread) > 5 {
		t.Errorf("%d reads of 100 still go to followers", len(spread))
	}
}

func TestSlowFollowersSendNoReadsBackToABusyLeader(t *testing.T) {
	const ms = time.Millisecond
	h := heat{best: ms}
	for now := heatPeriod; now < time.Second; now += heatPeriod {
		h.busy, h.atLeader, h.all = 200, readTotal{200, 200 * 20 * ms}, readTotal{3200, 3200 * 60 * ms}
		h.judge(now, h.all)
		h.began = now
		if share := h.shareAt(now); share != mostSpread {
			t.Fatalf("after %v, the share of reads that is spread is %.2f", now, share)
		}
	}
}
