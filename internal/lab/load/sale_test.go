package load

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const ms = time.Millisecond

func TestSoundStorePasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFake()
		for range 2 { // the second sale begins on what the first left
			r := sell(t, store, small(), nil)
			must(t, r.Err())
			within(t, "operations a second", r.OpsPerSecond, 9990, 10010)
			within(t, "reads a write", r.ReadsPerSecond/r.WritesPerSecond, 4.5, 5.5)
			within(t, "the longest latency", r.Latency.Max(), fakeDelay, fakeDelay+tick)
			within(t, "seats sold", r.Audit.Sold, 2000, 2020)
		}
	})
}

func TestEveryFlawIsCaught(t *testing.T) {
	for _, flaw := range []flaw{staleRead, rot, blindHold, tornHold, earlyExpiry, lostConfirm, lostRelease, falseRefusal, honestRefusal} {
		t.Run(string(flaw), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := newFake()
				store.flaw = flaw
				if err := sell(t, store, small(), nil).Err(); (err == nil) != (flaw == honestRefusal) {
					t.Errorf("the verdict on the sale is: %v", err)
				}
			})
		})
	}
}

// stall makes groups answer nothing between two times after now.
func (f *fake) stall(from, till time.Duration, groups ...cluster.GroupID) {
	began := time.Now()
	f.delay = func(g cluster.GroupID) time.Duration {
		if at := time.Since(began); from <= at && at < till && slices.Contains(groups, g) {
			return till - at + fakeDelay
		}
		return fakeDelay
	}
}

func TestImpactSeparatesTheWritesThatWereHit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, cfg := newFake(), small()
		cfg.Name, cfg.Skew, cfg.ReadsPerWrite, cfg.Warmup, cfg.Interval, cfg.ByGroup = Even, 0, 0, 0, 10*ms, true
		var writes []Write
		cfg.Observe = func(w Write) { writes = append(writes, w) }
		r := sell(t, store, cfg, func() { store.stall(time.Second, 1300*ms, 1) })
		must(t, r.Err())

		var stalled Latencies // with the interval on either side, which Impact cannot tell apart
		for _, w := range writes {
			if due := w.Due.Sub(r.Start); w.Group == 1 && 990*ms <= due && due < 1310*ms {
				stalled.Record(w.Took)
			}
		}
		hit, others := r.Impact(r.Start.Add(time.Second), r.Start.Add(r.Duration), []cluster.GroupID{1})
		within(t, "the worst of those hit", hit.Max(), 290*ms, 303*ms)
		within(t, "their number", hit.Count(), stalled.Count(), stalled.Count())
		within(t, "their median", hit.Quantile(0.5), stalled.Quantile(0.5), stalled.Quantile(0.5))
		within(t, "the worst of the others", others.Max(), fakeDelay, fakeDelay+tick)
		within(t, "writes during the stall", hit.Count()+others.Count(), 3000, 3300)
	})
}

// A store that keeps its callers waiting must not thereby be asked less.
type sticky struct {
	*fake
	once sync.Once
	at   time.Time
}

func (s *sticky) Send(cmd *Command, call *Call) {
	if !s.at.IsZero() && time.Now().After(s.at) {
		s.once.Do(func() { time.Sleep(500 * ms) })
	}
	s.fake.Send(cmd, call)
}

func TestLatencyCountsFromTheDueTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, cfg := &sticky{fake: newFake()}, small()
		cfg.Workers = 1
		r := sell(t, store, cfg, func() { store.at = time.Now().Add(time.Second) })
		within(t, "operations", r.Latency.Count(), 20_000, 20_000)
		within(t, "the latency an eighth from the top", r.Latency.Quantile(0.875), 245*ms, 260*ms)
	})
}

func TestSilenceIsInfiniteAndMemoryBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, cfg := newFake(), small()
		cfg.InFlight, cfg.Warmup = 101, 0
		s, err := New(store, cfg)
		must(t, err)
		must(t, s.Stock(t.Context()))
		store.delay = func(cluster.GroupID) time.Duration { return Never }
		must(t, s.Run(t.Context()))
		if s.Audit(t.Context()) == nil {
			t.Error("a silent store was audited")
		}
		r := s.Finish()
		within(t, "unanswered", r.Total.Unanswered, 101, 101)
		within(t, "dropped", r.Total.Dropped, 20_000-101, 20_000-101)
		within(t, "the least latency", r.Latency.Quantile(0.0001), Never, Never)
		if r.Err() == nil || !strings.Contains(r.String(), "OVERLOADED") {
			t.Errorf("the result does not say what happened: %v\n%v", r.Err(), r)
		}
	})
}

// A grudging store refuses every other command that stocks or audits a block.
type grudging struct {
	*fake
	asked atomic.Int64
}

func (g *grudging) Send(cmd *Command, call *Call) {
	if len(cmd.Keys) < blockSeats || g.asked.Add(1)%2 == 0 {
		g.fake.Send(cmd, call)
	} else if cmd.Kind == Read {
		call.Finish(Answer{Kind: history.Refused})
	} else {
		call.Finish(Answer{Kind: history.NotApplied})
	}
}

func TestStockAndAuditOutlastRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := sell(t, &grudging{fake: newFake()}, small(), nil)
		must(t, r.Err())
		within(t, "seats sold", r.Audit.Sold, 2000, 2020)
	})
}

func TestShapes(t *testing.T) {
	run := func(name string, edit func(*Config), check func(*testing.T, *fake, *Result)) {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, cfg := newFake(), small()
				edit(&cfg)
				r := sell(t, store, cfg, nil)
				must(t, r.Err())
				check(t, store, r)
			})
		})
	}
	run("even", func(c *Config) { c.Name, c.Skew, c.Sections = Even, 0, 8 }, func(t *testing.T, f *fake, _ *Result) {
		within(t, "the quietest group's share", ratio(int64(slices.Min(f.byGroup[:])), int64(f.commands)), 0.22, 0.25)
	})
	run("hot group", func(c *Config) { c.Name = HotGroup }, func(t *testing.T, f *fake, _ *Result) {
		within(t, "commands to group 0", f.byGroup[0], f.commands, f.commands)
	})
	run("surge", func(c *Config) { c.Surge = Surge{3, 500 * ms, time.Second} }, func(t *testing.T, _ *fake, r *Result) {
		during := r.Between(r.Start.Add(500*ms), r.Start.Add(1500*ms))
		within(t, "operations in the surge", during.Served+during.Committed, 29_990, 30_010)
		within(t, "operations in all", r.Latency.Count(), 39_990, 40_010)
	})
	run("closed loop", func(c *Config) { c.Rate, c.InFlight = 0, 15 }, func(t *testing.T, _ *fake, r *Result) {
		within(t, "operations a second", r.OpsPerSecond, 7490, 7510)
	})
}

func TestPartsMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, parts := newFake(), make([]*Result, 3)
		var wg sync.WaitGroup
		for i := range parts {
			cfg := small()
			cfg.Part, cfg.Parts, cfg.StartAt, cfg.ByGroup = i+1, len(parts), time.Now().Add(time.Second), true
			wg.Go(func() {
				text, err := json.Marshal(sell(t, store, cfg, nil))
				must(t, err)
				must(t, json.Unmarshal(text, &parts[i]))
			})
		}
		wg.Wait()
		sum, err := Merge(parts...)
		must(t, err)
		must(t, sum.Err())
		within(t, "operations", sum.Latency.Count(), 60_000, 60_000)
		within(t, "their median", sum.Latency.Quantile(0.5), fakeDelay, fakeDelay+tick)
		if _, err := Merge(parts[0], parts[1], parts[0]); err == nil {
			t.Error("a part was merged twice")
		}
	})
}

func TestAPartThatStocksLateGivesUpBeforeTheOthersSell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, cfg := newFake(), small()
		store.delay = func(cluster.GroupID) time.Duration { return Never }
		cfg.Parts, cfg.StartAt = 2, time.Now().Add(10*time.Second)
		s, err := New(store, cfg)
		must(t, err)
		if err := s.Stock(t.Context()); err != errStockedLate || time.Until(cfg.StartAt) < time.Second {
			t.Errorf("got %v, %v before the start", err, time.Until(cfg.StartAt))
		}
	})
}

func TestHistoryHasEveryWriteAndSampledReads(t *testing.T) {
	// The shared compressor makes a channel at its first use, which must not belong to a bubble.
	must(t, new(history.History).Save(filepath.Join(t.TempDir(), "empty")))
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "history")
		store, cfg := newFake(), small()
		cfg.Warmup, cfg.Sample = 0, 4
		var err error
		cfg.History, err = history.Create(path, history.Facts{})
		must(t, err)
		r := sell(t, store, cfg, func() {
			began := time.Now()
			store.delay = func(cluster.GroupID) time.Duration {
				if at := time.Since(began); time.Second < at && at < 1020*ms {
					return Never
				}
				return fakeDelay
			}
		})
		must(t, cfg.History.Close())
		must(t, r.Err())

		h, err := history.Load(path)
		must(t, err)
		count := func(match func(history.Op) bool) int64 {
			return int64(len(h.Ops) - len(slices.DeleteFunc(slices.Clone(h.Ops), match)))
		}
		blocks := r.Audit.Seats / blockSeats
		writes := r.Total.Settle.Count()
		within(t, "commits", count(func(op history.Op) bool { return op.Answer == history.Committed }), blocks+r.Total.Committed, blocks+r.Total.Committed)
		within(t, "open writes", count(func(op history.Op) bool { return op.Answer == history.NoAnswer }), max(1, writes-r.Total.Committed), writes-r.Total.Committed)
		within(t, "final reads", count(func(op history.Op) bool { return op.Final }), blocks, blocks)
		within(t, "reads", count(func(op history.Op) bool { return op.Answer == history.Served }), r.Total.Served/6, r.Total.Served/3)
		within(t, "reads of the hottest seat", count(func(op history.Op) bool { return slices.Equal(op.Args, []string{"GET", "seat:{s0}:0"}) }), 1, r.Total.Served)
	})
}
