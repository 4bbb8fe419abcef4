package engine

import (
	"slices"
	"testing"
	"time"
)

func TestAnAlarmGivesEachTickOnceUnlessItIsCalledOff(t *testing.T) {
	var a alarm
	rung := make(chan struct{}, 1)
	a.setUp(4, func() { rung <- struct{}{} })
	a.set(0, 0, time.Hour, 0)
	a.set(1, 0, 2, 0)
	a.set(2, 0, 3, 0)
	a.set(3, 0, 4, 0)
	a.callOff(1)
	<-rung // though the first was set for much later

	var ticked []int
	tick := func(g int) { ticked = append(ticked, g) }
	first, second := a.take(3, tick), a.take(4, tick)
	if !slices.Equal(ticked, []int{2, 3}) || first != 4 || second != time.Hour {
		t.Errorf("groups %v were ticked, and the next ticks were due at %v and %v", ticked, first, second)
	}
}
