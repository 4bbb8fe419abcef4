package history

import (
	"errors"
	"sort"
	"time"
)

// maxDrift is how fast two clocks are taken to move apart at most: one part in
// so many. That is four times what virtual machines were seen to do.
const maxDrift = 5000

var errDrift = errors.New("its readings of the common clock contradict each other, so one of the two clocks jumped or drifted by over 200 parts in a million; record it again")

// An offset bounds what must be added to a recorder's time to get the common time.
type offset struct {
	at          int64 // by the recorder's clock
	least, most int64
}

// carriedTo returns what o says of another moment.
func (o offset) carriedTo(at int64) offset {
	slack := max(at-o.at, o.at-at)/maxDrift + 1
	return offset{at, o.least - slack, o.most + slack}
}

func (o *offset) narrow(by offset) {
	by = by.carriedTo(o.at)
	o.least, o.most = max(o.least, by.least), min(o.most, by.most)
}

// offsets put a recorder's times on the common clock. They assume nothing of
// the network, not even that both ways take equally long.
//
// Invariants:
//  1. There is one for each reading, in order of time.
//  2. Each has been narrowed by all of the others, so the two around a moment
//     tell all that is known of it.
type offsets []offset

func newOffsets(readings []Reading) (offsets, error) {
	all := make(offsets, len(readings))
	for i, r := range readings {
		drift := (r.Heard - r.Asked) / maxDrift
		all[i] = (offset{r.Asked, r.Told - r.Heard - drift, r.Told - r.Asked})
		if i > 0 {
			all[i].narrow(all[i-1])
		}
	}
	for i := len(all) - 2; i >= 0; i-- {
		all[i].narrow(all[i+1])
		if all[i].least > all[i].most {
			return nil, errDrift
		}
	}
	return all, nil
}

// common returns t by the common clock, and how far off that may be.
func (all offsets) common(t int64) (int64, time.Duration) {
	i := sort.Search(len(all)-1, func(i int) bool { return all[i].at >= t })
	o := all[i].carriedTo(t)
	if i > 0 {
		o.narrow(all[i-1])
	}
	half := (o.most - o.least + 1) / 2
	return t + o.least + half, time.Duration(half)
}

// correct puts op on the common clock, and returns how far off it may still be.
func (all offsets) correct(op *Op) time.Duration {
	var before, after time.Duration
	op.Call, before = all.common(op.Call)
	op.Return, after = all.common(op.Return)
	return max(before, after)
}
