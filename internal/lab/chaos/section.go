package chaos

import (
	"fmt"
	"sync"
	"time"
)

const (
	seats    = 4
	showLife = 10 * time.Second
)

// A section is a few keys in one slot. Now and then it moves on to a new
// show with keys of its own. That spreads a long history over many slots,
// leaves cold keys behind for later faults to lose, and keeps writes that will
// never be settled from piling up on one key.
type section struct {
	number int
	style

	mu     sync.Mutex
	show   int
	opened time.Time
}

// A style is the way in which a section's buyers behave.
type style struct {
	write func(*buyer) []string
	plain bool // some writes go without REQ, and so have no position
	pool  bool // it has one
	rows  bool // its seats are numbered

	collections bool // it has those of package family, and no seats
}

var styles = []style{
	{write: (*buyer).sale},
	{write: (*buyer).lapse},
	{write: (*buyer).anything},
	{write: (*buyer).anything, plain: true},
	{write: (*buyer).sale, plain: true},
	{write: (*buyer).standing, pool: true},
	{write: (*buyer).transactions},
	{write: (*buyer).scripts},
}

func (s *section) tag() tag {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.opened) > showLife {
		s.show, s.opened = s.show+1, time.Now()
	}
	return s.tagOf(s.show)
}

// retire ends t's show, if it has not ended yet.
func (s *section) retire(t tag) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t == s.tagOf(s.show) {
		s.opened = time.Time{}
	}
}

func (s *section) tagOf(show int) tag { return tag(fmt.Sprintf("{s%d.%d}", s.number, show)) }

// A tag is the hash tag of a show's keys.
type tag string

func (t tag) seat(i int) string { return string(t) + string(rune('a'+i%seats)) }
func (t tag) counter() string   { return string(t) + "n" }
func (t tag) pool() string      { return string(t) + "p" }
func (t tag) text() string      { return string(t) + "t" }

func (t tag) readSeats(verb string) []string {
	args := []string{verb}
	for i := range seats {
		args = append(args, t.seat(i))
	}
	return args
}
