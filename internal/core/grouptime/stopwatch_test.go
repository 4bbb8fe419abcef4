package grouptime

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
)

const lastStamp = 1_000_000

var lastEntry = message.EntryID{Term: 7, Index: 20}

func holdingLastEntry(now *world.Now) *Stopwatch {
	s := NewStopwatch(now)
	s.Hold(lastEntry, kv.Stamp{Time: 5_000_000, Stopwatch: lastStamp})
	return s
}

// The leader has held the last entry for 100 ms. Its wall clock and group time have gained an hour.
func TestWhatANewLeaderAddsToTheStopwatch(t *testing.T) {
	const held, hour = 100, 3_600_000
	report := func(term, index uint64, added int64) message.Stopwatch {
		return message.Stopwatch{Last: message.EntryID{Term: term, Index: index}, Reading: lastStamp + added}
	}
	for name, c := range map[string]struct {
		reports []message.Stopwatch
		want    int64
	}{
		"its own time, without reports":     {nil, held},
		"the longest of the reports":        {[]message.Stopwatch{report(7, 20, 500), report(7, 20, 9000)}, 9000},
		"no less for a late report":         {[]message.Stopwatch{report(7, 20, 9000), report(7, 20, 5)}, 9000},
		"no less for a late first report":   {[]message.Stopwatch{report(7, 20, 5)}, held},
		"no less for a disk that is lost":   {[]message.Stopwatch{report(7, 20, 9000), {}}, 9000},
		"nothing for an earlier entry":      {[]message.Stopwatch{report(7, 19, 9000)}, held},
		"nothing for an earlier term":       {[]message.Stopwatch{report(6, 20, 9000)}, held},
		"nothing for an entry it never had": {[]message.Stopwatch{report(8, 20, 9000)}, held},
	} {
		now := new(world.Now)
		s := holdingLastEntry(now)
		now.Elapsed, now.Wall = held*time.Millisecond, hour
		for _, r := range c.reports {
			s.Hear(r)
		}
		if got := s.Stamp(9, 5_000_000+hour) - lastStamp; got != c.want {
			t.Errorf("%s: added %d ms, want %d", name, got, c.want)
		}
	}
}

func TestTheTimeSinceBootMeasuresAnOutageOnlyOnTheSameBoot(t *testing.T) {
	for name, c := range map[string]struct {
		before, after uint64 // the boots
		wall, uptime  int64  // what each clock gains
		want          int64
	}{
		"an ordinary restart":           {7, 7, 500, 500, 500},
		"a wall clock that jumps ahead": {7, 7, 9000, 500, 500},
		"a wall clock that is set back": {7, 7, -9000, 500, 500},
		"another boot, or machine":      {7, 8, 9000, 500, 0},
		"a record without a boot":       {0, 7, 9000, 500, 0},
		"a system that cannot tell":     {0, 0, 9000, 0, 0},
	} {
		now := &world.Now{Wall: 5_000_000, Uptime: 3000, Boot: c.before}
		saved := holdingLastEntry(now).Save()
		s := holdingLastEntry(&world.Now{Wall: now.Wall + c.wall, Uptime: now.Uptime + c.uptime, Boot: c.after})
		s.Load(saved)
		const rounding = 2
		if got := s.Now() - lastStamp; got > c.want || got < c.want-rounding {
			t.Errorf("%s: counted %d ms, want %d", name, got, c.want)
		}
	}
}

// The report counts a pause of the leader that the new entry's deadlines lack.
func TestAReportBetweenAStampAndItsEntryAddsNothing(t *testing.T) {
	s := holdingLastEntry(new(world.Now))
	reading := s.Stamp(7, 1)
	s.Hear(message.Stopwatch{Last: lastEntry, Reading: lastStamp + 9000})
	s.Hold(message.EntryID{Term: 7, Index: 21}, kv.Stamp{Time: 1, Stopwatch: reading})
	if added := s.Now() - reading; added != 0 {
		t.Errorf("added %d ms", added)
	}
}

// The leader of term 8 has counted a pause that the entry of term 7 lacks.
func TestAFormerLeaderThatGetsItsEntryBackGoesOnFromThatEntry(t *testing.T) {
	s := holdingLastEntry(new(world.Now))
	own, stamp := message.EntryID{Term: 7, Index: 21}, kv.Stamp{Time: 1, Stopwatch: s.Stamp(7, 1)}
	s.Hold(own, stamp)
	s.Hold(message.EntryID{Term: 8, Index: 22}, kv.Stamp{Time: 1, Stopwatch: lastStamp + 9000})
	s.Hold(own, stamp)
	if added := s.Now() - stamp.Stopwatch; added != 0 {
		t.Errorf("added %d ms", added)
	}
}

// A leader has died before its first stamp, and this replica has trimmed its log up to that leader's first entry.
func TestATrimmedLogStillNamesItsLastStamp(t *testing.T) {
	s := holdingLastEntry(new(world.Now))
	s.Cut(22, message.EntryID{Term: 8, Index: 21})
	if got := s.Report().Last; got != lastEntry {
		t.Errorf("the report names %+v", got)
	}
}

func TestTheStopwatchLeavesOutWhatADaemonAddsToTheClock(t *testing.T) {
	now := &world.Now{Boot: 1, Uptime: 50_000, Slewed: 3 * time.Second}
	s := holdingLastEntry(now)
	start := s.Now()
	now.Uptime, now.Slewed = now.Uptime+13_000, now.Slewed+time.Second
	if got := s.Now() - start; got != 12_000 {
		t.Errorf("it has gained %d ms in 12 s", got)
	}
	next := holdingLastEntry(&world.Now{Boot: 1, Uptime: now.Uptime + 500})
	next.Load(s.Save())
	if got := next.Now() - start; got > 12_500 || got < 12_498 {
		t.Errorf("in the next process, half a second later, it has gained %d ms", got)
	}
}
