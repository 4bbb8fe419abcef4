package faultbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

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

var errNoCapacity = errors.New("give --capacity, or put the kind closed, open or capacity first")

// closedInFlight is how many operations the closed loop keeps open.
const closedInFlight = 20_000

// findClosedRate measures a closed loop, and raises the capacity to its rate.
func findClosedRate(ctx context.Context, cfg *Config, k Kind) (*impact.Row, error) {
	t, err := startTrial(ctx, cfg, k)
	if err != nil {
		return nil, err
	}
	defer t.close()
	inFlight := min(closedInFlight, closedInFlight*smallValue/cfg.ValueSize)
	result, err := t.sell(0, []string{fmt.Sprint("--in-flight=", inFlight)}, func() error {
		sleep.For(ctx, k.length)
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	cfg.Capacity = max(cfg.Capacity, math.Round(result.OpsPerSecond))
	return &impact.Row{
		Count: 1, UsualP99: impact.Quantile(&result.Total, 0.99), UsualMax: impact.Quantile(&result.Total, 1),
		Note: load.Commas(result.OpsPerSecond) + " ops/s",
	}, nil
}

// findOpenRate offers three times as much as has been served, until a third of that is not, and raises the capacity to the most.
// A milder overload would be served less, since its packets and batches are smaller.
func findOpenRate(ctx context.Context, cfg *Config, k Kind) (*impact.Row, error) {
	row := new(impact.Row)
	for rate := 3 * cmp.Or(cfg.Capacity, DefaultRate); ; rate = 3 * cfg.Capacity {
		t, err := startTrial(ctx, cfg, k)
		if err != nil {
			return nil, err
		}
		result, err := t.sell(rate, []string{fmt.Sprint("--workers=", cfg.surgeWorkers(rate))}, func() error {
			sleep.For(ctx, k.length)
			return ctx.Err()
		})
		t.close()
		if err != nil {
			return nil, err
		}
		cfg.Capacity, row.Count = max(cfg.Capacity, math.Round(result.OpsPerSecond)), row.Count+1
		if 3*result.OpsPerSecond < 2*rate {
			row.Note = load.Commas(cfg.Capacity) + " ops/s"
			return row, nil
		}
	}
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
