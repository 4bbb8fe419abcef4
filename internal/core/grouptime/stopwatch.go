package grouptime

import (
	"math"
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
//  3. Rule 2 misses a power cut. So each voter reports where the stopwatch would
//     stand if it had run on, counting any time in which the voter was down by its
//     own wall clock. The new leader adds what a majority of the reports has
//     reached, which is no more than one right clock says; and no more than group
//     time has gained, so that both kinds of evidence must be wrong to do harm.
//  4. Time that has been lost must not be added later, since keys have been given
//     deadlines without it. So a leader that may have lost an election timeout
//     or more begins a new epoch. The report of a voter that has not heard the last leader
//     counts as far as it confirms a later one. Otherwise an election timeout is taken
//     off it, and if it is from an earlier epoch it adds nothing.
//  5. A reading that was long on the way makes a low report, which would hide an outage.
//     So each message echoes its receiver's clock, which bounds the delay. A low report
//     cannot lower the result if its delay may be the cause.
//  6. A voter that has stayed up needs no wall clock for its report. The new leader adds
//     no more than any such report allows, however many voters say that they were down for longer.
//  7. A leader's clocks may have stood still, and its entries then have deadlines without that
//     time. So a voter takes an entry only once its own report lacks that time too.
//     It learns of that from the leader's reading or, for a tail, from the sender's report.
//  8. The report of a voter that was away still has that time, and so has the leader's if its
//     clock is set right while it is down. So a voter says how much it has given up, until every
//     member has caught up. By that much its report may lower the result, however many are higher.
//     So may any other, since its own clock may have jumped ahead and the paused leader knows of no pause.
//  9. If that leader restarts before anyone else has its entries, no report knows of the pause.
//     So a leader that is known to have brought such writes into its term adds only what it has measured
//     without a wall clock, and nothing if it has heard a later leader.
//  10. A wall clock may jump ahead while its voter is down. If the machine has stayed up,
//     the voter counts that time by the machine's time since boot instead.
//  11. That clock stands still with the others, so it lacks the pause of rule 9. So a restarted voter that has it
//     counts as having stayed up. So does one that has led or heard a leader since it started, though it has not rejoined.
//     Its report says so. A leader with writes that may not have committed applies this even before its own vote is saved.
//  12. A later leader may have counted such a pause, if it lacks those entries. They can still commit.
//     So a voter with writes that may not have committed takes no higher reading from a later leader, until it has an entry of that term.
type Stopwatch struct {
	w    *world.World
	self cluster.ReplicaID

	offset   time.Duration // the reading, less our monotonic time
	last     kv.Stamp      // of the last entry in the log that has one
	lastTerm uint64

	led  uint64 // the latest term that this replica has resumed the stopwatch in
	skew int64  // our wall clock less the reading, when it last led

	reports  map[cluster.ReplicaID]*report // this replica's too
	followed message.Stopwatch             // the leader's latest reading that this replica's report has gone on from
	heard    world.Now                     // when it came
	loss     loss
	measured bool // this replica's report rests on no wall clock

	slow slowSpell
}

// A slowSpell is a time in which the readings that came were all about equally old.
type slowSpell struct {
	age   int64         // of the first of them, in milliseconds
	since time.Duration // the running time when that came
}

// A loss measures what rule 8 reports. It rests on the wall clock only for the time before the replica started.
type loss struct {
	saved         int64         // before this start, in milliseconds
	highest, next time.Duration // of the offsets of leaders' readings, and of the report at the start; next is only of those from since on
	latest        time.Duration // the offset of the latest reading
	reading       int64         // that reading
	since         int64         // the reading that was the latest when Settle last forgot any
	index         uint64        // of an entry that was stamped after since, or 0 until the log has one
}

func (l *loss) observe(reading int64, offset time.Duration) {
	l.highest, l.next = max(l.highest, offset), max(l.next, offset)
	l.latest, l.reading = offset, reading
}

// A report follows the stopwatch as one replica sees it.
type report struct {
	epoch, term uint64 // of the last leader that it has heard
	Estimate
	most time.Duration // what the estimate's offset would be at most, had no message been delayed

	stayedUp bool  // it rests on no wall clock; see rules 6 and 11
	lost     int64 // see rule 8
}

// slack returns the most, in milliseconds, by which r is behind.
func (r *report) slack() int64 { return max(r.most-r.offset, 0).Milliseconds() }

// NewStopwatch returns the stopwatch of replica self, given what its disk holds.
func NewStopwatch(w *world.World, self cluster.ReplicaID, saved disk.Stopwatch) *Stopwatch {
	s := &Stopwatch{w: w, self: self, reports: map[cluster.ReplicaID]*report{self: {}}, loss: loss{saved: saved.Lost}}
	if saved.Epoch != 0 {
		const rounding = 1 // of the clocks to whole milliseconds
		reading := w.Now.Wall - saved.Started - rounding
		if saved.Boot != 0 && saved.Boot == w.Now.Boot {
			reading, s.measured = w.Now.Uptime-saved.Uptime-rounding, true
		}
		s.Hear(self, message.Stopwatch{Epoch: saved.Epoch, Term: saved.Term, Reading: reading, Slack: saved.Slack, Echo: w.Now.Wall})
		s.loss.highest = s.reports[self].offset // the first reading that it hears may already lack a pause
	} else {
		// The stopwatch began at group time, so all that it lacks of the wall clock may be a pause.
		s.loss.highest = time.Duration(w.Now.Wall)*time.Millisecond - w.Now.Elapsed
	}
	return s
}

// BeganEmpty says that the replica has lost its past, or has none. Its machine may be
// new, and its clock not yet set. So by rule 8 it may have given up any time.
func (s *Stopwatch) BeganEmpty() { s.loss.saved = unbounded }

// Now returns the reading by rules 1 and 2.
func (s *Stopwatch) Now() int64 { return (s.offset + s.w.Now.Elapsed).Milliseconds() }

func (s *Stopwatch) set(reading int64) {
	s.offset = time.Duration(reading)*time.Millisecond - s.w.Now.Elapsed
}

// tolerance is the most, in milliseconds, by which readings may differ because of delays alone.
func (s *Stopwatch) tolerance() int64 { return s.w.ElectionTimeout.Milliseconds() }

// Hold says that the log now ends with an entry of term, or a snapshot, that has stamp.
func (s *Stopwatch) Hold(term uint64, stamp kv.Stamp) {
	s.last, s.lastTerm = stamp, term
	if term != s.led {
		s.set(stamp.Reading())
	}
}

// HasStamp reports whether any leader has stamped the log that this replica holds.
func (s *Stopwatch) HasStamp() bool { return s.last.Time != 0 }

// Hear takes in a replica's report. This replica's own are the readings that its leaders send.
//
// An election may lose a message's delay, so a later term's reading replaces one that
// is a little ahead. If no delay explains the gap between two readings, a clock has
// jumped, and the one that came last replaces the other. A later term may have an earlier
// epoch, if its leader never heard of the other. Its readings count all the same.
func (s *Stopwatch) Hear(from cluster.ReplicaID, m message.Stopwatch) {
	if m.Reading <= 0 && from != s.self {
		delete(s.reports, from) // it has lost its disk, so its earlier report may be of any age
	}
	r := s.reports[from]
	if m.Reading <= 0 || r != nil && m.Term < r.term {
		return
	}
	least := time.Duration(m.Reading)*time.Millisecond - s.w.Now.Elapsed
	most := least + time.Duration(min(m.Slack+s.age(m), unbounded))*time.Millisecond
	switch {
	case r == nil || m.Epoch != r.epoch || most < r.offset-s.w.ElectionTimeout || least > r.most+s.w.ElectionTimeout:
		r = &report{epoch: m.Epoch, term: m.Term, most: most}
		s.reports[from] = r
	case m.Term > r.term && r.At(s.w.Now)-m.Reading <= s.tolerance():
		r.term, r.Estimate = m.Term, Estimate{}
	}
	r.most = min(r.most, most)
	r.Observe(m.Reading, s.w.Now, 25*s.w.ElectionTimeout)
}

// HearVoter is Hear for a standing or a vote. A sender that has rejoined has heard a leader since it started.
func (s *Stopwatch) HearVoter(from cluster.ReplicaID, m message.Stopwatch, doubt message.Doubt) {
	s.Hear(from, m)
	if r := s.reports[from]; r != nil {
		r.stayedUp, r.lost = !doubt.Restarted() || m.Measured, m.Lost
		s.goOnFrom(r, m) // rule 7 may have lowered it
	}
}

// Follow is Hear for a leader's reading. It reports whether rule 7 allows the entries that came with it.
//
// A reading that is behind the report was long on the way, or its leader's clocks have stood
// still. The echo cannot tell which, since it has stood still too. If the gap is small, the report
// gives it up, and a timely reading brings it back. A large one could make holds that much late.
// So the entries must come again, with a fresh echo, which lets Hear decide.
// So they must if the first reading since the start may have been held up, since there is no sure report to compare it with.
func (s *Stopwatch) Follow(m message.Stopwatch) (takeEntries bool) {
	if m.Reading > 0 && s.followed.Reading == 0 && s.heldUp(m) {
		return false
	}
	s.Hear(s.self, m)
	own := s.reports[s.self]
	overtaken := m.Term == s.followed.Term && m.Reading < s.followed.Reading
	if m.Reading <= 0 || m.Term < own.term || overtaken {
		return true
	}
	if !s.goOnFrom(own, m) {
		return false
	}
	s.followed, s.heard, s.measured = m, s.w.Now, true
	s.loss.observe(m.Reading, own.offset)
	return true
}

// heldUp reports whether m may have been over two election timeouts on the way. A link that is always
// so slow must not keep entries out. So an age is excused once readings have had it for that long.
func (s *Stopwatch) heldUp(m message.Stopwatch) bool {
	age, allowed := s.age(m), 2*s.tolerance()
	if age <= allowed {
		return false
	}
	if age > s.slow.age+allowed || age < s.slow.age-allowed {
		s.slow = slowSpell{age, s.w.Now.Running}
	}
	return age > s.w.Since(s.slow.since).Milliseconds()+allowed
}

// Ahead reports whether following m would raise this replica's report.
func (s *Stopwatch) Ahead(m message.Stopwatch) bool {
	return m.Reading > s.reports[s.self].At(s.w.Now)
}

// slightDelay is the most, in milliseconds, that a report gives up at once for this replica's own pause.
const slightDelay = 50

// WaitedInPause reports whether m is probably behind only because this replica was paused.
// If the report went on from m, and no later reading came, holds would end late by that pause.
// So the caller neither follows m nor takes its entries yet. Once a later reading has overtaken m, they cost nothing.
func (s *Stopwatch) WaitedInPause(m message.Stopwatch) bool {
	if m.Reading <= 0 || !s.JustWoke() {
		return false
	}
	gap := s.reports[s.self].At(s.w.Now) - m.Reading
	return min(gap, s.age(m)) > slightDelay
}

// JustWoke reports whether this replica has been paused since it last followed a reading,
// and has run for less than an election timeout since that reading.
func (s *Stopwatch) JustWoke() bool {
	ran := s.w.Since(s.heard.Running)
	return s.followed.Reading != 0 && s.w.Now.Elapsed-s.heard.Elapsed > ran && ran < s.w.ElectionTimeout
}

// FollowTail applies rule 7 to the entries that another voter passes on while there is no leader.
// Both have stayed up, so this replica's report falls to what rule 6 takes from the sender's.
func (s *Stopwatch) FollowTail(from cluster.ReplicaID) {
	own, sender := s.reports[s.self], s.reports[from]
	if sender == nil || !sender.stayedUp {
		return
	}
	gap := time.Duration(own.At(s.w.Now)-s.allowedBy(sender)) * time.Millisecond
	if gap > 0 {
		own.Estimate, own.most = Estimate{offset: own.offset - gap}, own.most-gap
	}
}

// Settle says that every member's log reaches settled, and that this replica's ends at last.
// Only an entry's stamp shows which readings its holders have heard, since this replica's log may be far behind.
func (s *Stopwatch) Settle(settled, last uint64) {
	l := &s.loss
	switch {
	case l.reading == 0: // it has heard no leader since it started
	case l.since == 0:
		l.since = l.reading
	case l.index == 0 && s.last.Reading() > l.since:
		l.index = last
	case l.index != 0 && settled >= l.index:
		l.saved, l.highest, l.next = 0, l.next, l.latest
		l.since, l.index = l.reading, 0
	}
}

// goOnFrom makes m the reading of r, unless m is from an earlier leader or over two election timeouts behind.
func (s *Stopwatch) goOnFrom(r *report, m message.Stopwatch) bool {
	if m.Epoch != r.epoch || m.Term < r.term || r.At(s.w.Now)-m.Reading > 2*s.tolerance() {
		return false
	}
	r.term, r.Estimate = m.Term, Estimate{offset: time.Duration(m.Reading)*time.Millisecond - s.w.Now.Elapsed}
	return true
}

// unbounded is the slack of a reading that may be of any age: a year, in milliseconds.
const unbounded = 365 * 24 * 3600 * 1000

// age returns the longest, in milliseconds, that m can have been on the way.
func (s *Stopwatch) age(m message.Stopwatch) int64 {
	age := s.w.Now.Wall - m.Echo
	if age < -s.tolerance() { // our clock has been set back
		return unbounded
	}
	return max(age, 0)
}

// Report returns this replica's report.
func (s *Stopwatch) Report() message.Stopwatch {
	own := s.reports[s.self]
	lost := s.loss.saved + max(s.loss.highest-own.offset, 0).Milliseconds()
	return message.Stopwatch{Epoch: own.epoch, Term: own.term, Reading: own.At(s.w.Now), Slack: own.slack(), Lost: lost, Measured: s.measured}
}

// Save returns the report in the form that outlasts a restart.
func (s *Stopwatch) Save() disk.Stopwatch {
	own := s.Report()
	if own.Reading <= 0 {
		return disk.Stopwatch{}
	}
	now := s.w.Now
	saved := disk.Stopwatch{Epoch: own.Epoch, Term: own.Term, Started: now.Wall - own.Reading, Slack: own.Slack, Lost: own.Lost}
	if now.Boot != 0 && s.measured {
		saved.Boot, saved.Uptime = now.Boot, now.Uptime-own.Reading
	}
	return saved
}

// MeasuredOutage reports whether this replica's report rests on no wall clock.
// Either rule 10 gave it, or the replica has led or heard a leader since it started.
func (s *Stopwatch) MeasuredOutage() bool { return s.measured }

// CountAsStayedUp applies rule 11 to the next call of Resume.
func (s *Stopwatch) CountAsStayedUp() { s.reports[s.self].stayedUp = true }

// Resumed reports whether Resume has been called for term.
func (s *Stopwatch) Resumed(term uint64) bool { return s.led == term }

// Resume applies rules 3 to 6 and 8, before the leader of term stamps its first entry at groupTime.
// undated says that rule 9 applies.
func (s *Stopwatch) Resume(term uint64, members cluster.Members, groupTime int64, undated bool) {
	var (
		reports []*report
		epoch   uint64
	)
	for m := range members.Voters() {
		if r := s.reports[m.Replica]; r != nil && r.epoch != 0 {
			reports, epoch = append(reports, r), max(epoch, r.epoch)
		}
	}
	byGroupTime := s.last.Reading() + groupTime - s.last.Time
	limit := byGroupTime
	if undated {
		limit = min(limit, s.measuredReading())
	}
	for _, r := range reports {
		if r.stayedUp {
			limit = min(limit, s.allowedBy(r))
		}
	}
	if reached := s.lessLost(s.reached(reports, epoch, members.Majority(), limit), reports); reached > s.Now() {
		s.set(reached)
	}

	disputed, agreeing := byGroupTime-s.Now() >= s.tolerance(), 0
	for _, r := range reports {
		switch ahead := r.At(s.w.Now) - s.Now(); {
		case ahead >= s.tolerance():
			disputed = disputed || r.epoch == epoch
		case ahead > -s.tolerance():
			agreeing++
		}
	}
	if epoch == 0 || disputed && agreeing < members.Majority() {
		epoch++
	}
	s.led, s.skew, s.measured = term, s.w.Now.Wall-s.Now(), true
	s.reports[s.self] = &report{epoch: epoch, term: term, Estimate: Estimate{offset: s.offset}, most: s.offset}
	s.loss.observe(s.Now(), s.offset)
}

// measuredReading returns the limit that rule 9 sets. A report that goes on from the leader that
// stamped the last entry, and rests on no wall clock, lacks any pause that the entry lacks.
func (s *Stopwatch) measuredReading() int64 {
	if own := s.reports[s.self]; s.measured && own.term == s.lastTerm {
		return own.At(s.w.Now)
	}
	return s.Now()
}

// lessLost returns reached, less what rule 8 takes off.
func (s *Stopwatch) lessLost(reached int64, reports []*report) int64 {
	var measured int64 // the most that any voter has given up, leaving out those that cannot tell
	for _, r := range reports {
		if r.lost < unbounded {
			measured = max(measured, r.lost)
		}
	}
	least := reached
	for _, r := range reports {
		least = min(least, s.lowerTo(reached, r, r.At(s.w.Now), r.lost), s.lowerTo(reached, r, s.allowedBy(r), measured))
	}
	return least
}

// lowerTo lowers reached towards reading, which is from r, by at most lost. It leaves it if r's clock
// was set back and lost is more than has passed since the last entry. No pause explains either.
func (s *Stopwatch) lowerTo(reached int64, r *report, reading, lost int64) int64 {
	if s.setBack(r.At(s.w.Now), r) && lost > reached-s.last.Reading()+s.tolerance() {
		return reached
	}
	return max(reading, reached-lost)
}

// setBack reports whether rule 2 shows that the clock behind reading, which is from r, was set back.
func (s *Stopwatch) setBack(reading int64, r *report) bool {
	return reading+r.slack() < s.Now()-2*s.tolerance()
}

// allowedBy returns the limit that rule 6 takes from r. A small slack is left out, so that holds end a little late and not a little early.
func (s *Stopwatch) allowedBy(r *report) int64 {
	if r.slack() <= 3*s.tolerance() {
		return r.At(s.w.Now)
	}
	return r.At(s.w.Now) + r.slack()
}

// reached returns the reading, up to limit, that the reports support. One counts for nothing
// if rule 2 shows that its clock was set back, and by rule 5 it may not lower the result.
func (s *Stopwatch) reached(reports []*report, epoch uint64, majority int, limit int64) int64 {
	highest := s.Now()
	for _, r := range reports {
		highest = max(highest, min(s.countsFor(r, reports, epoch), limit))
	}
	var all, timely []int64
	for _, r := range reports {
		reading := s.countsFor(r, reports, epoch)
		if s.setBack(reading, r) {
			continue
		}
		all = append(all, reading)
		// A small gap costs little, and rule 4 may have widened it.
		if gap := highest - reading; gap <= 4*s.tolerance() || gap > r.slack()+2*s.tolerance() {
			timely = append(timely, reading)
		}
	}
	if len(all) == 0 {
		return limit
	}
	return min(max(reachedBy(majority, all), reachedBy(majority, timely)), highest, limit)
}

// reachedBy returns what n of the readings have reached, or the least if there are fewer. None sets no limit.
func reachedBy(n int, readings []int64) int64 {
	if len(readings) == 0 {
		return math.MaxInt64
	}
	slices.Sort(readings)
	return readings[max(len(readings)-n, 0)]
}

// countsFor returns r's reading, less what rule 4 takes off.
func (s *Stopwatch) countsFor(r *report, all []*report, epoch uint64) int64 {
	reading := r.At(s.w.Now)
	if r.epoch == epoch && r.term >= s.lastTerm {
		return reading
	}
	for _, o := range all {
		later := o.epoch == epoch && (r.epoch < epoch || o.term >= s.lastTerm)
		if later && (o.offset-r.offset).Abs() < 5*s.w.ElectionTimeout {
			return min(reading, o.At(s.w.Now))
		}
	}
	if r.epoch == epoch {
		return reading - s.tolerance()
	}
	return s.Now()
}

// Lead returns the leader's reading, for its messages.
func (s *Stopwatch) Lead() message.Stopwatch {
	return message.Stopwatch{Epoch: s.reports[s.self].epoch, Term: s.led, Reading: s.Now()}
}

// MayHaveStopped reports whether the leader's wall clock has jumped ahead of its monotonic
// one since the last call. That is how a suspended machine looks from inside.
func (s *Stopwatch) MayHaveStopped() bool {
	before := s.skew
	s.skew = s.w.Now.Wall - s.Now()
	return s.skew-before > s.tolerance()
}
