package eval

import (
	"bytes"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/effect"
)

// Scan visits about count members from cursor on, or fewer once visit has little room, and returns the cursor
// to go on from, or 0. A scan from 0 visits each member that is there all along, whatever its order becomes.
func (ms Members) Scan(cursor uint64, count int, visit func(Member) (roomy bool)) (next uint64) {
	switch ranked := ms.c.of.Ranked(); {
	case ms.c.id == 0, ranked && ms.fitOneStep(count):
		return ms.visitAll(visit)
	case ranked && ms.c.t.rules.Level < cluster.MemberChargeLevel:
		return ms.scanByKey(cursor, count, visit)
	case ranked:
		return ms.scanRanked(cursor, count, visit)
	}
	roomy, previous := true, uint64(0)
	for m := range ms.Range(max(ms.Rank(cursor, nil), 0), ms.Len()) {
		if (count <= 0 || !roomy) && m.Order != previous { // the cursor is an order, so those that share one go together
			return m.Order
		}
		roomy, previous, count = visit(m), m.Order, count-1
	}
	return 0
}

func (ms Members) visitAll(visit func(Member) bool) (next uint64) {
	for m := range ms.Range(0, ms.Len()) {
		visit(m)
	}
	return 0
}

// scanRanked is scanByKey with a cursor that names the collection, in bits that a double still holds. A store or a RENAME gives the key
// another, whose rows have other hashes. The scan then begins again, in one step if it can, so that it ends however often that happens.
func (ms Members) scanRanked(cursor uint64, count int, visit func(Member) bool) (next uint64) {
	const names = 1 << 53 / kv.Hashes
	name := ms.c.id % names
	if cursor != 0 && cursor/kv.Hashes != name {
		if ms.fitOneStep(maxChanged) {
			return ms.visitAll(visit)
		}
		cursor = 0
	}
	next = ms.scanByKey(cursor%kv.Hashes, count, visit)
	if next == 0 {
		return 0
	}
	return name*kv.Hashes + next
}

// fitOneStep reports whether the members are so few that a scan by their keys would have mostly empty steps.
func (ms Members) fitOneStep(count int) bool {
	if ms.Len() > max(count, 4*leastSteps) {
		return false
	}
	size := 0
	for m := range ms.Range(0, ms.Len()) {
		size += len(m.Name) + len(m.Payload)
	}
	return size <= maxScanBytes
}

// leastSteps is how many a scan by keys takes at least. A step looks at that share of all the group's keys.
const leastSteps = 256

// scanByKey is Scan for members whose orders may change. It goes by the hashes of their rows' keys, as SCAN does.
// The share of a step follows from the collection alone, so that it is the same on every replica.
func (ms Members) scanByKey(cursor uint64, count int, visit func(Member) bool) (next uint64) {
	const widest = kv.Hashes / leastSteps
	t, width := ms.c.t, min(max(kv.Hashes*uint64(count)/uint64(max(ms.Len(), 1)), 1), widest)
	from := min(cursor, kv.Hashes)
	r := kv.HashRange{Part: ms.part(), From: from, To: min(from+width, kv.Hashes)}
	t.chargeForReads(int(maxBatch + maxScanCount*width/widest))
	if t.stopped() {
		return 0
	}
	keys := t.view.RowKeys(r, &t.rows)
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range slices.CompactFunc(keys, bytes.Equal) {
		if k := t.get(key); k.Present() {
			t.chargeForReads(1)
			visit(effect.MemberOfRow(key, k.Value))
		}
	}
	return r.To % kv.Hashes
}
