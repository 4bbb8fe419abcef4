package kv

import (
	"testing"
	"unsafe"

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

// Only every other date has a refusal. The entries are stamped as a node with a small limit would have them.
func TestRefusalsOfAWholeDayTakeBoundedRoom(t *testing.T) {
	const dates, hardLimit = 40_000, 64 << 10
	for name, backDated := range map[string]bool{"as time passes": false, "back-dated": true} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(Heap)
			sold := outcome.NewID(d.Time(), 2, 0)
			d.Apply(sold, txnOf(set(seat(0), []byte("ann"), 0)), 0)
			chain := chunksOf(d.State, ChunkSize)
			d.MarkSaved(d.index)
			var ids []outcome.ID
			for i := range int64(dates) {
				at := Stamp{Time: epoch + 2*i<<dateShift, Short: room.Outcomes | room.OldBrief, Level: cluster.NewestLevel}
				ids = append(ids, outcome.NewID(at.Time, 3, 0))
				if backDated {
					at.Time = epoch + 2*dates<<dateShift
				}
				if d.Use().Brief >= hardLimit {
					at.Short |= room.Brief
				}
				d.begin(at)
				o, _ := d.Apply(ids[i], txnOf(set(seat(1), nil, 0)), 0)
				equal(t, "the reason", o.Reason, outcome.NoRoom)
				if taken := len(d.thresholds) * int(unsafe.Sizeof(threshold{})); taken > 2*hardLimit {
					t.Fatalf("after %d dates, thresholds take %d bytes", i, taken)
				}
				if i%5000 == 0 {
					chain = append(chain, deltaOf(d, ChunkSize)...)
					d.MarkSaved(d.index)
				}
			}
			loaded, err := load(Heap, append(chain, deltaOf(d, ChunkSize)...))
			must(t, err)
			equal(t, "the use after a load", loaded.Use(), d.Use())
			d.State = loaded
			d.begin(Stamp{Level: cluster.NewestLevel})
			for _, id := range ids {
				o, _ := d.Apply(id, txnOf(del(seat(0))), 0)
				equal(t, "the status of a resend", o.Status, outcome.NotApplied)
				equal(t, "a forecast is warned", d.MayRefuse(id), true)
			}
			o, _ := d.Lookup(sold, 0)
			equal(t, "the sale", o.Status, outcome.Committed)
			o, _ = d.Apply(outcome.NewID(ids[dates-150].Time()+1<<dateShift, 4, 0), txnOf(del(seat(0))), 0)
			equal(t, "an unused ID of five minutes ago", o.Status, outcome.Committed)
		})
	}
}
