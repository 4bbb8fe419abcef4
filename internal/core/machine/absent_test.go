package machine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
)

func TestTakingAFreeSeatHoldsUpNoScripts(t *testing.T) {
	atBothLevels(t, func(t *testing.T, s *solo) {
		watched := command.NewMulti(nil, s.watchAbsent("seat1"), repeated("set seat1 ann", 1))
		versioned := queued(fmt.Sprint("txn if seat2 version ", -int64(s.KV.Version()+1), " then set seat2 bob")).Write
		writes := append([]command.Write{watched, versioned}, slices.Repeat([]command.Write{parsed("eval", "return 1", "0")}, 200)...)
		if n := s.propose(s.entry(writes...)); n != len(writes) {
			t.Errorf("the entry took %d of %d writes", n, len(writes))
		}
		if s.commit(); s.KV.Stats().Keys != 3 {
			t.Error("a seat was not taken")
		}
	})
}

// Unapplied entries create and delete the keys, and make the group forget watches, by their age and by their number.
func TestAForecastOfAbsentKeysIsNeverWrong(t *testing.T) {
	flood := command.NewWatch(nil, slices.Repeat([][]byte{make([]byte, command.MaxKey)}, command.MaxKeys)...)
	for seed := range uint64(40) {
		l, tw, now := writeSource{Rand: rand.New(rand.NewPCG(seed, 0))}, newTwin(t), int64(epoch)
		propose := func(w command.Write) {
			e := NewEntry(nil, 1).With(outcome.NewID(now, 0, l.Uint64()), w)
			e.SetStamp(kv.Stamp{Time: now, Floor: now - 2000, Mark: now - 1000, Level: cluster.NewestLevel})
			tw.propose(e)
		}
		tokens := map[string]uint64{}
		for round := range 500 {
			now += oneOf[int64](l, 0, 0, 0, 0, 1, 1, 5, 5, 500)
			switch key := string(l.key()); l.IntN(6) {
			case 0, 1:
				propose(command.NewWatch(nil, []byte(key), []byte(key)))
				tokens[key] = tw.whole.KV.Version()
			case 2, 3:
				propose(command.NewMulti(nil, command.Guards(nil).With([]byte(key), tokens[key]), repeated("incr n", 1)))
			case 4:
				propose(queued(fmt.Sprint("txn if ", key, " version ", -int64(tokens[key]), " then incrby n 1")).Write)
			case 5:
				propose(queued(oneOf(l, "set "+key+" 1 px 2", "txn then set "+key+" 1 del "+key)).Write)
			}
			if seed == 0 && round%2 == 0 {
				propose(flood)
			} else if seed%2 == 1 && round%8 == 0 {
				propose(command.NewWatch(nil, slices.Repeat([][]byte{[]byte("other")}, 30)...))
			}
			tw.apply(oneOf(l, 0, 2, 5, 30))
		}
		tw.apply(0)
	}
}

// The mark follows a second behind whenever plain writes have used their share of memory.
func TestAWatchOfAnAbsentKeyOutlastsTheMark(t *testing.T) {
	for _, c := range []struct {
		level cluster.Level
		later int // watches
		short room.Shortage
		holds bool
	}{
		{cluster.NewestLevel, 100, room.OldBrief, true},
		{cluster.NewestLevel, 200, room.OldBrief, false},
		{cluster.NewestLevel, 0, room.OldBrief | room.Brief, false},
		{oldLevel, 0, room.OldBrief, false},
	} {
		s := newSolo(c.level)
		watched := command.NewMulti(nil, s.watchAbsent("seat"), repeated("set seat ann", 1))
		for i := range c.later {
			s.watchAbsent(fmt.Sprint(i))
		}
		s.stamp.Time, s.stamp.Mark, s.stamp.Short = epoch+30_000, epoch+29_000, c.short
		if s.do(watched); s.KV.Get([]byte("seat")).Present() != c.holds {
			t.Errorf("%+v: the watch did otherwise", c)
		}
	}
}

// A buyer thinks for two seconds, while a thousand others watch seats of the same group.
func TestAWatchOfAnAbsentKeyOutlastsTheMarkAmongManyOthers(t *testing.T) {
	holds := func(markAt int64, short room.Shortage) bool {
		s := newSolo(cluster.NewestLevel)
		watched := command.NewMulti(nil, s.watchAbsent("seat"), repeated("set seat ann", 1))
		for i := range 1000 {
			s.watchAbsent(fmt.Sprint(i))
		}
		s.stamp.Time, s.stamp.Mark, s.stamp.Short = epoch+2000, markAt, short
		s.do(watched)
		return s.KV.Get([]byte("seat")).Present()
	}
	open := mark.OpenBug(t, "watch-1", "though nothing changed")
	if !holds(0, 0) {
		t.Fatal("the watch failed on a node with room")
	}
	if !holds(epoch+1000, room.OldBrief) {
		open.Error("the watch failed, though nothing changed")
	}
}
