package grouptime

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
)

// A Stopwatch is one replica's knowledge of the clock by which keys expire.
// Leaders stamp its reading, in milliseconds, into every entry.
//
// The reading is the stamp of the last entry, plus the longest time for which a
// machine is known to have held that very entry. An entry is held only after it was
// stamped, so since any write the stopwatch has gained no more than has really
// passed. No wall clock is read. Time that no machine has witnessed does not count.
//
// Time spent holding an entry from before the last write must not count. The leader's clocks may have
// stood still meanwhile, and its later entries then have deadlines without that time.
type Stopwatch struct {
	now       *world.Now
	sinceBoot bool // it runs by the time since boot, which the next process can read too

	last    message.EntryID // the last entry that has a stamp, or the snapshot
	stamped bool            // false in a new group
	offset  time.Duration   // the reading, less the steady clock
	pending uint64          // the term of the entries that this replica has stamped and does not hold yet, or 0
}

// NewStopwatch returns the stopwatch of a replica that holds nothing yet.
func NewStopwatch(now *world.Now) *Stopwatch { return &Stopwatch{now: now, sinceBoot: now.Boot != 0} }

// steady reads a clock that nobody can set or speed up, and says by how much it may have been rounded down.
func (s *Stopwatch) steady() (now, rounding time.Duration) {
	if s.sinceBoot {
		return s.now.Steady(), time.Millisecond
	}
	return s.now.Elapsed, 0
}

// Now returns the reading.
func (s *Stopwatch) Now() int64 {
	now, _ := s.steady()
	return (s.offset + now).Milliseconds()
}

// Offset returns the reading, less [world.Now.Steady].
func (s *Stopwatch) Offset() time.Duration {
	now, _ := s.steady()
	return s.offset + now - s.now.Steady()
}

func (s *Stopwatch) offsetOf(reading int64) time.Duration {
	now, rounding := s.steady()
	return time.Duration(reading)*time.Millisecond - now - rounding
}

// Hold says that the replica has just taken the entry, or snapshot, id, which has its last stamp.
func (s *Stopwatch) Hold(id message.EntryID, stamp kv.Stamp) {
	s.last, s.stamped = id, stamp.Time != 0
	if id.Term != s.pending {
		s.offset = s.offsetOf(stamp.Reading())
	}
	s.pending = 0
}

// Extend is Hold after entries without any write. Those set no deadline, so the time that has been counted still holds for all keys.
func (s *Stopwatch) Extend(id message.EntryID, stamp kv.Stamp) {
	before := *s
	s.Hold(id, stamp)
	if before.stamped {
		s.offset = max(s.offset, before.offset)
	}
}

// Cut says that the log has no stamp from an index on, and none after id. The reading stays, since it went on from that of id.
// If nothing is lost its name stays too: id may be a later entry, at which this replica happens to have trimmed its log.
func (s *Stopwatch) Cut(from uint64, id message.EntryID) {
	if s.last.Index >= from {
		s.last = id
	}
}

// HasStamp reports whether any leader has stamped the log that this replica holds.
func (s *Stopwatch) HasStamp() bool { return s.stamped }

// Stamp returns the reading for a new entry of term. A group's first is its group time.
func (s *Stopwatch) Stamp(term uint64, groupTime int64) int64 {
	if !s.stamped && s.pending == 0 {
		s.offset = s.offsetOf(groupTime)
	}
	s.pending = term
	return s.Now()
}

// StopLeading says that the replica stamps no more entries, and holds all that it has stamped.
func (s *Stopwatch) StopLeading() { s.pending = 0 }

// Report returns the reading, and the entry that it goes on from.
func (s *Stopwatch) Report() message.Stopwatch {
	return message.Stopwatch{Last: s.last, Reading: s.Now()}
}

// Hear takes in a report, however long it was on the way.
func (s *Stopwatch) Hear(m message.Stopwatch) {
	if s.pending == 0 && s.stamped && m.Last == s.last {
		s.offset = max(s.offset, s.offsetOf(m.Reading))
	}
}

// Save returns the report in the form that outlasts the process, but not the machine's boot.
func (s *Stopwatch) Save() disk.Stopwatch {
	if s.now.Boot == 0 || !s.stamped {
		return disk.Stopwatch{}
	}
	return disk.Stopwatch{Term: s.last.Term, Index: s.last.Index, Boot: s.now.Boot, Uptime: s.now.Uptime - s.Now()}
}

// Load is Hear for what an earlier process has saved.
func (s *Stopwatch) Load(saved disk.Stopwatch) {
	if saved.Boot != 0 && saved.Boot == s.now.Boot {
		s.Hear(message.Stopwatch{Last: message.EntryID{Term: saved.Term, Index: saved.Index}, Reading: s.now.Uptime - saved.Uptime})
	}
}
