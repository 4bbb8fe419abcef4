package grouptime

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Stopwatch is one replica's knowledge of the clock by which keys expire.
// Leaders stamp its reading, in milliseconds, into every entry.
//
// No key expires early if, from one entry to the next, the stopwatch gains no
// more than the time that has really passed. So:
//  1. Within a term it runs by the leader's monotonic clock.
//  2. A new leader goes on from the last entry in its log, and adds the time for
//     which it has held that entry. That time began after the entry was stamped.
//  3. Rule 2 misses a power cut. So each voter reports where the last leader's
//     stopwatch would stand now, counting any time in which the voter was down by
//     its own wall clock. The new leader adds what a majority of the reports
//     has reached, which is no more than one right clock says.
type Stopwatch struct {
	w    *world.World
	self cluster.ReplicaID

	offset time.Duration // the reading, less our monotonic time
	led    uint64        // the latest term that this replica has resumed the stopwatch in

	lastTerm uint64 // of the last entry in the log that has a stamp
	last     kv.Stamp

	reports map[cluster.ReplicaID]*report // this replica's too
}

// A report follows the stopwatch of one term's leader, as one replica sees it.
type report struct {
	term uint64
	Estimate
}

// NewStopwatch returns the stopwatch of replica self, given what its disk holds.
func NewStopwatch(w *world.World, self cluster.ReplicaID, saved disk.Stopwatch) *Stopwatch {
	s := &Stopwatch{w: w, self: self, reports: map[cluster.ReplicaID]*report{self: {}}}
	if saved.Term != 0 {
		const rounding = 1 // of the wall clock to whole milliseconds
		s.Hear(self, message.Stopwatch{Term: saved.Term, Reading: w.Now.Wall - saved.Started - rounding})
	}
	return s
}

// Now returns the reading by rules 1 and 2.
func (s *Stopwatch) Now() int64 { return (s.offset + s.w.Now.Elapsed).Milliseconds() }

func (s *Stopwatch) set(reading int64) {
	s.offset = time.Duration(reading)*time.Millisecond - s.w.Now.Elapsed
}

// Hold says that the log now ends with an entry of term, or a snapshot, that has stamp.
func (s *Stopwatch) Hold(term uint64, stamp kv.Stamp) {
	s.lastTerm, s.last = term, stamp
	if term != s.led {
		s.set(stamp.Reading())
	}
}

// Hear takes in a replica's report. This replica's own are the readings that its leader sends.
func (s *Stopwatch) Hear(from cluster.ReplicaID, m message.Stopwatch) {
	r := s.reports[from]
	if m.Reading <= 0 || r != nil && m.Term < r.term {
		return
	}
	if r == nil || m.Term > r.term {
		r = &report{term: m.Term}
		s.reports[from] = r
	}
	r.Observe(m.Reading, s.w.Now, 5*s.w.ElectionTimeout)
}

// Report returns this replica's report.
func (s *Stopwatch) Report() message.Stopwatch {
	own := s.reports[s.self]
	return message.Stopwatch{Term: own.term, Reading: own.At(s.w.Now)}
}

// Save returns the report in the form that outlasts a restart.
func (s *Stopwatch) Save() disk.Stopwatch {
	own := s.Report()
	if own.Reading <= 0 {
		return disk.Stopwatch{}
	}
	return disk.Stopwatch{Term: own.Term, Started: s.w.Now.Wall - own.Reading}
}

// Resumed reports whether Resume has been called for term.
func (s *Stopwatch) Resumed(term uint64) bool { return s.led == term }

// Resume applies rule 3, before the leader of term stamps its first entry at groupTime.
//
// A report from before the last entry's term does not count: an election since
// may have lost time, and keys have been given deadlines without it. Nor does one that
// rule 2 shows to be wrong, as from a clock that was set back. If fewer than a majority
// are left, the least is taken. Group time sets a second limit, so that a key ends
// early only if both kinds of evidence are wrong.
func (s *Stopwatch) Resume(term uint64, members cluster.Members, groupTime int64) {
	var readings []int64
	plausible := max(s.Now()-s.w.ElectionTimeout.Milliseconds(), 1)
	for m := range members.Voters() {
		if r := s.reports[m.Replica]; r != nil && r.term >= s.lastTerm && r.At(s.w.Now) >= plausible {
			readings = append(readings, r.At(s.w.Now))
		}
	}
	slices.Sort(readings)

	reached := s.last.Reading() + groupTime - s.last.Time
	if len(readings) > 0 {
		reached = min(reached, readings[max(len(readings)-members.Majority(), 0)])
	}
	if reached > s.Now() {
		s.set(reached)
	}
	s.led = term
	s.reports[s.self] = &report{term, Estimate{offset: s.offset}}
}
