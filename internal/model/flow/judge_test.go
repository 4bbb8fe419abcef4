package flow

import (
	"testing"
	"time"
)

func TestOnlyABacklogThatKeepsGrowingIsAnOverload(t *testing.T) {
	const timeout, period, served = 200 * time.Millisecond, 100 * time.Millisecond, 1000
	for name, c := range map[string]struct {
		offered  []int // in each period; the last one lasts
		provedIn int   // that period; 0 for none
	}{
		"a surge":                 {[]int{3000}, 3},
		"a little too much":       {[]int{1250}, 20},
		"a burst":                 {[]int{100_000, 900}, 0},
		"a burst in two periods":  {[]int{50_000, 50_000, 900}, 0},
		"a backlog that stands":   {[]int{20_000, 1000}, 0},
		"spells that it makes up": {[]int{2500, 2500, 0, 0, 0, 2500, 2500, 0}, 0},
	} {
		var j Judge
		waiting, proved := 0, 0
		for i := 1; i < 100 && proved == 0; i++ {
			now, excess := time.Hour+time.Duration(i)*period, c.offered[min(i, len(c.offered))-1]-served
			waiting = max(waiting+excess, 0)
			j.Hear(now, timeout, Demand{Served: served, Usual: served, Offered: served + excess, Backlog: period * time.Duration(waiting) / served})
			if now < j.Until {
				proved = i
			}
		}
		if proved != c.provedIn {
			t.Errorf("%s: proved in period %d, not %d", name, proved, c.provedIn)
		}
	}
}

func TestASlowSpellIsHeldToTheUsualRate(t *testing.T) {
	for usual, want := range map[int]bool{3000: false, 1000: true} {
		var j Judge
		for i := range time.Duration(10) {
			j.Hear(time.Hour+i*100*time.Millisecond, 200*time.Millisecond, Demand{Served: 1000, Usual: usual, Offered: 3000, Backlog: time.Second})
		}
		if got := j.Until != 0; got != want {
			t.Errorf("usually %d: overloaded is %v", usual, got)
		}
	}
}

func TestADemandIsReadAsItWasWritten(t *testing.T) {
	want := Demand{Served: 300, Usual: 200, Offered: 20, Backlog: time.Second}
	if got, ok := ParseDemand(want.String()); !ok || got != want {
		t.Errorf("%+v, %v", got, ok)
	}
	for _, text := range []string{"", "1 2 3", "1 2 3 4 5", "a b c d", "-1 0 0 0", "1 99999999999 1 1"} {
		if _, ok := ParseDemand(text); ok {
			t.Errorf("%q was taken", text)
		}
	}
}

// One of thousands of clients is served a few calls a second, however many it is offered.
func TestAClientThatIsHardlyServedProvesAnOverload(t *testing.T) {
	var j Judge
	for i := range time.Duration(20) {
		j.Hear(time.Hour+i*100*time.Millisecond, 200*time.Millisecond, Demand{Served: 5, Usual: 5, Offered: 100, Backlog: i * 2 * time.Second})
	}
	if j.Until == 0 {
		t.Error("after 2 s, it has found none")
	}
}
