package settle

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const crowdTurn = 2 * time.Second

// newCrowdedWatch returns the watch of one client of 2,000.
func newCrowdedWatch() *watch {
	w := newWatch()
	for i := range w.links {
		w.links[i].Turn = crowdTurn
	}
	return w
}

func TestOneOfACrowdPingsAboutOnceInATurn(t *testing.T) {
	const turns = 50
	for _, took := range []time.Duration{30 * ms, 300 * ms, 1500 * ms} {
		w := newCrowdedWatch()
		if w.reply(took, turns*crowdTurn); w.pings > turns+1 {
			t.Errorf("with answers after %v, %d pings in %d turns", took, w.pings, turns)
		}
	}
}

func TestOneOfACrowdIsPatientOnlyWithoutEvidence(t *testing.T) {
	surge := func(w *watch) { w.reply(500*ms, time.Second) }
	for name, c := range map[string]struct {
		past        func(*watch)
		least, most time.Duration
	}{
		"it has been calm":  {func(w *watch) { w.reply(ms, time.Second) }, 15 * ms, 25 * ms},
		"a surge":           {surge, time.Second, 2 * crowdTurn},
		"a surge long ago":  {func(w *watch) { surge(w); w.reply(ms, 10*crowdTurn) }, 15 * ms, 25 * ms},
		"a reset":           {func(w *watch) { surge(w); w.links[0].Broken = true }, 0, PollInterval},
		"TCP gets no reply": {func(w *watch) { surge(w); w.links[0].Unreached = true }, 15 * ms, 25 * ms},
	} {
		w := newCrowdedWatch()
		c.past(w)
		if took := w.untilSilent(); took < c.least || took > c.most {
			t.Errorf("%s: silent after %v, want %v to %v", name, took, c.least, c.most)
		}
	}
}

func TestOneOfACrowdCallsOneNodeSilentOnItsOwnWord(t *testing.T) {
	for _, reset := range []bool{false, true} {
		w := newCrowdedWatch()
		w.links[0].Owes, w.links[1].Owes, w.links[1].Broken = false, true, reset
		for !w.poll(PollInterval)[2].Silent {
		}
		w.links[0].Owes = true
		if took := w.untilSilent(); (took < electionTimeout) != reset {
			t.Errorf("the first node's connection was reset: %v; the second is silent after %v", reset, took)
		}
	}
}

func TestAGroupThatOnlyWaitsAsksInItsClientsTurn(t *testing.T) {
	s := newStory(t)
	s.cfg.TakeTurn = func(Time) bool { return false }
	s.submit('a', settled)
	if s.wait(time.Second); s.count("LOCATE") > 0 {
		t.Error("it has asked out of turn")
	}
	s.Leader(s.now, 2, 3, 0)
	if s.wait(2 * maxSearchBackoff); s.count("LOCATE") == 0 {
		t.Error("it does not search, though a node has lost its leader")
	}
}

// Two frozen nodes' kernels still acknowledge, and the client may have no connection to any other.
func TestOneOfACrowdAsksAThirdNodeWhenTwoAreQuiet(t *testing.T) {
	for _, connecting := range []bool{false, true} {
		w := newCrowdedWatch()
		w.links[0].Owes, w.links[1].Owes = false, true
		for !w.poll(PollInterval)[2].Silent {
		}
		asked := 0
		w.ping = func(node cluster.NodeID) {
			if node == 3 {
				w.links[2].Heard, w.links[2].ReplyTime, w.links[2].Pong, asked = w.now+ms, ms, true, asked+1
			}
		}
		w.links[0].Owes, w.links[0].Connecting = true, connecting
		if took := w.untilSilent(); took > electionTimeout*5/8 || asked != 1 {
			t.Errorf("connecting: %v; the second node is silent after %v, and the third was asked %d times", connecting, took, asked)
		}
	}
}
