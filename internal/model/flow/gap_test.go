package flow

import (
	"testing"
	"time"
)

func TestTheGapFollowsTheStayAndTheCrowd(t *testing.T) {
	const ms = time.Millisecond
	after := func(g *Gap, lasting, stay time.Duration, clients int) (gap time.Duration) {
		for now, end := g.at, g.at+lasting; now < end; now += ms / 4 {
			gap = g.Update(now, stay, clients)
		}
		return gap
	}
	for name, c := range map[string]struct {
		stay    time.Duration
		clients int
		want    time.Duration
	}{
		"a few clients":     {30 * ms, gapFrom - 1, 0},
		"a quick network":   {ms / 2, 470, 0},
		"a slow one":        {18 * ms, 470, 12 * ms},
		"half a crowd":      {18 * ms, wholeGapFrom / 2, 6 * ms},
		"an overload":       {time.Second, 150, usualCap},
		"from more clients": {time.Second, 470, 47 * ms},
		"from thousands":    {time.Second, 5000, longestPacketGap},
	} {
		if got := after(new(Gap), 5*time.Second, c.stay, c.clients); got != c.want {
			t.Errorf("%s: the gap is %v, want %v", name, got, c.want)
		}
	}

	g := new(Gap)
	after(g, 5*time.Second, 3*ms, 470)
	if got := after(g, 50*ms, 100*ms, 470); got > 4*ms {
		t.Errorf("the waiting requests of a failover have taken the gap from 2ms to %v", got)
	}
}
