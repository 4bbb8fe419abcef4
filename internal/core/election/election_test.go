package election

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Replica 1 has missed the change that made 9 a voter. If both ran at once, they
// would split the vote, and their timers would then keep them in step for ever.
func TestANewerLogGoesFirstThoughItsOwnerIsNotKnownToVote(t *testing.T) {
	w := &world.World{Settings: world.Settings{ElectionTimeout: 200 * time.Millisecond}}
	members := cluster.Members{List: []cluster.Member{{Replica: 1, Node: 1}, {Replica: 2, Node: 2}}}
	self := &message.Standing{From: 1, Last: message.EntryID{Term: 5, Index: 46}}
	f := Open(w, 0, 0, 0)
	f.Hear(2, &message.Standing{From: 2, Aside: true})
	f.Hear(9, &message.Standing{From: 9, Last: message.EntryID{Term: 5, Index: 60}})

	if _, due := f.Due(self, members); due {
		t.Error("it runs at once")
	}
	w.Now.Running += w.ElectionTimeout * 3 / 4
	if _, due := f.Due(self, members); !due {
		t.Error("it never runs, though the other may be a ghost")
	}
}

func TestTheWaitAfterAVoteShortensWithTheElectionTimeout(t *testing.T) {
	w := &world.World{Settings: world.Settings{ElectionTimeout: 2 * time.Second}}
	f := Open(w, 0, 0, 0)
	for range 5 {
		f.Voted()
	}
	w.Now.Running += 2 * time.Second
	if !f.Deciding() {
		t.Error("five failed elections have not lengthened the wait")
	}
	w.ElectionTimeout = 200 * time.Millisecond
	if f.Deciding() {
		t.Error("it still waits by the old timeout")
	}
}

func TestTwoNewStartsBeginTheGracePeriodAgain(t *testing.T) {
	w := &world.World{Settings: world.Settings{ElectionTimeout: time.Hour, Grace: time.Second}}
	members, f := cluster.Founders([]cluster.NodeID{1, 2, 3, 4, 5}), Open(w, 0, 0, 0)
	for id := cluster.ReplicaID(2); id <= 4; id++ {
		f.Hear(cluster.NodeID(id), &message.Standing{From: id, Doubt: message.Doubt{Nonce: 1}})
	}
	f.Due(&message.Standing{From: 1, Doubt: message.Doubt{Nonce: 1}}, members)
	w.Now.Running += w.Grace

	waited := func() bool {
		return f.Wait().Enough(members, func(id cluster.ReplicaID) (message.Doubt, bool) { return message.Doubt{Nonce: 1}, id != 3 })
	}
	f.HearDoubt(5, message.Doubt{Nonce: 1})
	f.HearDoubt(5, message.Doubt{Nonce: 2})
	if !waited() {
		t.Error("one voter in a crash loop holds up the others")
	}
	f.HearDoubt(2, message.Doubt{Nonce: 2})
	if waited() {
		t.Error("the old wait counts for two new starts")
	}
	w.Now.Running += w.Grace
	if !waited() {
		t.Error("the new wait does not end")
	}
}

func TestRestartedVotersAskForNewsOnlyOnceTheyHearEachOther(t *testing.T) {
	asked, ended := 0, false
	w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second, Grace: time.Second}}
	w.Canvass = func() func() bool { asked++; return func() bool { return ended } }
	members := cluster.Members{List: []cluster.Member{{Replica: 1, Node: 1}, {Replica: 2, Node: 2}, {Replica: 3, Node: 3}}}
	e, self := Open(w, 0, 0, 0), &message.Standing{From: 1, Doubt: message.Doubt{Nonce: 1}}
	runs := func(heard ...cluster.ReplicaID) (due bool) {
		for i := 0; i < 100 && !due; i++ {
			w.Now.Running += w.Tick()
			for _, id := range heard {
				e.Hear(cluster.NodeID(id), &message.Standing{From: id, Doubt: message.Doubt{Nonce: 1}, Hears: true})
			}
			_, due = e.Due(self, members)
		}
		return due
	}
	if runs(2) || asked != 0 {
		t.Error("it has run or asked with a voter missing")
	}
	if runs(2, 3) || asked != 1 {
		t.Error("it must ask once, and wait")
	}
	if ended = true; !runs(2, 3) {
		t.Error("it does not run after the canvass")
	}
}

func TestACandidateKeepsItsBallotWhileAVoterThatItNeedsHasStalled(t *testing.T) {
	const timeout = 200 * time.Millisecond
	for name, c := range map[string]struct {
		stall time.Duration // of replica 3
		term  uint64        // in which it is heard afterwards
		runs  time.Duration // again
	}{
		"the votes have split":      {0, 5, timeout / 2},
		"the request was lost":      {0, 4, timeout / 2},
		"it stalls, and then votes": {timeout * 4 / 5, 5, timeout},
		"it stalls for longer":      {2 * timeout, 5, 2*timeout + timeout/5},
	} {
		w := &world.World{Settings: world.Settings{ElectionTimeout: timeout}}
		members, e := cluster.Founders([]cluster.NodeID{1, 2, 3, 4, 5}), Open(w, 0, 0, 0)
		self := &message.Standing{From: 1, Term: 5, Preference: 1}
		e.Hear(3, &message.Standing{From: 3, Term: 4})
		e.Voted()
		for due := false; !due && w.Now.Running < time.Minute; {
			w.Now.Running += w.Tick()
			e.Hear(2, &message.Standing{From: 2, Term: 5})
			if w.Now.Running >= c.stall {
				e.Hear(3, &message.Standing{From: 3, Term: c.term})
			}
			_, due = e.Due(self, members)
		}
		if w.Now.Running != c.runs {
			t.Errorf("%s: it runs again after %v, want %v", name, w.Now.Running, c.runs)
		}
	}
}
