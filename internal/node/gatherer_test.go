package node

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
)

func TestWritesPassInOrderOnceInAPeriodAndReadsAtOnce(t *testing.T) {
	kinds := map[byte]request.Kind{'r': request.Read, 'w': request.Write, 'f': request.Fate, 'x': request.Withdraw}
	g := gatherer{leads: func(cluster.GroupID) bool { return true }}
	for _, turn := range []struct {
		what       string
		at, period int64 // milliseconds
		come, want []string
	}{
		{"no period", 0, 0, []string{"w0", "r0"}, []string{"w0", "r0"}},
		{"a period's first turn", 6, 6, []string{"w1"}, []string{"w1"}},
		{"its second", 7, 6, []string{"w2", "r1", "f2", "r2"}, []string{"r1", "r2"}},
		{"its third", 11, 6, []string{"x", "w3"}, nil},
		{"the next period", 12, 6, []string{"w4", "r3"}, []string{"r3", "w2", "f2", "x", "w3", "w4"}},
		{"its second turn", 13, 6, []string{"w5"}, nil},
		{"the clock is set back", 2, 6, nil, []string{"w5"}},
		{"the turn after that", 3, 6, []string{"w6"}, nil},
		{"the load has fallen", 3, 0, []string{"w7"}, []string{"w6", "w7"}},
	} {
		var come []*request.Request
		for _, name := range turn.come {
			come = append(come, &request.Request{Kind: kinds[name[0]], Query: []byte(name)})
		}
		var got []string
		g.begin(time.UnixMilli(turn.at), time.Duration(turn.period)*time.Millisecond)
		for _, req := range g.pass(come) {
			got = append(got, string(req.Query))
		}
		if !slices.Equal(got, turn.want) {
			t.Errorf("%s: %v passed, want %v", turn.what, got, turn.want)
		}
	}
}

func TestWritesForAnotherLeaderPassEarlierAndKeepTheirOrder(t *testing.T) {
	led := cluster.GroupID(0)
	g := gatherer{leads: func(id cluster.GroupID) bool { return id == led }}
	turn := func(at int64, want string, come ...string) {
		t.Helper()
		var reqs []*request.Request
		for _, name := range come {
			reqs = append(reqs, &request.Request{Kind: request.Write, Group: cluster.GroupID(name[0] - 'a'), Query: []byte(name)})
		}
		g.begin(time.UnixMilli(at), 6*time.Millisecond)
		got := ""
		for _, req := range g.pass(reqs) {
			got += string(req.Query)
		}
		if got != want {
			t.Errorf("at %d ms, %q passed, want %q", at, got, want)
		}
	}
	turn(0, "")
	turn(1, "", "a1", "b1")
	turn(3, "b1b2", "a2", "b2")
	turn(6, "a1a2a3", "b3", "a3")
	turn(7, "", "a4")
	if next := g.next(); !next.Equal(time.UnixMilli(9)) {
		t.Errorf("the next turn is due at %d ms", next.UnixMilli())
	}
	led = 1
	turn(9, "a4a5", "a5", "b4")
	turn(12, "b3b4")
}

func TestForwardsWaitForTheLeadersPeriodUnlessOneIsUrgent(t *testing.T) {
	g := gatherer{leads: func(id cluster.GroupID) bool { return id == 0 }}
	forward := message.Message{Body: new(message.Forward)}
	for i, turn := range []struct {
		what   string
		at     int64
		come   message.Message
		hurry  bool
		passed int
	}{
		{"a period's first turn", 0, forward, false, 1},
		{"its second", 1, forward, false, 0},
		{"another kind", 3, message.Message{Body: new(message.Answers)}, false, 1},
		{"the next period", 6, forward, false, 2},
		{"its second turn", 7, forward, false, 0},
		{"a question", 7, message.Message{Body: new(message.Question)}, false, 2},
		{"a write that is due", 7, message.Message{Body: &message.Forward{Due: 1}}, false, 1},
		{"a group that another node leads", 7, message.Message{Group: 1, Body: new(message.Forward)}, false, 1},
		{"a failover", 7, forward, true, 1},
	} {
		turn.come.Digest = uint64(i)
		g.begin(time.UnixMilli(turn.at), 6*time.Millisecond)
		got := g.passMessages([]message.Message{turn.come}, turn.hurry)
		if len(got) != turn.passed || len(got) > 0 && got[len(got)-1].Digest != uint64(i) {
			t.Errorf("%s: %+v passed, want %d with the latest last", turn.what, got, turn.passed)
		}
	}
}
