package front

import (
	"slices"
	"testing"
	"time"
)

func TestWhenAGroupIsKnownToBeDown(t *testing.T) {
	const ms = time.Millisecond
	usual := OutagePace{ElectionTimeout: 200 * ms, Timeout: 2500 * ms}
	vain := func(n int, took, elected time.Duration) []Probe {
		return slices.Repeat([]Probe{{Leaderless: true, Took: took, Elected: elected}}, n)
	}
	led := []Probe{{Took: 400 * ms}}
	for name, c := range map[string]struct {
		pace   OutagePace
		probes []Probe
		down   bool
	}{
		"no leader for a whole timeout":  {usual, vain(7, 400*ms, 0), true},
		"a long election":                {usual, vain(6, 400*ms, 0), false},
		"probes that fail at once":       {usual, vain(99, 25*ms, 0), false},
		"enough of those":                {usual, vain(100, 25*ms, 0), true},
		"a pause of the proxy":           {usual, vain(2, time.Minute, 0), false},
		"an overload":                    {usual, slices.Repeat(led, 100), false},
		"an overload between elections":  {usual, slices.Concat(vain(6, 400*ms, 0), led, vain(6, 400*ms, 0)), false},
		"leaders that come and go":       {usual, slices.Concat(vain(6, 400*ms, 0), vain(7, 400*ms, 3000*ms)), false},
		"the last of them is long gone":  {usual, slices.Concat(vain(6, 400*ms, 0), vain(8, 400*ms, 3000*ms)), true},
		"a return":                       {usual, slices.Concat(vain(100, 400*ms, 0), led), false},
		"a user who waits for longer":    {OutagePace{200 * ms, time.Minute}, vain(149, 400*ms, 0), false},
		"an election, with little time":  {OutagePace{200 * ms, 50 * ms}, vain(4, 400*ms, 0), false},
		"an election, in a slow cluster": {OutagePace{2000 * ms, 2500 * ms}, vain(4, 4000*ms, 0), false},
		"no election, in a slow cluster": {OutagePace{2000 * ms, 2500 * ms}, vain(5, 4000*ms, 0), true},
	} {
		o := BeginOutage(0)
		for _, p := range c.probes {
			o.Note(p, c.pace)
		}
		elected := c.probes[len(c.probes)-1].Elected
		if o.Down(elected) != c.down {
			t.Errorf("%s: down is %v", name, !c.down)
		}
		if o.Down(elected + time.Hour) {
			t.Errorf("%s: it is still down after the news of an election", name)
		}
	}
}
