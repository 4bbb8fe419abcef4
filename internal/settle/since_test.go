package settle

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestAnIdleClientsOldTermDoesNotMakeAnIDExpire(t *testing.T) {
	s, withSince, expired := newStory(t), resumed, outcome.Outcome{Status: outcome.Expired}
	withSince.Since = 3
	s.wait(2 * time.Second)
	a := s.pending.find(s.submit('a', resumed))
	s.submit('b', withSince)
	s.answer("n1 REQ a", expired)
	s.answer("n1 REQ b", expired)
	s.expectLocate("n1")
	s.expect("n1 REQ a", "n1 REQ b", "b is "+expired.Status.String())

	s.Leader(s.now, 1, 3000, 1)
	s.wait(electionTimeout / 2)
	if a.Since != 3000 {
		t.Errorf("the second attempt names term %d", a.Since)
	}
	s.answer("n1 REQ a", expired)
	s.expect("n1 REQ a", "a is "+expired.Status.String())
}
