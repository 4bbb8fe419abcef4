package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/feed"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A seatMap follows group 0 as a gateway would, and asks any node for each page.
type seatMap struct {
	s        *sim
	versions map[string]uint64
	latest   uint64 // the version of the last "set"

	listing  bool
	next     uint64 // of the listing
	cursor   feed.Position
	trimmed  int
	complete bool     // the last page reached the end of the feed
	taken    []string // every change so far
	only     *node    // to ask, or nil for any
	asking   *request.Request
}

func followSeats(s *sim) *seatMap {
	m := &seatMap{s: s, listing: true}
	var tick func()
	tick = func() {
		m.ask()
		s.after(timeout/4, tick)
	}
	tick()
	return m
}

// ask gives up on any page that is still awaited.
func (m *seatMap) ask() {
	n := cmp.Or(m.only, pick(m.s.rand, m.s.nodes...))
	if !n.running() || n.hidden {
		return
	}
	q := command.NewPage(nil, command.Changes, command.Page{Tag: []byte("0"), Count: pick[uint32](m.s.rand, 1, 7, 1000, 1000), Cursor: m.cursor.Index, Skip: m.cursor.Skip})
	if m.listing {
		q = command.NewPage(nil, command.List, command.Page{Tag: []byte("0"), Count: 2, Cursor: m.next})
	}
	m.asking = &request.Request{Kind: request.Read, Slot: request.NoSlot, Query: q, Owner: m}
	n.process.host.Submit(m.asking)
	n.process.wake()
}

func (m *seatMap) Finished(r *request.Request) {
	switch {
	case r != m.asking || r.Refused:
	case m.listing:
		m.takeListing(r.Items)
	default:
		m.takeChanges(bytes.Clone(r.Items.First().Value))
	}
}

func (m *seatMap) takeListing(items command.Items) {
	first := m.next == 0
	if first {
		m.versions, m.latest = map[string]uint64{}, 0
	}
	var previous, last command.Item
	for it := range items.All() {
		if previous, last = last, it; it.Version != 0 {
			m.versions[string(previous.Value)] = it.Version
		}
	}
	if first {
		m.cursor = feed.After(last.Index())
	}
	m.next, m.listing = previous.Size, previous.Size != 0
}

func (m *seatMap) takeChanges(page feed.Page) {
	m.complete = page.Status() == feed.Complete
	if page.Status() == feed.Trimmed {
		m.listing = true
		m.trimmed++
		return
	}
	for c := range page.Changes().All() {
		if c.Start().Before(m.cursor) || c.Kind() == feed.Set && c.Version() <= m.latest {
			m.s.fail("feed", "the change of %q at %v is repeated or out of order", c.Key(), c.Start())
		}
		m.taken = append(m.taken, fmt.Sprint(c.Start(), c.Kind(), string(c.Key()), c.Version()))
		if delete(m.versions, string(c.Key())); c.Kind() == feed.Set {
			m.versions[string(c.Key())], m.latest = c.Version(), c.Version()
		}
	}
	m.cursor = page.Next()
}

// isTrue compares the map with the state that never crashes.
func (m *seatMap) isTrue() bool {
	want := map[string]uint64{}
	for it := range m.s.groups[0].state.Read(nil, command.NewScan(nil, 0, 4096), 0).All() {
		if it.Version != 0 {
			want[string(it.Value)] = it.Version
		}
	}
	return !m.listing && m.complete && maps.Equal(m.versions, want)
}

func TestAMapFromTheFeedIsTrueAfterEveryStorm(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 0))
		s := newSim(drawShape(dice), dice, nil)
		failure := s.attempt(func() {
			for _, n := range s.nodes {
				n.start()
			}
			m := followSeats(s)
			for range 3 {
				s.openSale()
				s.pass(timeout)
				s.storm()
				s.calm()
				s.closeSale()
				s.await("the sale to end", s.quiet)
				s.await("the map to be true", m.isTrue)
			}
		})
		if failure != nil {
			t.Fatalf("seed %d: %v", seed, failure)
		}
	}
}

func TestAnOldCursorIsGoodAtANewReplica(t *testing.T) {
	tell(t, 3, func(s *stage) {
		m := followSeats(s.sim)
		s.await("the map to be true", m.isTrue)
		old, given := m.cursor, false
		m.only, m.asking, m.taken = s.leader, nil, nil
		s.net.filter = func(_, to *node, m *message.Message) bool {
			_, reply := m.Body.(*message.FeedReply)
			given = given || reply && to == s.outsider
			return false
		}
		for range 30 {
			s.commit(s.leader)
		}
		s.alter(command.AddLearner, s.outsider)
		s.pass(4 * timeout)
		s.alter(command.Promote, s.outsider)
		s.publish(1)
		s.pass(2 * timeout)
		s.await("the map to be true", m.isTrue)
		want := m.taken
		m.only, m.asking, m.cursor, m.versions, m.latest, m.taken = s.outsider, nil, old, map[string]uint64{}, 0, nil
		s.await("the map to be true", m.isTrue)
		s.must(len(want) == 30 && slices.Equal(m.taken, want), "the new replica gives the same 30 changes as an old one")
		s.must(m.trimmed == 0 && given, "the new replica gets the older changes from another")
	})
}
