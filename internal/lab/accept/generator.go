package accept

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/load"
)

// benchGrace lets a generator that outlasts its run give up its audit, and still leave its result and its history.
const benchGrace = 40 * time.Second

// generate is a generator's role: it measures the floor, and runs its part of the sale with the run's own binary and so its own client.
func generate(ctx context.Context, p *part, me int) error {
	r := p.run
	p.noteSetup()
	p.problem(measureFloor(ctx, p, me))
	sleepUntil(ctx, r.nodesStart())
	ready := awaitServers(ctx, p, p.fleet.following(me, 3*seeds), "/readyz")
	if len(ready) == 0 {
		return errors.New("the cluster was not ready within the run's setup")
	}

	log, err := appendTo(p.path(logFile))
	if err != nil {
		return err
	}
	defer log.Close()
	p.note(event{Ready: true})
	var result bytes.Buffer
	bench := p.command(ctx, me, benchArgs(p, me)...)
	bench.Stdout, bench.Stderr = &result, log
	bench.Cancel, bench.WaitDelay = func() error { return bench.Process.Signal(os.Interrupt) }, benchGrace
	if err := bench.Start(); err != nil {
		return err
	}
	var others sync.WaitGroup
	defer others.Wait()
	others.Go(func() { p.noteUsage(ctx, r, func() int { return bench.Process.Pid }) })
	for i, f := range r.Faults {
		if f.Pending > 0 {
			others.Go(func() { p.problem(sendBurst(ctx, p, me, i)) })
		}
	}
	err = load.UnlessUnanswered(bench.Wait())
	if err != nil {
		err = fmt.Errorf("bench failed, or outlasted the run's audit: %w: %s", err, p.lastLogged())
	}
	if result.Len() == 0 {
		return err
	}
	return errors.Join(err, saveResult(p, result.Bytes()))
}

const (
	// workerRate is far below bench's own. One worker did not keep up with 160,000 a second over TLS while its host took half of its time.
	workerRate = 90_000

	// workerWindow gives a generator two workers for each server of a closed loop. One held five servers to 2.0M a second, where two reached 2.3M.
	workerWindow = 10_000
)

// inFlight returns how many operations each generator keeps open in a closed loop.
func (p *part) inFlight() int {
	return max(1, p.run.InFlight*len(p.fleet.Servers)/len(p.fleet.Generators))
}

// workers returns how many a generator has.
func (p *part) workers() int {
	further := int(p.run.Rate/workerRate) / len(p.fleet.Generators)
	if p.run.Rate == 0 {
		further = p.inFlight() / workerWindow
	}
	return min(1+further, max(1, runtime.NumCPU()/2))
}

func benchArgs(p *part, me int) []string {
	r, parts := p.run, len(p.fleet.Generators)
	args := []string{"bench", "--json"}
	flag := func(name string, value any) { args = append(args, fmt.Sprintf("--%s=%v", name, value)) }
	flag("part", fmt.Sprintf("%d/%d", me+1, parts))
	flag("workload", r.Workload)
	flag("keys", r.Keys)
	flag("start-at", r.warms().UTC().Format(time.RFC3339Nano))
	flag("warmup", r.Warmup)
	flag("duration", r.Length)
	flag("drain", drainTime)
	flag("interval", interval)
	flag("by-group", len(r.Faults) > 0)
	flag("rate", fmt.Sprintf("%.2f", r.Rate/float64(parts)))
	connections := (r.Connections + parts - 1) / parts
	if r.SpreadReads { // each client then has one connection to every server
		flag("spread-reads", true)
		flag("clients", (connections+len(p.fleet.Servers)-1)/len(p.fleet.Servers))
	} else {
		flag("connections", connections)
	}
	if r.Rate == 0 {
		flag("in-flight", p.inFlight())
	}
	flag("workers", p.workers())
	if r.History > 0 {
		flag("record", p.path(saleHistory))
		flag("sample", r.History)
		flag("sample-writes", true)
		flag("clock", p.fleet.clockAddr())
	}
	return append(args, r.Bench...)
}

// saveResult keeps each group's settle times only where the report compares them. They are nine tenths of a result.
func saveResult(p *part, text []byte) error {
	var result load.Result
	if err := json.Unmarshal(text, &result); err != nil {
		return err
	}
	for i, t := range result.Timeline {
		at := time.Duration(i) * interval
		compared := func(f Fault) bool {
			return f.Leaders > 0 && f.At-baseline-interval <= at && at <= f.At+f.For+aftermath
		}
		if !slices.ContainsFunc(p.run.Faults, compared) {
			t.Groups = nil
		}
	}
	text, err := json.Marshal(&result)
	if err != nil {
		return err
	}
	return p.saveCompressed(resultFile, text)
}
