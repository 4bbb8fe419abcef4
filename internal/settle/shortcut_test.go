package settle

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// sendDirectly takes the first step of a request as a driver would. It returns the function that has the story adopt it.
func (s *story) sendDirectly(name byte, like Request[byte]) (adopt func()) {
	s.t.Helper()
	shortcut, sent := s.OpenShortcut(s.now, s.Way()), s.now
	if !like.MayTakeShortcut() || !shortcut.Enter(sent, 1) {
		s.t.Fatalf("%c may not take the shortcut", name)
	}
	return func() {
		r := s.NewRequest()
		like.slot, like.ID[0], like.Data, like.Cost, like.Deadline = r.slot, name, name, 1, sent+time.Second
		*r = like
		command := map[Kind]string{Write: "REQ", Read: "GET"}[r.Kind]
		s.tickets[fmt.Sprintf("n%d %s %c", shortcut.Node, command, name)] = s.Adopt(s.now, sent, &shortcut, r)
		s.CloseShortcut(s.now, &shortcut)
	}
}

func TestAnAdoptedRequestFaresAsOneThatTheGroupHasSent(t *testing.T) {
	events := map[string]func(*story, Ticket){
		"silence":        func(*story, Ticket) {},
		"success":        func(s *story, t Ticket) { s.Answer(s.now, t, committed, 0) },
		"a broken link":  func(s *story, t Ticket) { s.Failed(s.now, t) },
		"no connection":  func(s *story, t Ticket) { s.Unsent(s.now, t) },
		"an error":       func(s *story, t Ticket) { s.Rejected(s.now, t) },
		"an overload":    func(s *story, t Ticket) { s.Shed(s.now, t) },
		"a refusal":      func(s *story, t Ticket) { s.Answer(s.now, t, noLeader, 0) },
		"an election":    func(s *story, _ Ticket) { s.Leader(s.now, 2, 4, 2) },
		"a frozen home":  func(s *story, _ Ticket) { s.wait(PollInterval); s.frozen[3] = true }, // a story's monitor sees no direct request
		"a caller's end": func(s *story, t Ticket) { s.Abandon(s.now, t) },
	}
	for name, event := range events {
		for _, like := range []Request[byte]{settled, once, read} {
			for _, after := range []time.Duration{0, AdoptAfter(electionTimeout, time.Second) - 2*resolution} {
				tell := func(direct bool) (lines []string) {
					s, adopt := newHomeStory(t), func() {}
					if direct {
						adopt = s.sendDirectly('a', like)
					} else {
						timed := like
						timed.Deadline = s.now + time.Second
						s.submit('a', timed)
						s.count("")
					}
					s.wait(after)
					adopt()
					event(s, s.tickets[map[Kind]string{Write: "n3 REQ a", Read: "n3 GET a"}[like.Kind]])
					for range 120 {
						s.wait(10 * time.Millisecond)
						s.say("%d out", s.account(3).outbox.load())
					}
					return s.lines
				}
				if got, want := tell(true), tell(false); !slices.Equal(got, want) {
					t.Errorf("%s, after %v, of kind %d:\n got %q\nwant %q", name, after, like.Kind, got, want)
				}
			}
		}
	}
}

func TestAnAdoptedRequestIsOlderThanThoseThatStartedAfterIt(t *testing.T) {
	s := newHomeStory(t)
	s.submit('a', read)
	s.wait(time.Millisecond)
	adopt := s.sendDirectly('b', read)
	s.wait(time.Millisecond)
	s.submit('c', read)
	adopt()
	s.count("")
	s.AbandonAll(s.now)
	s.expect("a is unknown", "b is unknown", "c is unknown")
}

func TestAGroupHasAShortcutOnlyWhileItIsWellAndHasAHome(t *testing.T) {
	if w := newStory(t).Way(); w != (Way{}) {
		t.Errorf("without a home, the way is %v", w)
	}
	for name, c := range map[string]struct {
		event func(*story)
		want  Way
	}{
		"at first":             {func(*story) {}, Way{3, 3}},
		"after an election":    {func(s *story) { s.Leader(s.now, 2, 4, 2) }, Way{3, 4}},
		"with a silent home":   {func(s *story) { s.SetView(s.now, View{3: {Silent: true}}) }, Way{2, 3}},
		"with a silent leader": {func(s *story) { s.SetView(s.now, View{1: {Silent: true}}) }, Way{}},
		"if a node lacks one":  {func(s *story) { s.Leader(s.now, 2, 3, cluster.NodeID(0)) }, Way{}},
		"in a stall":           {func(s *story) { s.submit('a', read); s.wait(electionTimeout) }, Way{}},
		"near MaxPending":      {func(s *story) { s.cfg.MaxPending = MostDirect; s.submit('a', read) }, Way{}},
	} {
		s := newHomeStory(t)
		c.event(s)
		if got := s.Way(); got != c.want {
			t.Errorf("%s, the way is %v, want %v", name, got, c.want)
		}
	}
}

func TestAShortcutKeepsToTheWindow(t *testing.T) {
	s := newHomeStory(t)
	s.narrow()
	shortcut, entered := s.OpenShortcut(s.now, s.Way()), 0
	for entered < 100 && shortcut.Enter(s.now, 1) {
		entered++
	}
	s.submit('a', read)
	s.expect()
	if entered != narrowCredit {
		t.Fatalf("%d requests have entered a window of %d", entered, narrowCredit)
	} else if shortcut.Served(s.now, time.Millisecond, 1) == nil {
		t.Error("an answer has given no turn to the read that waits")
	} else if shortcut.Enter(s.now, 1) {
		t.Error("a request has passed the read that waits")
	}
}
