package machine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
)

// inEachShortage runs test with a function that makes entries in which ordinary writes are refused.
func inEachShortage(t *testing.T, test func(t *testing.T, s *solo, short func([]command.Write) Entry)) {
	for _, short := range []room.Shortage{room.Outcomes, room.Outcomes | room.Reserve, room.Brief | room.OldBrief} {
		s, newID := newSolo(cluster.NewestLevel), outcome.NewID
		if short.Has(room.Brief) {
			newID = outcome.NewBriefID
		}
		t.Run(fmt.Sprint(short.Names()), func(t *testing.T) {
			test(t, s, func(writes []command.Write) Entry {
				e, stamp := NewEntry(nil, 1), s.stamp
				for _, w := range writes {
					s.serial++
					e = e.With(newID(epoch, 0, s.serial<<20), w)
				}
				stamp.Short = short
				e.SetStamp(stamp)
				return e
			})
		})
	}
}

func TestInAShortageOneRoundTakesHundredsOfReleases(t *testing.T) {
	const release = "if redis.call('get', KEYS[1]) == ARGV[1] then return redis.call('del', KEYS[1]) end return 0"
	inEachShortage(t, func(t *testing.T, s *solo, short func([]command.Write) Entry) {
		var writes []command.Write
		for i := range 200 {
			lock, cart := fmt.Sprint("lock", i), fmt.Sprint("cart", i)
			s.do(parsed("mset", lock, "me", cart, "seats"))
			rival := parsed("eval", "return redis.call('set', KEYS[1], 'you', 'nx')", "1", lock)
			writes = append(writes, parsed("eval", release, "1", lock, "me"), rival, rival, parsed("getdel", cart))
		}
		taken := s.propose(short(writes))
		s.commit()
		if left := s.KV.Stats().Keys - 1; taken != len(writes) || left != 0 {
			t.Errorf("it took %d of %d writes, and left %d keys", taken, len(writes), left)
		}
	})
}

func TestARefusedWriteHidesNoWork(t *testing.T) {
	inEachShortage(t, func(t *testing.T, s *solo, short func([]command.Write) Entry) {
		s.propose(short([]command.Write{parsed("set", "big", "small")}))
		copies := slices.Repeat([]command.Write{parsed("copy", "big", "k", "replace")}, 100)
		if taken := s.propose(s.entry(copies...)); taken > 17 {
			t.Errorf("%d copies follow the refused write", taken)
		}
		s.commit()
		if taken := s.propose(short(copies)); taken > 17 {
			t.Errorf("the replicas must run %d copies to refuse them", taken)
		}
	})
}

func TestAForecastThatFollowsKnowsWhatIsRefused(t *testing.T) {
	keysOf := func(v kv.View) string {
		text := fmt.Sprint(v.Version())
		for _, key := range "abcdepq" {
			k := v.Get([]byte{byte(key)})
			text += fmt.Sprint(" ", k.Version, len(k.Value))
		}
		return text
	}
	const all = room.Outcomes | room.Reserve | room.Brief | room.OldBrief
	checked := 0
	for seed := range uint64(150) {
		l, tw := writeSource{rand.New(rand.NewPCG(seed, 1)), valuesFor(1)}, newTwin(t)
		stamp := kv.Stamp{Time: epoch, MarksSums: true, Level: oneOf(l, cluster.OldestLevel, cluster.NewestLevel, cluster.NewestLevel)}
		ids := []outcome.ID{outcome.NewID(epoch, 1, 1)}
		for range 100 {
			stamp.Time += oneOf[int64](l, 0, 1, 20, 300)
			if l.IntN(5) == 0 {
				stamp.Short = oneOf(l, 0, room.OldBrief, room.Outcomes, room.Outcomes|room.Reserve, room.Brief|room.OldBrief, all)
			}
			e := NewEntry(nil, 1)
			for range oneOf(l, 1, 3, 8) {
				id := oneOf(l, outcome.NewID, outcome.NewBriefID)(stamp.Time-oneOf[int64](l, 0, 0, 0, 5000, 70_000), l.Uint64(), l.Uint64())
				if again := oneOf(l, ids[max(len(ids)-30, 0):]...); l.IntN(4) == 0 && !again.Brief() {
					id = again
				}
				ids, e = append(ids, id), e.With(id, l.anyWrite(tw.whole.KV.Version()))
			}
			e.SetStamp(stamp)
			tw.propose(e)
			if o := &tw.forecast.overlay; o.Follows() && !o.Sure() {
				checked++
				if got, want := keysOf(o), keysOf(tw.whole.KV); got != want {
					t.Fatalf("seed %d, entry %d: the forecast has %s, and the state %s", seed, len(tw.log), got, want)
				}
			}
			tw.apply(oneOf(l, 0, 2, 5))
		}
	}
	if checked < 3000 {
		t.Errorf("it followed only %d entries", checked)
	}
}
