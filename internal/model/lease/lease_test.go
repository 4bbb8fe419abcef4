package lease

import (
	"testing"
	"time"
)

const ms = time.Millisecond

type seenUntil time.Duration

func (s seenUntil) Seen(_, now time.Duration) time.Duration { return min(now, time.Duration(s)) }

const always = seenUntil(time.Hour)

func TestDeadline(t *testing.T) {
	const now = 5000 * ms
	for name, c := range map[string]struct {
		lease   Lease
		contact Contact
		want    time.Duration
	}{
		"a long queue":                     {Lease{1000 * ms, always}, Contact{now, 0}, now + Bound},
		"a hang-up":                        {Lease{1000 * ms, seenUntil(Past)}, Contact{now, 0}, Past},
		"a hang-up within the first lease": {Lease{4900 * ms, seenUntil(Past)}, Contact{now, 0}, Past},
		"a half-close":                     {Lease{1000 * ms, seenUntil(4900 * ms)}, Contact{now, 0}, 4900*ms + Bound},
		"a gap that goes on":               {Lease{1000 * ms, always}, Contact{4800 * ms, 0}, 4800*ms + Bound},
		"sent in that gap":                 {Lease{4900 * ms, always}, Contact{2000 * ms, 0}, 4900*ms + Bound},
		"a gap that is over":               {Lease{1000 * ms, always}, Contact{now, 1001 * ms}, Past},
	} {
		if got := c.lease.Deadline(now, c.contact); got != c.want {
			t.Errorf("%s: the deadline is %v, want %v", name, got, c.want)
		}
	}
}

// run beats from one time to another. Unless heard is 0, no peer has been heard since then.
func (p *Pulse) run(from, to, heard time.Duration) {
	for now := from; now <= to; now += Beat {
		if heard == 0 {
			p.Beat(now, 0)
		} else {
			p.Beat(now, now-heard)
		}
	}
}

func TestAPauseIsKnownBeforeTheNextBeat(t *testing.T) {
	var p Pulse
	p.run(0, 1000*ms, 0)
	if got := p.At(1300 * ms).Contact(); got != (Contact{1000 * ms, 0}) {
		t.Errorf("after a short pause: %+v", got)
	}
	if woken := p.At(3000 * ms); woken.Contact().Lapsed != 3000*ms-Bound || woken.Unnoticed(3000*ms) != 1000*ms {
		t.Errorf("after a long pause: %+v", woken)
	}
	p.run(3000*ms, 4000*ms, 0)
	if later := p.At(4010 * ms); later.Contact().Confirmed != 4010*ms || later.Unnoticed(4010*ms) != 4010*ms || later.CutMayDelay(0, 4010*ms) {
		t.Errorf("a second after it: %+v", later)
	}
}

func TestACutDelaysInputForAsLongAgain(t *testing.T) {
	var p Pulse
	p.run(0, 1000*ms, 0)
	p.run(1050*ms, 5000*ms, 1000*ms)
	p.run(5050*ms, 20000*ms, 0)
	for _, c := range []struct {
		quiet, arrived time.Duration
		want           bool
	}{{0, 5100 * ms, true}, {0, 9200 * ms, true}, {0, 11000 * ms, false}, {4000 * ms, 6200 * ms, true}, {4000 * ms, 7000 * ms, false}, {5000 * ms, 5100 * ms, false}} {
		if got := p.CutMayDelay(c.quiet, c.arrived); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAWitnessShowsOnlyTimeThatWasMissed(t *testing.T) {
	const ms = time.Millisecond
	var w Witness
	for _, c := range []struct {
		what                        string
		reading, asked, now, missed time.Duration
	}{
		{"the first reading", 5000 * ms, 0, 0, 0},
		{"a slow question", 8000 * ms, 0, 3000 * ms, 0},
		{"a slow answer", 8000 * ms, 3000 * ms, 6000 * ms, 0},
		{"the other starts anew", 0, 7000 * ms, 7000 * ms, 0},
		{"this clock stood still", 900 * ms, 7000 * ms, 7000 * ms, 900 * ms},
		{"it has caught up", 900 * ms, 7900 * ms, 7900 * ms, 0},
		{"a short stop", 930 * ms, 7900 * ms, 7900 * ms, 0},
		{"and another", 960 * ms, 7900 * ms, 7900 * ms, 60 * ms},
	} {
		if got := w.Compare(c.reading, c.asked, c.now); got != c.missed {
			t.Errorf("%s: missed %v, want %v", c.what, got, c.missed)
		}
	}
}
