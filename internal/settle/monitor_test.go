package settle

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A watch is a Monitor of three nodes, of which n1 owes replies.
type watch struct {
	*Monitor
	now      Time
	links    []Link
	pings    int
	settings cluster.Settings
}

func newWatch() *watch {
	w := &watch{now: time.Hour, settings: settings, links: []Link{{Node: 1, Owes: true}, {Node: 2}, {Node: 3}}}
	w.Monitor = NewMonitor(func(cluster.NodeID) { w.pings++ })
	return w
}

func (w *watch) poll(after time.Duration) View {
	w.now += after
	view, _ := w.Poll(w.now, w.settings, w.links)
	return view
}

// reply has n1 answer for a while, each time after a silence of took.
func (w *watch) reply(took, lasting time.Duration) {
	for end := w.now + lasting; w.now < end; w.poll(PollInterval) {
		for range took / PollInterval {
			w.poll(PollInterval)
		}
		w.links[0].Heard, w.links[0].ReplyTime = w.now, took
	}
}

// untilSilent returns how long n1 may stay quiet.
func (w *watch) untilSilent() time.Duration {
	began := w.now
	for !w.poll(PollInterval)[1].Silent && w.now-began < time.Minute {
	}
	return w.now - began
}

func TestSilenceIsMeasuredByTheLinksOwnJitter(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name        string
		past        func(*watch)
		least, most time.Duration
	}{
		{"quick", func(w *watch) { w.reply(ms, time.Second) }, 15 * ms, 25 * ms},
		{"distant or overloaded", func(w *watch) { w.reply(80*ms, time.Second) }, 120 * ms, 150 * ms},
		{"nearly as slow as the ceiling", func(w *watch) { w.reply(197*ms, time.Second) }, electionTimeout, electionTimeout * 4 / 3},
		{"suspect-after is longer", func(w *watch) { w.settings.SuspectAfter = 100 * ms }, 100 * ms, 105 * ms},
		{"one recent stall", func(w *watch) { w.reply(150*ms, ms); w.reply(ms, 100*ms) }, 25 * ms, 35 * ms},
		{"recent stalls", func(w *watch) { w.reply(60*ms, 200*ms); w.reply(ms, 100*ms) }, 60 * ms, 90 * ms},
		{"stalls long ago", func(w *watch) { w.reply(60*ms, 200*ms); w.reply(ms, 10*time.Second) }, 15 * ms, 25 * ms},
		{"just back from an outage", func(w *watch) { w.reply(time.Second, ms); w.reply(ms, 10*ms) }, 15 * ms, 25 * ms},
	} {
		w := newWatch()
		c.past(w)
		if took := w.untilSilent(); took < c.least || took > c.most {
			t.Errorf("%s: silent after %v, want %v to %v", c.name, took, c.least, c.most)
		}
	}
}

func TestTheClientsOwnStallsAreNotSilence(t *testing.T) {
	w := newWatch()
	for range 10 {
		w.reply(time.Millisecond, 100*time.Millisecond)
		w.poll(time.Second)
		if w.poll(time.Second)[1].Silent {
			t.Fatal("the node is called silent")
		}
	}
}

func TestABusyOrUnusedNodeIsNotPinged(t *testing.T) {
	w := newWatch()
	if w.reply(time.Millisecond, time.Second); w.pings > 0 {
		t.Errorf("%d pings were sent", w.pings)
	}
}

func TestADeadNodeIsDialledWithOneBackoff(t *testing.T) {
	w := newWatch()
	w.links[0] = Link{Node: 1, Broken: true}
	if !w.poll(PollInterval)[1].Silent {
		t.Fatal("a broken connection is waited for")
	}
	for range 10 * time.Second / PollInterval {
		w.poll(PollInterval)
	}
	if want := int(10 * time.Second / maxPingBackoff); w.pings < want*9/10 || w.pings > want*11/10 {
		t.Errorf("it was dialled %d times, want about %d", w.pings, want)
	}
	w.links[0].Broken, w.links[0].Heard = false, w.now
	if w.poll(PollInterval)[1].Silent {
		t.Error("it is still silent after a reply")
	}
}

func TestWhoseWordMakesANodeAvoided(t *testing.T) {
	for _, c := range []struct {
		name    string
		avoids  [3][]cluster.NodeID
		broken  bool // n2
		avoided bool
	}{
		{"its own", [3][]cluster.NodeID{{1}}, false, true},
		{"one other's", [3][]cluster.NodeID{nil, {1}}, false, false},
		{"two others'", [3][]cluster.NodeID{nil, {1}, {1}}, false, true},
		{"two others', of whom one is gone", [3][]cluster.NodeID{nil, {1}, {1}}, true, false},
	} {
		w := newWatch()
		for i := range w.links {
			w.links[i].Avoids = c.avoids[i]
		}
		w.links[1].Broken = c.broken
		if got := w.poll(PollInterval)[1].Avoided; got != c.avoided {
			t.Errorf("%s: avoided is %v", c.name, got)
		}
	}
}

func TestANodeStaysAvoidedWhileItsAccusersNameOnlyThemselves(t *testing.T) {
	w := newWatch()
	for _, c := range []struct {
		second, third []cluster.NodeID
		avoided       bool
	}{
		{[]cluster.NodeID{1}, []cluster.NodeID{1}, true},
		{[]cluster.NodeID{2}, []cluster.NodeID{3}, true},
		{nil, []cluster.NodeID{3}, false},
	} {
		w.links[1].Avoids, w.links[2].Avoids = c.second, c.third
		if got := w.poll(PollInterval)[1].Avoided; got != c.avoided {
			t.Errorf("the others name %v and %v, and avoided is %v", c.second, c.third, got)
		}
	}
}

func TestALargeTransferAddsLittleToTheSilenceThatIsAllowed(t *testing.T) {
	const ms = time.Millisecond
	for bulk, want := range map[int]time.Duration{44_000: 29 * ms, 500_000: 120 * ms, 64 << 20: electionTimeout} {
		w := newWatch()
		w.links[0].Bulk = bulk
		for range 1000 {
			w.links[0].Uploaded = w.now
			if w.poll(PollInterval)[1].Silent {
				t.Fatalf("%d bytes: silent while the command is leaving", bulk)
			}
		}
		if took := w.untilSilent(); took < want || took > want+PollInterval {
			t.Errorf("%d bytes: silent after %v, want %v", bulk, took, want)
		}
		w.links[0].Uploaded = w.now
		if !w.poll(PollInterval)[1].Silent {
			t.Errorf("%d bytes: a node whose machine takes bytes is no longer silent", bulk)
		}
	}
}

func TestANodesGapIsNoSilence(t *testing.T) {
	const gap = 12 * time.Millisecond
	w := newWatch()
	w.links[0].Gap = gap
	w.reply(2*gap, time.Second)
	if w.pings > 0 {
		t.Errorf("%d pings, which would be as many packets as the gap has saved", w.pings)
	}
	if took := w.untilSilent(); took > 7*gap {
		t.Errorf("silent after %v", took)
	}
}

// The node replies once in each gap, and then freezes.
func TestAMonitorThatRestsPollsLessAndFindsASilentNodeAsSoon(t *testing.T) {
	const ms = time.Millisecond
	run := func(gap, frozen time.Duration, rests bool) (polls int, found time.Duration) {
		w := newWatch()
		l, began := &w.links[0], w.now
		l.Gap, l.ReplyTime = gap, 2*gap
		for wait := PollInterval; w.now-began < time.Minute; polls++ {
			l.Heard = began + min(w.now+wait-began, frozen)/gap*gap
			l.QuietSince = l.Heard
			if w.poll(wait)[1].Silent {
				break
			} else if w.pings > 0 && w.now-began < frozen {
				t.Fatalf("with a gap of %v, a node that replies was pinged", gap)
			} else if rests {
				wait = w.Rest(w.settings, w.links)
			}
		}
		return polls, w.now - l.Heard
	}
	for _, gap := range []time.Duration{ms, 5 * ms, 10 * ms, 20 * ms, 50 * ms} {
		for frozen := time.Second; frozen < time.Second+50*ms; frozen += 7 * ms {
			allPolls, want := run(gap, frozen, false)
			polls, got := run(gap, frozen, true)
			if (got-want).Abs() > 2*PollInterval || gap >= 5*ms && gap <= 20*ms && polls > allPolls/2 {
				t.Errorf("with a gap of %v: %d polls and silent after %v; without rests, %d and %v", gap, polls, got, allPolls, want)
			}
		}
	}
}
