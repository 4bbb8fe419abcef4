package kv

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
)

// releaseIsRefused releases a held seat under an unused ID. Anything but a commit or no-room fails the test.
func releaseIsRefused(t *testing.T, d *driver, id outcome.ID, held int) bool {
	t.Helper()
	o, _ := d.Apply(id, txnOf(del(seat(held))), 0)
	if o.Status != outcome.Committed {
		equal(t, "the reason", o.Reason, outcome.NoRoom)
	}
	return o.Status != outcome.Committed
}

// The flood closes the present second, and its filter voids some IDs that were never refused.
func TestEveryReleasePassesBesideAFloodOfRefusals(t *testing.T) {
	const seats = 1000
	refusedBeside := func(flood uint64) (refused int) {
		d := newDriver(Heap)
		for i := range seats {
			d.do(set(seat(i), []byte("ann"), 0))
		}
		d.begin(Stamp{Short: room.Outcomes | room.OldBrief | room.Brief, Level: cluster.NewestLevel})
		for i := range flood {
			o, _ := d.Apply(outcome.NewID(d.Time(), 3, i<<2), txnOf(set(seat(seats), nil, 0)), 0)
			equal(t, "a hold", o.Reason, outcome.NoRoom)
		}
		for i := range seats {
			if releaseIsRefused(t, d, outcome.NewID(d.Time(), 4, uint64(i)<<2), i) {
				refused++
			}
		}
		return refused
	}
	open := mark.OpenBug(t, "room-2", "releases got no-room")
	equal(t, "the releases that are refused beside a few holds", refusedBeside(100), 0)
	if refused := refusedBeside(89_000); refused > 0 {
		open.Errorf("%d of %d releases got no-room", refused, seats)
	}
}

// Only every other second has a refusal, and the release's ID is dated in none of those. By then there is room again.
func TestAnOldUnusedIDIsServedAfterALongShortage(t *testing.T) {
	refusedAfter := func(dates int64) bool {
		d := newDriver(Heap)
		d.do(set(seat(0), []byte("ann"), 0))
		short := Stamp{Time: epoch + 4*freeDates<<dateShift + staleAge, Short: room.Outcomes | room.OldBrief | room.Brief, Level: cluster.NewestLevel}
		d.begin(short)
		for i := range dates {
			o, _ := d.Apply(outcome.NewID(epoch+2*i<<dateShift, 3, 0), txnOf(set(seat(1), nil, 0)), 0)
			equal(t, "a hold", o.Reason, outcome.NoRoom)
			d.begin(short)
		}
		d.begin(Stamp{Level: cluster.NewestLevel})
		return releaseIsRefused(t, d, outcome.NewID(epoch+1<<dateShift, 4, 0), 0)
	}
	open := mark.OpenBug(t, "bounds-7", "an unused ID got no-room")
	equal(t, "a refusal after a shorter shortage", refusedAfter(freeDates), false)
	if refusedAfter(2 * freeDates) {
		open.Error("an unused ID got no-room")
	}
}
