package node

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

func TestOnlyWritesToManyGroupsAreMadeToWait(t *testing.T) {
	var p pacer
	var now time.Duration
	write := func(groups cluster.GroupID, every time.Duration) reactor.Pace {
		for range 100 {
			var wrote groupBits
			for g := range groups {
				wrote.add(g)
			}
			now += every
			p.note(wrote)
			p.update(now)
		}
		return p.pace
	}
	if pace := write(1, 100*time.Microsecond); pace != (reactor.Pace{}) {
		t.Errorf("one hot group has the pace %+v", pace)
	}
	if pace := write(40, time.Millisecond); pace != paces[0].Pace {
		t.Errorf("many groups have the pace %+v", pace)
	}
	now += time.Second
	if p.update(now); p.pace != (reactor.Pace{}) {
		t.Errorf("after a quiet second, the pace is %+v", p.pace)
	}
}
