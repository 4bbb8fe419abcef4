package load

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnSaleOpensFromIdleAndMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, cfg := newFake(), small()
		cfg.Name, cfg.ValueSize = OnSale, valueHeader
		cfg.Workload, cfg.Rate, cfg.Warmup, cfg.Duration = cfg.OnSaleMix(), 2000, 4*time.Second, 30*time.Second
		var sent [4][fakeGroups]int
		r := sell(t, store, cfg, func() {
			for i, at := range []time.Duration{0, cfg.Warmup - ms, cfg.Warmup + showTime, cfg.Warmup + cfg.Duration} {
				time.AfterFunc(at, func() {
					store.mu.Lock()
					defer store.mu.Unlock()
					sent[i] = store.byGroup
				})
			}
			time.Sleep(ms / 10)
		})
		must(t, r.Err())
		during := func(period, group int) int { return sent[period+1][group] - sent[period][group] }
		within(t, "commands to the shows before the opening", during(0, 0)+during(0, 1), 0, 0)
		within(t, "commands of the quiet sale then", during(0, 2)+during(0, 3), 300, 500)
		within(t, "commands to the first show in its time", during(1, 0), 37_000, 39_000)
		within(t, "commands to the second show then", during(1, 1), 0, 0)
		within(t, "commands to the second show in its time", during(2, 1), 18_500, 19_500)
		within(t, "commands to the first show then", during(2, 0), 0, 20)

		total := r.Total
		within(t, "the share of holds that won", ratio(total.HoldsWon, total.Holds), 0.10, 0.16)
		within(t, "seats in a read", ratio(total.SeatsRead, total.Served), 1.75, 2.15)
		within(t, "the quiet sale's share", ratio(total.Split.QuietRead.Count(), total.Read.Count()), 0.04, 0.06)
		showWrites := store.writes[0] + store.writes[1]
		within(t, "the show's writes", total.Split.ShowSettle.Count(), showWrites, showWrites)
		writes := cfg.Rate * cfg.Duration.Seconds() / 3.93
		within(t, "all writes", float64(showWrites+total.Split.QuietSettle.Count()), 0.97*writes, 1.03*writes)
		within(t, "the usual write", r.Usual.QuietSettle.Max(), fakeDelay, fakeDelay+tick)
	})
}

func TestOnSaleCatchesAStaleRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, cfg := newFake(), small()
		cfg.Name, cfg.ValueSize, cfg.MapShare, cfg.Duration = OnSale, valueHeader, 1, 300*ms
		store.flaw = staleRead
		if r := sell(t, store, cfg, nil); r.Violations.Count == 0 {
			t.Error("no map of seats was found wrong")
		}
	})
}
