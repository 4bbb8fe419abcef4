package kv

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
)

// The first refusals may come before the upgrade, and later leaders may stamp the old level.
func TestNothingCommitsUnderARefusedID(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := newDriver(Heap)
		var ids []outcome.ID
		told := map[outcome.ID]outcome.Status{}
		anyWrite := func(t *rapid.T) command.Write {
			confirm := command.Queue(nil).With(queuedWrite(set(seat(0), []byte("a"), 0)))
			watched := guards(d.Version()+1, seat(0))
			return pick(t, "write", drawSaleTxn(t), txnOf(del(seat(0))), command.NewVoid(outcome.Cancelled),
				command.NewMulti(nil, nil, confirm), command.NewMulti(nil, watched, confirm))
		}
		send := func(t *rapid.T, id outcome.ID) {
			d.begin(Stamp{Short: d.short, Level: d.level})
			o, _ := d.Apply(id, anyWrite(t), 0)
			first, again := told[id]
			if !again {
				told[id] = o.Status
			} else if o.Status != outcome.Expired && (first == outcome.NotApplied) != (o.Status == outcome.NotApplied) {
				t.Fatalf("%v was %v, and now has %+v", id, first, o)
			}
		}
		fresh := func(t *rapid.T) {
			ids = append(ids, outcome.NewID(d.Time(), 1, uint64(len(ids))<<2))
			send(t, ids[len(ids)-1])
		}
		stock := func(*rapid.T) {
			d.serial++
			d.Apply(outcome.NewBriefID(d.Time(), 0, d.serial<<2), txnOf(set(seat(0), []byte("bb"), 0)), 0)
		}
		d.begin(Stamp{Short: room.Outcomes, Level: level10 - 1})
		stock(t)
		for range pick(t, "early", 0, 0, 3) {
			fresh(t)
		}
		d.lack(room.Outcomes)
		chain := chunksOf(d.State, 300)
		d.MarkSaved(d.index)
		t.Repeat(map[string]func(*rapid.T){
			"new": fresh, "stock": stock,
			"entry": func(t *rapid.T) {
				now := d.Time() + pick[int64](t, "wait", 0, 600, 4100)
				short := pick(t, "kept", 0, room.Outcomes, room.Outcomes|room.Reserve) | pick(t, "brief", 0, room.OldBrief, room.OldBrief|room.Brief)
				d.begin(Stamp{Time: now, Floor: now - 9000, Short: short, Level: pick(t, "level", level10-1, level10)})
			},
			"reload": func(t *rapid.T) {
				if base, _, _ := d.Unsaved(); base == 0 {
					chain = chunksOf(d.State, 300)
				} else {
					chain = append(chain, deltaOf(d, 300)...)
				}
				s, err := load(Heap, chain)
				must(t, err)
				equal(t, "the brief outcomes' bytes", s.Use().Brief, d.Use().Brief)
				d.State = s
				d.MarkSaved(d.index)
				d.begin(Stamp{Level: level10 - 1})
			},
			"": func(t *rapid.T) {
				for _, id := range ids {
					send(t, id)
				}
			},
		})
	})
}

func TestRefusalsGiveBackTheirRoomAndLetNewReleasesPass(t *testing.T) {
	d := newDriver(Heap)
	const entries, flood = 200, 50 // in 20 s
	for i := range entries {
		d.do(set(seat(i), []byte("ann"), 0))
	}
	for i := range entries {
		d.begin(Stamp{Time: d.Time() + 100, Short: room.Outcomes | room.Reserve | room.OldBrief, Level: cluster.NewestLevel})
		for range flood {
			equal(t, "an overwrite", d.apply(txnOf(set(seat(i), nil, 0))).Reason, outcome.NoRoom)
		}
		equal(t, "a cancellation", d.apply(command.NewVoid(outcome.Cancelled)).Reason, outcome.Cancelled)
		equal(t, "a release", d.apply(txnOf(del(seat(i)))).Status, outcome.Committed)
	}
	equal(t, "at most five seconds of refusals are kept", d.outcomes.refusals <= 50*(flood+1), true)

	passed := 0
	for i := range 100 {
		id := outcome.NewID(d.Time()-10_000, 2, uint64(i)<<2)
		if _, void := d.Lookup(id, 0); !void {
			passed++
		}
	}
	equal(t, "nearly all new IDs of a slow clock can be used", passed >= 95, true)
}

func TestReleasesPassWhileNotEvenRefusalsHaveRoom(t *testing.T) {
	d := newDriver(Heap)
	const seats = 100
	for i := range seats {
		d.do(set(seat(i), []byte("ann"), 0))
	}
	var refused []outcome.ID
	released := 0
	for i := range seats {
		d.begin(Stamp{Time: d.Time() + 10, Short: room.Outcomes | room.OldBrief | room.Brief, Level: cluster.NewestLevel})
		for range 300 {
			refused = append(refused, outcome.NewID(d.Time(), 3, uint64(len(refused))<<2))
			d.Apply(refused[len(refused)-1], txnOf(set(seat(i), nil, 0)), 0)
		}
		if d.apply(txnOf(del(seat(i)))).Status == outcome.Committed {
			released++
		}
	}
	equal(t, "nearly all releases pass", released >= 95, true)
	equal(t, "two seconds of refusals take little room", d.Use().Brief <= 2*fewRefusals*(rowSize+slotSize), true)
	d.reload(t)
	for _, id := range refused {
		o, _ := d.Lookup(id, 0)
		equal(t, "a refused ID", o.Reason, outcome.NoRoom)
	}
}

func TestAStreamOfCancellationsBlocksNoRelease(t *testing.T) {
	for level, want := range map[cluster.Level]outcome.Status{level10 - 1: outcome.NotApplied, level10: outcome.Committed} {
		d := newDriver(Heap)
		const seats = 30
		for i := range seats {
			d.do(set(seat(i), []byte("ann"), 0))
		}
		for i := range seats {
			d.begin(Stamp{Time: d.Time() + 100, Short: room.Outcomes | room.Reserve, Level: level})
			why := d.Refuse(outcome.NewID(d.Time(), 3, uint64(i)<<2), outcome.Cancelled, func(uint64) Priority { return Ordinary })
			equal(t, "the cancellation", why, outcome.Cancelled)
			equal(t, "the release", d.apply(txnOf(del(seat(i)))).Status, want)
		}
	}
}

func TestAPlainReleaseThatReadsPassesInAShortage(t *testing.T) {
	d := newDriver(Heap)
	d.do(set(seat(0), []byte("ann"), 0))
	d.lack(room.OldBrief | room.Brief)
	release := command.NewMulti(nil, nil, command.Queue(nil).With(queuedRead(seat(0))).With(queuedWrite(del(seat(0)))))
	o, _ := d.Apply(outcome.NewBriefID(d.Time(), 1, 4), release, 0)
	equal(t, "the release", o.Status, outcome.Committed)
}

func TestAWriteThatSetsWhatItDeletesIsNoRelease(t *testing.T) {
	again := set(seat(0), []byte("ann"), 0)
	for _, w := range []command.Write{
		txnOf(ifEqual(seat(0), "ann"), del(seat(0)), again),
		command.NewMulti(nil, nil, command.Queue(nil).With(queuedWrite(del(seat(0)))).With(queuedWrite(again))),
	} {
		d := newDriver(Heap)
		d.do(again)
		d.lack(room.Outcomes | room.Reserve)
		equal(t, "the reason", d.apply(w).Reason, outcome.NoRoom)
	}
}

func TestTheLevelNeverFalls(t *testing.T) {
	d := newDriver(Heap)
	d.begin(Stamp{Level: level10 - 1})
	equal(t, "the last release's format", bytes.HasPrefix(slices.Concat(chunksOf(d.State, ChunkSize)...)[numberSize:], []byte{headerTag, 8}), true)
	d.begin(Stamp{Level: level10})
	d.reload(t)
	var o Overlay
	o.Reset(d.State)
	o.Begin(d.index+1, Stamp{Level: level10 - 1})
	d.begin(Stamp{Level: level10 - 1})
	equal(t, "the state's level", d.Rules().Level, level10)
	equal(t, "the overlay's level", o.Rules().Level, level10)
}

func TestAFastClocksRefusalStopsNoOtherID(t *testing.T) {
	d := newDriver(Heap)
	later := d.Time() + 30_000
	d.lack(room.Outcomes)
	o, _ := d.Apply(outcome.NewID(later, 1, 4), txnOf(set(seat(0), nil, 0)), 0)
	equal(t, "the fast client's write", o.Reason, outcome.NoRoom)
	d.begin(Stamp{Time: later, Short: room.OldBrief, Level: cluster.NewestLevel})
	equal(t, "another, once there is room", d.apply(txnOf(set(seat(0), nil, 0))).Status, outcome.Committed)
}

func TestARefusedPlainWriteStaysRefusedWhenItWouldHaveBecomeARelease(t *testing.T) {
	for _, level := range []cluster.Level{level10 - 1, level10} {
		d := newDriver(Heap)
		full := room.OldBrief | room.Brief
		d.begin(Stamp{Short: full, Level: level})
		release := command.NewMulti(nil, nil, command.Queue(nil).With(queuedRead(seat(0))).With(queuedWrite(del(seat(0)))))
		id := outcome.NewBriefID(d.Time(), 1, 4)
		for i := range 3 * briefFilterDates {
			o, _ := d.Apply(id, release, 0)
			equal(t, "the reason", o.Reason, outcome.NoRoom)
			d.Apply(outcome.NewID(d.Time(), 2, 4), txnOf(set(seat(0), []byte("ann"), 0)), 0)
			d.begin(Stamp{Time: d.Time() + 1100, Short: full, Level: level10})
			d.Apply(outcome.NewBriefID(d.Time(), 3, 4), txnOf(set(seat(1), nil, 0)), 0)
			counted := d.filterBytes
			d.reload(t)
			equal(t, "the bytes of filters", d.filterBytes, counted)
			equal(t, "they are bounded", counted <= briefFilterDates*briefFilterIDs*bytesPerID, true)
			d.begin(Stamp{Short: []room.Shortage{0, full}[i%2], Level: level10})
		}
	}
}
