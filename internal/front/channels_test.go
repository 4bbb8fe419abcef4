package front

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/feed"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A station is the smallest server, before one group's feed. Nothing happens but in poll.
type station struct {
	Shared
	feed *feed.Feed
	due  []func()

	now   time.Duration
	lacks bool // older changes
}

func newStation() *station {
	s := &station{feed: feed.New(&feed.Budget{Size: 1 << 30, Feeds: 1, Used: new(atomic.Int64)}, kv.Heap, feed.After(0))}
	s.SetUp(Options{Clock: func() time.Duration { return 1 + s.now }, After: func(_ time.Duration, f func()) func() { s.due = append(s.due, f); return nil }}, leastBudget)
	s.cluster, s.Groups = s, 1
	return s
}

func (s *station) Map() *cluster.Map { return nil }

func (s *station) Submit(requests []*request.Request) {
	r := requests[0]
	page := s.feed.Read(nil, r.Query.Page(), command.PageBytes)
	if s.lacks && page.Status() == feed.Trimmed {
		page = feed.EmptyPage(nil, feed.Fetching, page.Next())
	}
	r.Items = r.Items.With(command.Item{Version: 1, Value: page})
	r.Owner.Finished(r)
}

// poll reads one page, and takes it.
func (s *station) poll() {
	for range 2 {
		next := s.due[0]
		s.due = s.due[1:]
		next()
	}
}

func (s *station) publish(channel, body string) {
	s.feed.Record(outcome.Position{Index: s.feed.Head().Index + 1}, effect.Publish, []byte(channel), kv.Key{Value: []byte(body)})
}

// An ear is a subscriber that has begun.
type ear struct {
	Driver
	subscriber
	hungUp bool
	heard  []string
}

func (e *ear) Wake()   {}
func (e *ear) HangUp() { e.hungUp = true }

func (s *station) subscribe(channel string) *ear {
	e := new(ear)
	e.driver = e
	s.Channels.join(&e.subscriber, InChannel, channel)
	s.poll()
	return e
}

func (s *station) drain(e *ear) {
	for len(e.inbox) > 0 {
		e.heard = append(e.heard, string(s.Channels.pop(&e.subscriber).body))
	}
}

func TestABurstForManySubscribersWaitsInTheFeed(t *testing.T) {
	s := newStation()
	var ears []*ear
	var want []string
	for range 200 {
		ears = append(ears, s.subscribe("news"))
	}
	for n := range 1000 {
		want = append(want, fmt.Sprint(n))
		s.publish("news", want[n])
	}
	for range 100 {
		s.poll()
		for _, e := range ears {
			s.drain(e)
		}
	}
	for _, e := range ears {
		if e.hungUp || fmt.Sprint(e.heard) != fmt.Sprint(want) {
			t.Fatalf("one has %d messages, and was cut off: %v", len(e.heard), e.hungUp)
		}
	}
}

func TestThoseFurthestBehindAreCutOffWhenMemoryIsShort(t *testing.T) {
	s := newStation()
	stuck, slow, quick := s.subscribe("a"), s.subscribe("b"), s.subscribe("a")
	for n := range 60 {
		s.publish([]string{"a", "a", "b"}[n%3], strings.Repeat("x", 100_000))
		s.poll()
		s.drain(quick)
		if s.Channels.queued > s.Channels.limit() {
			t.Fatalf("%d bytes are queued", s.Channels.queued)
		}
	}
	s.drain(slow)
	if !stuck.hungUp || slow.hungUp || len(slow.heard) != 20 || len(quick.heard) != 40 || s.Channels.queued != 0 {
		t.Errorf("cut off: %v and %v; heard: %d and %d; %d bytes are left", stuck.hungUp, slow.hungUp, len(slow.heard), len(quick.heard), s.Channels.queued)
	}
}

func TestAGapInTheFeedCutsItsSubscribersOff(t *testing.T) {
	s := newStation()
	early := s.subscribe("news")
	s.publish("news", "lost")
	s.feed.Restart(feed.After(5))
	s.poll()
	late := s.subscribe("news")
	s.publish("news", "next")
	s.poll()
	s.drain(early)
	s.drain(late)
	if !early.hungUp || len(early.heard) > 0 || late.hungUp || fmt.Sprint(late.heard) != "[next]" {
		t.Errorf("the first has %q, and the second %q", early.heard, late.heard)
	}
}

func TestMessagesThatCannotBeFetchedHoldUpNoSubscriberForEver(t *testing.T) {
	s := newStation()
	early := s.subscribe("news")
	s.feed.Restart(feed.After(5))
	s.lacks = true
	late := s.subscribe("news")
	if early.hungUp || late.starting == 0 {
		t.Fatal("it has not waited for the fetch")
	}
	s.now += 5 * time.Second
	s.poll()
	s.poll()
	s.publish("news", "next")
	s.poll()
	s.drain(late)
	if !early.hungUp || late.hungUp || len(late.heard) != 1 {
		t.Errorf("cut off: %v and %v; the second has heard %q", early.hungUp, late.hungUp, late.heard)
	}
}

func TestOnlySubscriptionsThatHaveBegunAreCounted(t *testing.T) {
	s, e, news := newStation(), new(ear), []byte("news")
	e.driver = e
	s.Channels.join(&e.subscriber, InChannel, "news")
	for _, want := range []string{"0 0 []", "1 1 [news]"} {
		if got := fmt.Sprint(s.Channels.Receivers(news, false), s.Channels.Count(InChannel, news), s.Channels.Names(InChannel)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		s.poll()
	}
}
