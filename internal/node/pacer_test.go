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
	commands, writes, forwarded, shards := 0, 0, 0, 10
	write := func(groups cluster.GroupID, every time.Duration) reactor.Pace {
		for range 100 {
			var wrote groupBits
			for g := range groups {
				wrote.add(g)
			}
			now += every
			p.note(wrote)
			for shard := range shards {
				p.noteCommands(shard, commands/shards, writes/shards)
			}
			p.noteForwarded(forwarded)
			p.update(now)
		}
		return p.pace
	}
	if pace := write(1, 100*time.Microsecond); pace != (reactor.Pace{}) {
		t.Errorf("one hot group has the pace %+v", pace)
	}
	if pace := write(40, time.Millisecond); pace != busyPace {
		t.Errorf("many groups have the pace %+v", pace)
	}
	commands = 80
	if pace := write(4, time.Millisecond); pace.Intake != 0 {
		t.Errorf("many reads and few writes have the pace %+v", pace)
	}
	writes = 10
	if pace := write(4, time.Millisecond); pace != busyPace {
		t.Errorf("a few groups with many writes have the pace %+v", pace)
	}
	commands = 120
	if pace := write(20, time.Millisecond); pace != busyPace {
		t.Errorf("a node whose clients write to leaders has the pace %+v", pace)
	}
	forwarded = 8
	if pace := write(20, time.Millisecond); pace != peakPace {
		t.Errorf("a node whose clients write through homes has the pace %+v", pace)
	}
	commands, forwarded = 400, 0
	if pace := write(40, time.Millisecond); pace != peakPace {
		t.Errorf("a busy node has the pace %+v", pace)
	}
	shards = 1
	if pace := write(40, time.Millisecond); pace.Round != 0 || pace.Intake != 0 {
		t.Errorf("a hot group beside many quiet ones has the pace %+v", pace)
	}
	shards = 10
	if pace := write(1, time.Millisecond); pace.Round != 0 || pace.Intake != 0 {
		t.Errorf("a node that is busy with one group has the pace %+v", pace)
	}
	write(40, time.Millisecond)
	now += time.Second
	if p.update(now); p.pace != (reactor.Pace{}) {
		t.Errorf("after a quiet second, the pace is %+v", p.pace)
	}
}
