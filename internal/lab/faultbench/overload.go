package faultbench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// afterSurge is how long a sale goes on after its surge.
var afterSurge = map[impact.Class]time.Duration{impact.Overload: 3 * time.Second, impact.Limit: 5 * time.Second}

// measureOverload runs a sale with one surge. If the kind has a harm, that is done to the hottest
// group's leader two fifths of the way through the surge, and lasts to the end.
func measureOverload(ctx context.Context, cfg *Config, k Kind) (*impact.Row, error) {
	if cfg.Capacity == 0 {
		return nil, errNoCapacity
	}
	t, err := startTrial(ctx, cfg, k)
	if err != nil {
		return nil, err
	}
	defer t.close()
	peak, writesPath := cfg.Overload*cfg.Capacity, filepath.Join(t.dir, "writes.csv")
	flags := []string{
		fmt.Sprint("--surge=", peak/cfg.rate()), fmt.Sprint("--surge-at=", cfg.Usual), fmt.Sprint("--surge-for=", k.length),
		"--in-flight=5000000", fmt.Sprint("--workers=", cfg.surgeWorkers(peak)), "--writes=" + writesPath,
	}
	f := impact.Fault{Kind: k.label}
	var injected time.Time
	result, void := t.sell(cfg.rate(), flags, func() (err error) {
		began := time.Now()
		if k.harm != nil {
			sleep.For(ctx, cfg.Usual+k.length*2/5)
			injected, err = t.injectForGood(&f)
		}
		sleep.For(ctx, cfg.Usual+k.length+afterSurge[k.class]-time.Since(began))
		return err
	})
	if result == nil {
		return nil, void
	}
	f.Start = result.Start.Add(cfg.Usual)
	f.End = f.Start.Add(k.length)
	elections, count, err := electionsSince(t.cluster.Nodes(), f.Start)
	logged, _ := readElections(t.cluster.Nodes()) // err tells
	f.Deposed = deposedSince(logged, f.Start, f.Node, injected)
	writes, unread := load.ReadWriteLog(writesPath)
	void, f.Elections = errors.Join(void, err, unread), count
	f.Surge = impact.JudgeSurge(writes, f.Start, f.End)
	if !injected.IsZero() {
		f.Failover = impact.JudgeFailover(writes, injected, elections, 2*cfg.Cluster.ElectionTimeout+3*t.ZoneDelay)
	}
	t.faults = []impact.Fault{f}
	return t.row(result, void)
}

// surgeWorkers returns enough of the generator's workers for a rate. They leave a third of
// the clients' cores to the connections and timers, which would otherwise wait behind them.
func (cfg *Config) surgeWorkers(rate float64) int {
	const (
		workerRate    = 120_000
		bytesAsCostly = 4 << 10 // of a value, as the rest of an operation
	)
	needed := 1 + int(rate*float64(1+cfg.ValueSize/bytesAsCostly)/workerRate)
	if cfg.Record {
		needed = max(needed, 1+int(rate/recordingRate))
	}
	return min(max(needed, cfg.Clients), (runtime.NumCPU()-len(cfg.nodeCores)+1)*2/3)
}

// injectForGood does the kind's harm to the hottest group's leader, and returns when it did.
func (t *trial) injectForGood(f *impact.Fault) (time.Time, error) {
	victim, err := t.hottestLeader()
	if err != nil {
		return time.Time{}, err
	}
	f.Node, t.facts.PromptLibrary = victim.Name, true
	t.logf("striking %s", f.Node)
	t.recordFault(t.kind.harmKind, victim)
	injected := time.Now()
	_, err = t.kind.harm(t, victim)
	return injected, err
}

// overload returns the kind of fault that is a surge with harm in it.
func overload(name string, kind history.FaultKind, do harm, help string) *scenario {
	return &scenario{
		name: name, class: impact.Overload, length: 5 * time.Second, help: help,
		measure: measureOverload, harm: do, harmKind: kind,
	}
}

// surge is overload, for longer and with the targets of [impact.Limit].
func surge(name string, kind history.FaultKind, do harm, help string) *scenario {
	s := overload(name, kind, do, help)
	s.class, s.length, s.byName = impact.Limit, 30*time.Second, true
	return s
}
