package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A scenario measures some rows of the bars. In each run, etcd goes first and
// then each Verdict, so that they alternate.
type scenario struct {
	name, title string
	own         settings         // defaults
	etcd        func(*run) error // may be nil
	verdict     func(*run) error
}

var (
	failover = settings{Rate: 100_000, Keys: 500_000}
	peak     = settings{Rate: fullSale, Keys: 5_000_000, Duration: 90 * time.Second}
)

var scenarios = []scenario{
	{"equal", "Verdict and etcd under the same load and faults", settings{Rate: 2000, Keys: 20_000, Duration: 20 * time.Second}, nil, equal},
	{"kill", "The hottest group's leader is killed", settings{Rate: 100_000, Keys: 5_000_000}, nil, kill.verdict},
	{"pause", "The hottest group's leader is paused", failover, nil, pause.verdict},
	{"cut", "The hottest group's leader is silently cut off from its peers", failover, nil, cut.verdict},
	{"pending", "A leader dies with 20,000 proposals pending, local and forwarded", failover, nil, pending},
	{"deposed", "A leader is paused or cut off with readers attached", failover, nil, deposed},
	{"surge", "Three times capacity, impatient clients and a leader killed", settings{Keys: 500_000, Duration: 10 * time.Second, NodeCores: 1}, nil, surge},
	{"rolling", "Nodes are restarted gracefully, in turn", failover, nil, rolling},
	{"quiet", "A long run with no fault", settings{Rate: 100_000, Keys: 5_000_000, Duration: 10 * time.Minute}, nil, quiet},

	{"moves", "Every group moves a replica at once", settings{Rate: 100_000, Keys: 5_000_000, Nodes: 10}, nil, moves},
	{"local-fleet", "The fleet's shape, through delays, pauses and partitions", settings{Rate: 30_000, Keys: 500_000, Nodes: 320}, nil, fleet},

	{"peak", "The whole sale's peak", peak, etcdBest, peakLoad},
	{"ceiling", "The most that a closed loop gets through", peak, etcdBest, ceiling},
	{"half", "Half of the peak", peak, nil, halfLoad},
	{"tenth", "A tenth of the peak", peak, etcdAlone, tenthLoad},
	{"curve", "Throughput against p99", peak, etcdCurve, verdictCurve},
	{"hot", "One hot group", settings{Rate: 200_000, Keys: 500_000, Duration: peak.Duration}, nil, hotGroup},
	{"crowd", "Many connections, with one request in flight on each", settings{Keys: 500_000, Duration: peak.Duration}, etcdCrowd, verdictCrowd},
	{"redis", "Stock redis-benchmark, against one redis-server with appendfsync always", settings{Rate: 500_000, Keys: 500_000, Duration: 10 * time.Second}, nil, redisBenchmark},
	{"memory", "Memory once retention is reached", peak, nil, memory},
	{"growth", "From a tenth of the keys to all of them", peak, nil, growth},
	{"restart", "A full node is killed and started again at once", settings{Rate: 100_000, Keys: peak.Keys}, nil, restart},
}

// A system is something to measure: a Verdict binary, or etcd.
type system struct{ name, binary string }

func (s system) isEtcd() bool { return s.name == "etcd" }

// A run is one system's turn in a scenario.
type run struct {
	settings
	system
	ctx   context.Context
	sheet *sheet
	rival *rival
	round int // counted from 1
}

// A rival is what etcd did in a round, for Verdict's ratios; zero if it did not run.
type rival struct {
	figure, perCore float64
}

func (sc scenario) measure(ctx context.Context, s settings, builds []system) *sheet {
	s.Rate, s.Keys, s.Duration = cmp.Or(s.Rate, sc.own.Rate), cmp.Or(s.Keys, sc.own.Keys), cmp.Or(s.Duration, sc.own.Duration)
	s.Nodes, s.NodeCores = cmp.Or(s.Nodes, sc.own.Nodes, 5), cmp.Or(s.NodeCores, sc.own.NodeCores)
	s.Groups = groups
	sheet := newSheet(sc, s)
	for round := 1; round <= s.Runs; round++ {
		var rival rival
		turn := func(sys system, do func(*run) error) {
			log.Printf("%s, run %d of %d: %s", sc.name, round, s.Runs, sys.name)
			r := &run{s, sys, ctx, sheet, &rival, round}
			if r.void(ctx.Err()); ctx.Err() == nil {
				r.void(do(r))
			}
		}
		if s.Etcd && sc.etcd != nil {
			turn(system{name: "etcd"}, sc.etcd)
		}
		for _, build := range builds {
			turn(build, sc.verdict)
		}
	}
	return sheet
}

// void notes why the sheet cannot be relied on, if why is not nil. Measuring goes on.
func (r *run) void(why error) {
	if errors.Is(why, errNotTaken) {
		log.Printf("%s is left out: %v", r.name, why)
	} else if why != nil {
		log.Print(why)
		r.sheet.Failures = append(r.sheet.Failures, fmt.Sprintf("%s: %v", r.name, why))
	}
}

// patience is how long a cluster may take to start, or to heal.
const patience = 3 * time.Minute

// until waits for try to succeed.
func until(ctx context.Context, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		if err := try(ctx); err == nil || !sleep.For(ctx, 100*time.Millisecond) {
			return err
		}
	}
}
