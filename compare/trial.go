package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/netns"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// The kinds of trial. The first is a closed loop. The others are one fault each, at a fixed rate.
const (
	peak   = "peak"
	kill   = "kill"
	freeze = "freeze"
	cut    = "cut"
)

var kinds = []string{peak, kill, freeze, cut}

// The measured time around a fault.
const (
	beforeFault = 200 * time.Millisecond
	afterFault  = time.Second
)

// conditions are the same for every store.
type conditions struct {
	Keys                     int
	Rate                     float64
	Warmup, Duration, Outage time.Duration
	Dir                      string
}

// A trial is one sale on a fresh cluster.
type trial struct {
	conditions
	Setup setup
	Kind  string
}

func (t trial) resultFile() string { return filepath.Join(t.Dir, "result") }

// runApart runs t in a process and a network of its own, so that it leaves nothing to the next.
func (t trial) runApart(ctx context.Context) (result, error) {
	defer os.RemoveAll(t.Dir)
	text, err := json.Marshal(t)
	if err != nil {
		return result{}, err
	}
	if err := netns.Isolate(ctx, []string{string(text)}); err != nil {
		return result{}, err
	}
	line, err := os.ReadFile(t.resultFile())
	if err != nil {
		return result{}, err
	}
	return parseResult(string(line))
}

// runIsolated is the process that runApart starts.
func runIsolated(ctx context.Context, args []string) error {
	var t trial
	if err := json.Unmarshal([]byte(args[0]), &t); err != nil {
		return err
	}
	debug.SetGCPercent(800) // the peers' clients allocate, and must not be what limits them
	f, err := newFleet(t.Dir)
	if err != nil {
		return err
	}
	defer f.close()
	r, err := t.run(ctx, f)
	if err != nil {
		return fmt.Errorf("%w%s", err, f.logEnds())
	}
	return os.WriteFile(t.resultFile(), []byte(r.String()), 0o644)
}

func (t trial) sale() load.Config {
	cfg := load.Defaults()
	cfg.Keys, cfg.Warmup = t.Keys, t.Warmup
	if t.Kind == peak {
		cfg.Rate, cfg.InFlight, cfg.Duration = 0, t.Setup.InFlight, t.Duration
	} else {
		cfg.Rate, cfg.Duration = t.Rate, beforeFault+t.Outage+afterFault
	}
	return cfg
}

func (t trial) run(ctx context.Context, f fleet) (result, error) {
	s, err := stores[t.Setup.Store](ctx, t.Setup, f)
	if err != nil {
		return result{}, err
	}
	cfg := t.sale()
	if err := s.stock(ctx, cfg); err != nil {
		return result{}, err
	}
	cfg.StartAt = time.Now().Add(max(t.Warmup, time.Second) / 2) // time for the generator to connect
	begins := cfg.StartAt.Add(t.Warmup)

	var sold *load.Result
	var cpuSeconds float64
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() (err error) {
		sold, err = s.sell(ctx, cfg)
		return err
	})
	tasks.Go(func() error {
		sleep.For(ctx, time.Until(begins))
		if t.Kind != peak {
			return t.inject(ctx, f, s, cfg.HottestKey(1))
		}
		before := f.cpuSeconds()
		sleep.For(ctx, time.Until(begins.Add(t.Duration)))
		cpuSeconds = f.cpuSeconds() - before
		return nil
	})
	if err := tasks.Wait(); err != nil {
		return result{}, err
	}
	if !sold.Audit.Complete {
		return result{}, sold.Err()
	} else if sold.Err() != nil {
		fmt.Fprintf(os.Stderr, "%s, %s: %v\n", t.Setup.Name, t.Kind, sold.Err())
	}
	return newResult(t, sold, cpuSeconds), nil
}

// inject begins a fault on the machine that leads key, and heals it after the outage.
func (t trial) inject(ctx context.Context, f fleet, s store, key string) error {
	sleep.For(ctx, beforeFault)
	var victim *machine
	err := until(ctx, func(ctx context.Context) error {
		addr, err := s.leader(ctx, key)
		if err == nil {
			victim, err = f.machineAt(addr)
		}
		return err
	})
	if err != nil {
		return err
	}
	heal, err := f.beginFault(t.Kind, victim)
	if err != nil {
		return err
	}
	sleep.For(ctx, t.Outage)
	return heal()
}
