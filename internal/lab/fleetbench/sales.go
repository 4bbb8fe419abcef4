package fleetbench

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// This file has the cases whose load is a sale of 'verdict bench', which checks every answer.

const warmup = time.Second

// sale runs 'verdict bench' with flags for so many windows.
func (t *trial) sale(windows time.Duration, flags string) (*load.Result, error) {
	flags = fmt.Sprintf("%s --json --local %s --warmup %v --duration %v", flags, t.dir, warmup, windows*t.Window)
	out, err := t.cluster.Run(t.ctx, "bench", strings.Fields(flags)...)
	if load.UnlessUnanswered(err) != nil || windows == 0 {
		return nil, err
	}
	result := new(load.Result)
	return result, json.Unmarshal(out, result)
}

// saleWith is a sale in which event happens after the first window. It also returns when that was.
func (t *trial) saleWith(windows time.Duration, flags string, event func() error) (*load.Result, time.Time, error) {
	if _, err := t.sale(0, flags); err != nil {
		return nil, time.Time{}, err
	}
	start := time.Now().Add(time.Second)
	at := start.Add(warmup + t.Window)
	var happening errgroup.Group
	happening.Go(func() error {
		sleep.For(t.ctx, time.Until(at))
		return event()
	})
	result, err := t.sale(windows, flags+" --stocked --start-at "+start.Format(time.RFC3339Nano))
	return result, at, cmp.Or(happening.Wait(), err)
}

func describe(l *load.Latencies) string {
	return fmt.Sprintf("p50 %s, p99 %s, max %s", load.Millis(l.Quantile(0.5)), load.Millis(l.Quantile(0.99)), load.Millis(l.Max()))
}

const even = "--workload even --sections 16384"

func (t *trial) idleAndPeak() error {
	if err := cmp.Or(t.awaitSteadyLeaders(), t.phase("idle", t.waitFor(1))); err != nil {
		return err
	}
	if _, err := t.sale(0, even); err != nil {
		return err
	}
	var peak *load.Result
	err := t.phase("peak", func() (err error) {
		peak, err = t.sale(1, even+" --stocked --rate 0 --in-flight 20000")
		return err
	})
	if err != nil {
		return err
	}
	t.printf("%.0f operations/s, %.0f a core; writes: %s", peak.OpsPerSecond, peak.OpsPerCoreSecond, describe(&peak.Total.Settle))
	return nil
}

func groups(t *trial) error {
	if err := t.start(local.Config{Nodes: 5, Groups: t.scaled(1024, 1)}); err != nil {
		return err
	}
	if err := t.idleAndPeak(); err != nil {
		return err
	}
	light, at, err := t.saleWith(2, even+" --rate 6000", func() error {
		t.cluster.Node("n5").Kill()
		return nil
	})
	if err == nil {
		t.printf("writes before a kill: %s", describe(&light.Between(light.Start, at.Add(-t.Window/4)).Settle))
		t.printf("writes around it: %s", describe(&light.Between(at.Add(-t.Window/4), at.Add(t.Window)).Settle))
	}
	return err
}

func grow(t *trial) error {
	if err := t.start(local.Config{Nodes: 5, Groups: 64, GrowsTo: 15}); err != nil {
		return err
	}
	if _, err := t.cluster.AddMany(t.ctx, 10); err != nil {
		return err
	}
	result, at, err := t.saleWith(6, fmt.Sprint("--rate ", t.scaled(700_000, 100)), func() error {
		return t.phase("rebalancing", func() error {
			_, err := t.cluster.Run(t.ctx, "rebalance")
			return err
		})
	})
	if err != nil {
		return err
	}
	t.printf("writes' p99 in each second before: %s", p99s(result, result.Start, at))
	t.printf("from then on: %s", p99s(result, at, result.Start.Add(result.Duration)))
	return nil
}

func p99s(result *load.Result, from, to time.Time) string {
	var each []string
	for ; to.Sub(from) > time.Second/2; from = from.Add(time.Second) {
		each = append(each, load.Millis(result.Between(from, from.Add(time.Second)).Settle.Quantile(0.99)))
	}
	return strings.Join(each, ", ")
}

func restart(t *trial) error {
	if err := t.start(local.Config{Nodes: 1, Groups: 64}); err != nil {
		return err
	}
	keys := fmt.Sprint("--keys ", t.scaled(5_000_000, 1000))
	if _, err := t.sale(0, keys); err != nil {
		return err
	}
	if err := t.timeRestart("after loading"); err != nil {
		return err
	}
	if _, err := t.sale(1, keys+" --stocked --reads-per-write 0 --rate 0 --in-flight 20000"); err != nil {
		return err
	}
	return t.timeRestart("after a sale")
}

func (t *trial) timeRestart(when string) error {
	n := t.cluster.Node("n1")
	status, err := t.status()
	if err != nil {
		return err
	}
	data, serving := float64(status.Nodes[0].Room.Keys), n.Usage().RSS
	n.Kill()
	began := time.Now()
	if err := cmp.Or(n.Start(), n.WaitReady(t.ctx)); err != nil {
		return err
	}
	took := time.Since(began).Seconds()
	t.printf("%s: %.2f GB ready in %.2f s, %.2f s a GB, in %.2f times the memory of serving",
		when, data/1e9, took, took*1e9/data, float64(peakMemory(n.PID()))/float64(serving))
	return nil
}

// peakMemory is zero without /proc.
func peakMemory(pid int) uint64 {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := p.NewStatus()
	return status.VmHWM
}
