package grouptime

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestWhatANewLeaderAddsToTheStopwatch(t *testing.T) {
	const last, lastTime, held = 1_000_000, 5_000_000, 100 // the last entry is of term 4
	type report struct {
		term  uint64
		added int64
	}
	for name, c := range map[string]struct {
		reports   []report
		groupTime int64 // since the last entry
		want      int64
	}{
		"what a majority has reached":            {[]report{{4, 500}, {4, 9000}, {4, 600}, {4, 9000}, {4, 0}}, 9000, 600},
		"the least of fewer than a majority":     {[]report{{4, 9000}, {4, 500}}, 9000, 500},
		"nothing from reports of older terms":    {[]report{{4, 9000}, {4, 500}, {3, 9000}, {3, 9000}}, 9000, 500},
		"nothing from a clock that was set back": {[]report{{4, 500}, {4, -9000}}, 9000, 500},
		"no more than group time has gained":     {[]report{{4, 9000}, {3, 500}, {3, 500}}, 500, 500},
		"group time, if there are no reports":    {nil, 500, 500},
		"at least the time that it has waited":   {[]report{{4, 0}, {4, 0}, {4, 0}}, 0, held},
	} {
		w := &world.World{Settings: world.Settings{ElectionTimeout: time.Second}}
		members := cluster.Founders([]cluster.NodeID{1, 2, 3, 4, 5})
		s := NewStopwatch(w, members.List[0].Replica, disk.Stopwatch{})
		s.Hold(4, kv.Stamp{Time: lastTime, Stopwatch: last})
		w.Now.Elapsed += held * time.Millisecond
		for i, r := range c.reports {
			s.Hear(members.List[i].Replica, message.Stopwatch{Term: r.term, Reading: last + r.added})
		}
		s.Resume(5, members, lastTime+c.groupTime)
		if got := s.Now() - last; got != c.want {
			t.Errorf("%s: added %d ms, want %d", name, got, c.want)
		}
	}
}
