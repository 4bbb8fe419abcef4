package grouptime

import (
	"cmp"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestWhatANewLeaderAddsToTheStopwatch(t *testing.T) {
	const last, lastTime, held = 1_000_000, 5_000_000, 100
	type report struct {
		epoch uint64
		added int64
	}
	for name, c := range map[string]struct {
		reports   []report
		groupTime int64 // since the last entry
		want      report
	}{
		"what a majority has reached":               {[]report{{4, 500}, {4, 9000}, {4, 600}, {4, 9000}, {4, 0}}, 9000, report{4, 600}},
		"the least of a bare majority":              {[]report{{4, 9000}, {4, 500}, {4, 9000}}, 9000, report{5, 500}},
		"nothing from reports of older epochs":      {[]report{{3, 8000}, {4, 20_000}, {4, 500}, {3, 8000}}, 20_000, report{5, held}},
		"unless the latest agrees":                  {[]report{{3, 5000}, {4, 5000}, {3, 5000}}, 9000, report{4, 5000}},
		"nothing from a clock that was set back":    {[]report{{4, 500}, {4, -9000}, {4, 500}}, 9000, report{5, 500}},
		"no more than group time has gained":        {[]report{{4, 9000}, {4, 9000}, {4, 9000}}, 500, report{5, 500}},
		"by group time, if there are no reports":    {nil, 500, report{1, 500}},
		"at least the time for which it has waited": {[]report{{4, 0}, {4, 0}, {4, 0}}, 0, report{4, held}},
	} {
		w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second}}
		members := cluster.Founders([]cluster.NodeID{1, 2, 3, 4, 5})
		s := NewStopwatch(w, members.List[0].Replica, disk.Stopwatch{})
		s.Hold(7, kv.Stamp{Time: lastTime, Stopwatch: last})
		w.Now.Elapsed += held * time.Millisecond
		for i, r := range c.reports {
			s.Hear(members.List[i].Replica, message.Stopwatch{Epoch: r.epoch, Term: 7, Reading: last + r.added})
		}
		s.Resume(8, members, lastTime+c.groupTime, false)
		if got := s.Lead(); (report{got.Epoch, got.Reading - last}) != c.want {
			t.Errorf("%s: added %d ms in epoch %d, want %+v", name, got.Reading-last, got.Epoch, c.want)
		}
	}
}

func TestVotersThatHaveNotHeardTheLastLeaderDoNotAddWhatItLost(t *testing.T) {
	const last, outage, lost = 1_000_000, 5000, 900
	w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second}}
	members := cluster.Founders([]cluster.NodeID{1, 2, 3})
	s := NewStopwatch(w, members.List[0].Replica, disk.Stopwatch{})
	s.Hold(7, kv.Stamp{Time: last, Stopwatch: last})
	s.Hear(members.List[0].Replica, message.Stopwatch{Epoch: 1, Term: 7, Reading: last + outage})
	for _, m := range members.List[1:] {
		s.Hear(m.Replica, message.Stopwatch{Epoch: 1, Term: 6, Reading: last + outage + lost})
	}
	s.Resume(8, members, last+outage+lost, false)
	if added := s.Now() - last; added > outage || added < outage-1000 {
		t.Errorf("added %d ms, of an outage of %d", added, outage)
	}
}

func TestTheReportOfAVoterThatHasLostItsDiskIsVoid(t *testing.T) {
	const last, outage = 1_000_000, 5000
	w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second}}
	members := cluster.Founders([]cluster.NodeID{1, 2, 3})
	self, wiped := members.List[0].Replica, members.List[1].Replica
	s := NewStopwatch(w, self, disk.Stopwatch{})
	s.Hold(7, kv.Stamp{Time: last, Stopwatch: last})
	s.Hear(self, message.Stopwatch{Epoch: 1, Term: 7, Reading: last + outage})
	s.Hear(wiped, message.Stopwatch{Epoch: 1, Term: 7, Reading: last})
	s.Hear(wiped, message.Stopwatch{})
	s.Resume(8, members, last+outage, false)
	if added := s.Now() - last; added != outage {
		t.Errorf("added %d ms, of an outage of %d", added, outage)
	}
}

// No time has passed. Group time and the leader's own report are an hour ahead.
func TestOneElectorAloneAddsNoTime(t *testing.T) {
	const last, hour, none = 10_000_000, 3_600_000, -10_000_000
	for name, added := range map[string][]int64{
		"three electors, two votes late; two others right":   {hour, -3000, -3000, 0, 0},
		"three electors, one blank, one set back; two right": {hour, none, -hour, 0, 0},
		"control: votes on time":                             {hour, 0, 0, 0, 0},
	} {
		w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second}}
		members := cluster.Founders([]cluster.NodeID{1, 2, 3, 4, 5})
		l := members.List
		s := NewStopwatch(w, l[0].Replica, disk.Stopwatch{})
		s.Hold(7, kv.Stamp{Time: last, Stopwatch: last})
		for i, a := range added {
			s.Hear(l[i].Replica, message.Stopwatch{Epoch: 1, Term: 7, Reading: last + a})
		}
		s.Resume(8, members, last+hour, false)
		if got := s.Now() - last; got != 0 {
			t.Errorf("%s: added %d ms", name, got)
		}
	}
}

// Three of five voters report. The leader's own report and group time say that a minute has passed.
func TestALowReportCountsUnlessItsDelayExplainsIt(t *testing.T) {
	const last, wall, minute = 10_000_000, 50_000_000, 60_000
	for name, c := range map[string]struct {
		low  message.Stopwatch
		want int64
	}{
		"it came at once":                    {message.Stopwatch{Reading: last, Echo: wall}, 0},
		"it was a minute on the way":         {message.Stopwatch{Reading: last, Echo: wall - minute}, minute},
		"its sender's reading was":           {message.Stopwatch{Reading: last, Slack: minute, Echo: wall}, minute},
		"the same, from the leader before":   {message.Stopwatch{Term: 6, Reading: last - 5, Slack: minute, Echo: wall}, minute},
		"it may be of any age":               {message.Stopwatch{Reading: last}, minute},
		"it was late, but not by so much":    {message.Stopwatch{Reading: last - 5000, Echo: wall - 5000}, 0},
		"it was late by three seconds less":  {message.Stopwatch{Reading: last, Echo: wall - minute + 3000}, 0},
		"our clock was set back since":       {message.Stopwatch{Reading: last, Echo: wall + minute}, minute},
		"it is no later than an election is": {message.Stopwatch{Reading: last + minute - 900}, minute - 900},
	} {
		w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second}, Now: world.Now{Wall: wall}}
		members := cluster.Founders([]cluster.NodeID{1, 2, 3, 4, 5})
		l := members.List
		s := NewStopwatch(w, l[0].Replica, disk.Stopwatch{Epoch: 1, Term: 7, Started: wall - last - minute - 1})
		s.Hold(7, kv.Stamp{Time: last, Stopwatch: last})
		c.low.Epoch, c.low.Term = 1, cmp.Or(c.low.Term, 7)
		s.Hear(l[1].Replica, c.low)
		s.Hear(l[2].Replica, c.low)
		s.Resume(8, members, last+minute, false)
		if got := s.Now() - last; got != c.want {
			t.Errorf("%s: added %d ms, want %d", name, got, c.want)
		}
	}
}

func TestAReplicaRemembersHowLateItsReadingMayBe(t *testing.T) {
	const self, reading, wall = 1, 10_000_000, 50_000_000
	w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second}, Now: world.Now{Wall: wall}}
	s := NewStopwatch(w, self, disk.Stopwatch{})
	s.Hear(self, message.Stopwatch{Epoch: 1, Term: 7, Reading: reading, Echo: wall - 3000})
	s = NewStopwatch(w, self, s.Save())
	if got := s.Report().Slack; got != 3000 {
		t.Errorf("after a late reading and a restart, the slack is %d ms", got)
	}
	s.Hear(self, message.Stopwatch{Epoch: 1, Term: 7, Reading: reading + 2990, Echo: wall - 20})
	if got := s.Report().Slack; got > 20 {
		t.Errorf("after a fresh reading, the slack is %d ms", got)
	}
}

func TestAClockThatWasSetBackDoesNotVouchForALateReading(t *testing.T) {
	const self, reading, wall, hour = 1, 10_000_000, 50_000_000, 3_600_000
	late := message.Stopwatch{Epoch: 1, Term: 7, Reading: reading - 3000, Echo: wall - 3000}
	setBack := message.Stopwatch{Epoch: 1, Term: 7, Reading: reading - hour, Echo: wall}
	for _, order := range [][]message.Stopwatch{{late, setBack}, {setBack, late}} {
		w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second}, Now: world.Now{Wall: wall}}
		s := NewStopwatch(w, self, disk.Stopwatch{})
		for _, m := range order {
			s.Hear(self, m)
		}
		if got := s.Report(); got.Reading != order[1].Reading || got.Slack != wall-order[1].Echo {
			t.Errorf("after %+v, the report is %+v", order, got)
		}
	}
}

// The last leader lost 700 ms, and so did group time. Two voters did not hear it, and their round trips are slow.
func TestOnlyARightClockConfirmsAReportFromTheLeaderBefore(t *testing.T) {
	const last, wall, outage, lost, hour = 10_000_000, 50_000_000, 9000, 700, 3_600_000
	for own, want := range map[int64]int64{outage: outage, hour: outage + lost - 1000} {
		w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second}, Now: world.Now{Wall: wall}}
		members := cluster.Founders([]cluster.NodeID{1, 2, 3})
		s := NewStopwatch(w, members.List[0].Replica, disk.Stopwatch{})
		s.Hold(7, kv.Stamp{Time: last, Stopwatch: last})
		s.Hear(members.List[0].Replica, message.Stopwatch{Epoch: 1, Term: 7, Reading: last + own, Echo: wall})
		for _, m := range members.List[1:] {
			s.Hear(m.Replica, message.Stopwatch{Epoch: 1, Term: 6, Reading: last + outage + lost, Echo: wall - 500})
		}
		s.Resume(8, members, last+outage+lost+10, false)
		if got := s.Now() - last; got != want {
			t.Errorf("with its own report at %d, the leader added %d ms, want %d", own, got, want)
		}
	}
}

// The leader of term 7 lost time that a late message from term 6 still has, or a clock has jumped between them.
func TestAReadingFromAnEarlierTermIsIgnored(t *testing.T) {
	const self, reading, wall, hour = 1, 10_000_000, 50_000_000, 3_600_000
	for _, ahead := range []int64{900, hour, -hour} {
		w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second}, Now: world.Now{Wall: wall}}
		s := NewStopwatch(w, self, disk.Stopwatch{})
		s.Hear(self, message.Stopwatch{Epoch: 1, Term: 7, Reading: reading, Echo: wall})
		s.Hear(self, message.Stopwatch{Epoch: 1, Term: 6, Reading: reading + ahead, Echo: wall})
		want := message.Stopwatch{Epoch: 1, Term: 7, Reading: reading, Lost: wall - reading} // it began with no report
		if got := s.Report(); got != want {
			t.Errorf("after a reading that is %d ms ahead, the report is %+v, want %+v", ahead, got, want)
		}
	}
}

func TestTheTimeSinceBootMeasuresAnOutageOnlyOnTheSameBoot(t *testing.T) {
	const reading = 1_000_000
	for name, c := range map[string]struct {
		before, after uint64 // the boots
		wall, uptime  int64  // what each clock gains
		want          int64
	}{
		"an ordinary restart":           {7, 7, 500, 500, 500},
		"a wall clock that jumps ahead": {7, 7, 9000, 500, 500},
		"a wall clock that is set back": {7, 7, -9000, 500, 500},
		"another boot, or machine":      {7, 8, 9000, 500, 9000},
		"a record without a boot":       {0, 7, 9000, 500, 9000},
		"a system that cannot tell":     {0, 0, 9000, 0, 9000},
	} {
		w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second}}
		w.Now = world.Now{Wall: 5_000_000, Uptime: 3000, Boot: c.before}
		s := NewStopwatch(w, 1, disk.Stopwatch{})
		s.Follow(message.Stopwatch{Epoch: 4, Term: 7, Reading: reading, Echo: w.Now.Wall})
		saved := s.Save()
		w.Now = world.Now{Wall: w.Now.Wall + c.wall, Uptime: w.Now.Uptime + c.uptime, Boot: c.after}
		const rounding = 1
		if got := NewStopwatch(w, 1, saved).Report().Reading - reading + rounding; got != c.want {
			t.Errorf("%s: counted %d ms, want %d", name, got, c.want)
		}
	}
}

// Otherwise one clock that was set back in a power cut could hide that outage, after a further restart.
func TestAReportFromTheWallClockDoesNotPassForMeasuredAfterARestart(t *testing.T) {
	w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second}}
	w.Now = world.Now{Wall: 5_000_000, Uptime: 3000, Boot: 8}
	s := NewStopwatch(w, 1, disk.Stopwatch{Epoch: 4, Term: 7, Started: 1000, Boot: 7})
	if s.MeasuredOutage() || NewStopwatch(w, 1, s.Save()).MeasuredOutage() {
		t.Error("an outage across two boots counts as measured")
	}
	s.Follow(message.Stopwatch{Epoch: 4, Term: 7, Reading: 5_000_000, Echo: w.Now.Wall})
	if !NewStopwatch(w, 1, s.Save()).MeasuredOutage() {
		t.Error("an outage does not count as measured, though a leader was heard on this boot")
	}
}

// The reading would become the report, and be believed by rule 8. Holds would then be late by its delay.
func TestAFirstReadingThatWasMeantForAnEarlierProcessIsNotFollowed(t *testing.T) {
	const wall, delay = 50_000_000, 12_000
	w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second}, Now: world.Now{Wall: wall, Elapsed: time.Second, Running: time.Second}}
	s := NewStopwatch(w, 1, disk.Stopwatch{})
	s.BeganEmpty()
	old := message.Stopwatch{Epoch: 1, Term: 7, Reading: wall - delay, Echo: wall - delay}
	if s.Follow(old) || s.Report().Epoch != 0 {
		t.Errorf("the entries were taken, or the reading was: the report is %+v", s.Report())
	}

	// A link that is always so slow must not keep the entries out.
	w.Now.Wall, w.Now.Elapsed = wall+delay, w.Now.Elapsed+delay*time.Millisecond
	w.Now.Running += delay * time.Millisecond
	if !s.Follow(message.Stopwatch{Epoch: 1, Term: 7, Reading: wall, Echo: wall}) {
		t.Error("the entries were refused, though their leader has heard this process")
	}
}

// The reading was meant for this process, and has waited in a socket while that was paused.
func TestAFirstReadingThatWaitedInAPauseIsNotFollowed(t *testing.T) {
	const wall, pause = 50_000_000, 6000
	w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second}, Now: world.Now{Wall: wall, Elapsed: time.Second}}
	s := NewStopwatch(w, 1, disk.Stopwatch{})
	s.BeganEmpty()
	w.Now.Wall, w.Now.Elapsed = wall+pause, w.Now.Elapsed+pause*time.Millisecond
	if s.Follow(message.Stopwatch{Epoch: 1, Term: 7, Reading: wall, Echo: wall}) || s.Report().Epoch != 0 {
		t.Errorf("the entries were taken, or the reading was: the report is %+v", s.Report())
	}
}

// The leader had never heard this replica, so its first reading had no echo.
func TestAReadingThatWaitedInAPauseIsNotFollowedAfterARefusedOne(t *testing.T) {
	const wall, pause = 50_000_000, 6000
	w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second}, Now: world.Now{Wall: wall, Elapsed: time.Second, Running: time.Second}}
	s := NewStopwatch(w, 1, disk.Stopwatch{})
	s.BeganEmpty()
	s.Follow(message.Stopwatch{Epoch: 1, Term: 7, Reading: wall})
	w.Now.Wall, w.Now.Elapsed = wall+pause, w.Now.Elapsed+pause*time.Millisecond
	if s.Follow(message.Stopwatch{Epoch: 1, Term: 7, Reading: wall + 1, Echo: wall}) || s.Report().Epoch != 0 {
		t.Errorf("the entries were taken, or the reading was: the report is %+v", s.Report())
	}
}

// This replica runs all the while, so running time does not show the delay.
func TestAReadingThatWaitedInTheNetworkIsNotFollowedAfterARefusedOne(t *testing.T) {
	const wall, stall = 50_000_000, 6 * time.Second
	w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second}, Now: world.Now{Wall: wall, Elapsed: time.Second, Running: time.Second}}
	s := NewStopwatch(w, 1, disk.Stopwatch{})
	s.BeganEmpty()
	s.Follow(message.Stopwatch{Epoch: 1, Term: 7, Reading: wall})
	w.Now.Wall, w.Now.Elapsed, w.Now.Running = wall+stall.Milliseconds(), w.Now.Elapsed+stall, w.Now.Running+stall
	if s.Follow(message.Stopwatch{Epoch: 1, Term: 7, Reading: wall + 1, Echo: wall}) || s.Report().Epoch != 0 {
		t.Errorf("the entries were taken, or the reading was: the report is %+v", s.Report())
	}
}

// The leader does not hear this replica for a while, and so has only the echo of its predecessor's clock, which was an hour behind.
func TestAReadingThatWaitedInTheNetworkIsNotFollowedAfterManyRefusedOnes(t *testing.T) {
	const stall, hour = 6000, 3_600_000
	w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second}, Now: world.Now{Wall: 50_000_000, Running: time.Second}}
	s := NewStopwatch(w, 1, disk.Stopwatch{})
	s.BeganEmpty()
	for range 20 {
		s.Follow(message.Stopwatch{Epoch: 1, Term: 7, Reading: w.Now.Wall, Echo: w.Now.Wall - hour})
		w.Now.Wall, w.Now.Elapsed, w.Now.Running = w.Now.Wall+1000, w.Now.Elapsed+time.Second, w.Now.Running+time.Second
	}
	sent := w.Now.Wall - stall
	if s.Follow(message.Stopwatch{Epoch: 1, Term: 7, Reading: sent, Echo: sent}) || s.Report().Epoch != 0 {
		t.Errorf("the entries were taken, or the reading was: the report is %+v", s.Report())
	}
}
