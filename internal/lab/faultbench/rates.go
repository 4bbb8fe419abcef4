package faultbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// findCapacity doubles the rate until it is not held, and then bisects to within 5%.
func findCapacity(ctx context.Context, cfg *Config, k Kind) (*impact.Row, error) {
	const firstRate, lowestRate = 200_000, 1000
	limit := cmp.Or(cfg.MaxRate, math.Inf(1))
	best, tooHigh := 0.0, math.Inf(1)
	row := new(impact.Row)
	for rate := min(cmp.Or(cfg.Capacity, firstRate), limit); best < limit && tooHigh > 1.05*best; row.Count++ {
		if rate < lowestRate {
			return nil, errors.New("not even 1,000 operations a second were served")
		}
		result, err := tryRate(ctx, cfg, k, rate)
		if err != nil {
			return nil, err
		}
		if impact.Unserved(result) == 0 && result.OpsPerSecond >= 0.99*rate {
			best = rate
			row.UsualP99, row.UsualMax = impact.Quantile(&result.Total, 0.99), impact.Quantile(&result.Total, 1)
		} else {
			tooHigh = rate
		}
		rate = math.Round(min(2*rate, (best+tooHigh)/2, limit))
	}
	cfg.Capacity = best
	row.Note = load.Commas(best) + " ops/s"
	if best == limit {
		row.Note += " or more"
	}
	return row, nil
}

func tryRate(ctx context.Context, cfg *Config, k Kind, rate float64) (*load.Result, error) {
	t, err := startTrial(ctx, cfg, k)
	if err != nil {
		return nil, err
	}
	defer t.close()
	result, err := t.sell(rate, []string{"--until-served"}, func() error {
		sleep.For(ctx, k.length)
		return ctx.Err()
	})
	if err == nil {
		t.logf("%s a second done, %d unserved, p99 %s", load.Commas(result.OpsPerSecond), impact.Unserved(result), load.Millis(result.Latency.Quantile(0.99)))
	}
	return result, err
}

func measureOverload(ctx context.Context, cfg *Config, k Kind) (*impact.Row, error) {
	return measureSurge(ctx, cfg, k, nil, func(*trial, *impact.Fault) error {
		sleep.For(ctx, cfg.Usual+k.length+2*time.Second)
		return nil
	})
}

// measureOverloadKill kills the hottest group's leader in a surge, and leaves it down.
// The timeline is fine, since verdicts are timed from the election by their intervals.
func measureOverloadKill(ctx context.Context, cfg *Config, k Kind) (*impact.Row, error) {
	return measureSurge(ctx, cfg, k, []string{"--interval=10ms"}, func(t *trial, f *impact.Fault) error {
		t.facts.PromptLibrary = true
		end := time.Now().Add(cfg.Usual + k.length + 5*time.Second)
		sleep.For(ctx, cfg.Usual+k.length*2/5)
		before, err := t.cluster.Status(ctx)
		if err != nil {
			return err
		}
		leader, _ := before.Node(before.Groups[t.cluster.GroupOf(t.hottest)].Leader)
		victim := t.cluster.Node(leader.Name)
		if victim == nil {
			return errors.New("the hottest group had no leader to kill")
		}
		f.Node, f.Led = victim.Name, leaderships(before)[victim.Name]
		t.logf("killing %s, which leads %d groups", f.Node, f.Led)
		defer t.recordFault(history.Down, victim)()
		killed := time.Now()
		victim.Kill()
		sleep.For(ctx, time.Until(end))

		elected, _, err := firstElections(t.cluster.Nodes(), killed)
		for g, at := range elected {
			if int(g) < len(before.Groups) && before.Groups[g].Leader == leader.ID { // not the placement group
				f.Elected = append(f.Elected, at)
			}
		}
		if f.Elected == nil {
			return cmp.Or(err, fmt.Errorf("no node logged an election in a group that %s led", f.Node))
		}
		return nil
	})
}

// measureSurge runs a sale with one surge to three times capacity, until script returns.
func measureSurge(ctx context.Context, cfg *Config, k Kind, flags []string, script func(*trial, *impact.Fault) error) (*impact.Row, error) {
	if cfg.Capacity == 0 {
		return nil, errors.New("give --capacity, or put the kind capacity first")
	}
	t, err := startTrial(ctx, cfg, k)
	if err != nil {
		return nil, err
	}
	defer t.close()
	flags = append(flags, fmt.Sprint("--surge=", 3*cfg.Capacity/cfg.rate()), fmt.Sprint("--surge-at=", cfg.Usual), fmt.Sprint("--surge-for=", k.length))
	if cfg.Record {
		flags = append(flags, fmt.Sprint("--workers=", 1+int(3*cfg.Capacity/recordingRate)))
	}
	f := impact.Fault{Kind: k.label}
	result, err := t.sell(cfg.rate(), flags, func() (err error) {
		var failed error
		f.Elections, err = t.electionsDuring(func() { failed = script(t, &f) })
		return errors.Join(failed, err)
	})
	if result != nil {
		f.Start = result.Start.Add(cfg.Usual)
		f.End = f.Start.Add(k.length)
		t.faults = []impact.Fault{f}
	}
	return t.row(result, err)
}

func measureIdle(ctx context.Context, cfg *Config, k Kind) (*impact.Row, error) {
	t, err := startTrial(ctx, cfg, k)
	if err != nil {
		return nil, err
	}
	defer t.close()
	sleep.For(ctx, cfg.Warmup)
	row := &impact.Row{Count: 1}
	row.Elections, err = t.electionsDuring(func() { row.Note = fmt.Sprintf("%.2f cores", t.coresDuring(k.length)) })
	row.RequireFewElections(cfg.Cluster.Groups, k.length)
	return row, err
}

func (t *trial) electionsDuring(f func()) (int, error) {
	before, err := t.cluster.Status(t.ctx)
	if err != nil {
		return 0, err
	}
	f()
	after, err := t.cluster.Status(t.ctx)
	if err != nil {
		return 0, err
	}
	return terms(after) - terms(before), nil
}
