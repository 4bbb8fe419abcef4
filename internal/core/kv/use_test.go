package kv

import (
	"testing"
	"unsafe"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
)

func TestTheOutcomesOfAQuietGroupCountWithTheirBuckets(t *testing.T) {
	d := newDriver(Heap)
	const writes = 100
	for range writes {
		d.begin(Stamp{Time: d.Time() + 1<<dateShift})
		d.do(set(seat(0), nil, 0))
	}
	if least := writes * int64(rowSize+unsafe.Sizeof(bucket{})+unsafe.Sizeof(run{})); d.Use().Kept < least {
		t.Errorf("%d bytes are counted, of at least %d", d.Use().Kept, least)
	}
}

const oldDates = 100

// refuseOldDates has an ID of each of many old dates refused, at the hard limit of brief outcomes.
func refuseOldDates(t failer) (d *driver, ids []outcome.ID) {
	d = newDriver(Heap)
	d.begin(Stamp{Time: d.Time() + staleAge + (oldDates+2)<<dateShift, Short: room.Outcomes | room.Brief, Level: cluster.NewestLevel})
	for i := range int64(oldDates) {
		ids = append(ids, outcome.NewID(epoch+i<<dateShift, 3, 0))
		o, _ := d.Apply(ids[i], txnOf(set(seat(0), nil, 0)), 0)
		equal(t, "the reason", o.Reason, outcome.NoRoom)
	}
	return d, ids
}

func TestRefusalsOfOldDatesTakeNoBucketsAtTheHardLimit(t *testing.T) {
	d, ids := refuseOldDates(t)
	equal(t, "the buckets", len(d.outcomes.buckets), 0)
	d.reload(t)
	d.begin(Stamp{Level: cluster.NewestLevel})
	for _, id := range ids {
		o, _ := d.Apply(id, txnOf(set(seat(0), nil, 0)), 0)
		equal(t, "the status of a resend", o.Status, outcome.NotApplied)
	}
}

func TestClosedDatesInARowTakeTheRoomOfOne(t *testing.T) {
	open := mark.OpenBug(t, "bounds-7", "thresholds")
	if d, _ := refuseOldDates(t); len(d.thresholds) >= oldDates {
		open.Errorf("%d dates take %d thresholds", oldDates, len(d.thresholds))
	}
}
