package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/load"
)

// at plays a sale at a share of the settings' rate.
func (r *run) at(share float64) (*outcome, error) {
	t := r.trial("")
	t.Rate *= share
	t.label = load.Commas(t.Rate) + " ops/s"
	return r.play(t)
}

// closed plays a sale that keeps so many operations in flight.
func (r *run) closed(inFlight int) (*outcome, error) {
	t := r.trial(fmt.Sprint(inFlight, " in flight"))
	t.Rate, t.InFlight = 0, inFlight
	return r.play(t)
}

// etcdBest finds etcd's best throughput and its best cost, whatever its latency.
func etcdBest(r *run) error {
	r.Duration /= 2
	for _, inFlight := range []int{1024, 4096} {
		o, err := r.closed(inFlight)
		if err != nil {
			return err
		}
		r.rival.figure, r.rival.perCore = max(r.rival.figure, o.OpsPerSecond), max(r.rival.perCore, o.OpsPerCoreSecond)
	}
	r.atMost("best ops/s", r.rival.figure, noBar)
	r.atMost("best ops per server core-second", r.rival.perCore, noBar)
	return nil
}

func peakLoad(r *run) error {
	o, err := r.at(1)
	if err != nil {
		return err
	}
	r.held(o)
	r.atMost("p99, ms", p99(&o.Latency), 25)
	r.atLeast("ops per server core-second", o.OpsPerCoreSecond, 100_000)
	r.atMost("generator's cores", o.Cost.GeneratorCPU/o.Duration.Seconds(), noBar)
	if r.rival.figure > 0 {
		r.atLeast("times etcd's best ops/s", o.OpsPerSecond/r.rival.figure, 15)
		r.atLeast("times etcd's ops per core-second", o.OpsPerCoreSecond/r.rival.perCore, 12)
	}
	return nil
}

func halfLoad(r *run) error {
	o, err := r.at(0.5)
	if err != nil {
		return err
	}
	r.held(o)
	r.atMost("p99, ms", p99(&o.Latency), 10)
	r.atMost("p99.9, ms", ms(o.Latency.Quantile(0.999)), 25)
	return nil
}

func etcdAlone(r *run) error {
	r.Duration /= 4
	o, err := r.closed(1)
	if err != nil {
		return err
	}
	r.rival.figure = ms(o.Total.Settle.Quantile(0.5))
	r.atLeast("write p50 with one client, ms", r.rival.figure, noBar)
	return nil
}

func tenthLoad(r *run) error {
	full, err := r.at(1)
	if err != nil {
		return err
	}
	o, err := r.at(0.1)
	if err != nil {
		return err
	}
	p50 := ms(o.Total.Settle.Quantile(0.5))
	r.held(o)
	r.atMost("% of the peak's CPU", 100*o.Cost.ServerCPU/full.Cost.ServerCPU, 100.0/3)
	r.atMost("write p50, ms", p50, noBar)
	if r.rival.figure > 0 {
		r.atMost("write p50 above etcd's, ms", p50-r.rival.figure, 1)
	}
	return nil
}

func etcdCurve(r *run) error    { return r.curve(0.5, 1, 2, 3, 4, 5, 6, 8) }
func verdictCurve(r *run) error { return r.curve(0.05, 0.1, 0.25, 0.5, 0.75, 1, 1.25) }

// curve raises the rate until the store no longer holds it.
func (r *run) curve(shares ...float64) error {
	line := series{Name: r.name}
	defer func() { r.sheet.Curves = append(r.sheet.Curves, line) }()
	for _, share := range shares {
		o, err := r.at(share)
		if err != nil {
			return err
		}
		r.atMost(fmt.Sprintf("p99 at %.0fk/s, ms", o.Rate/1000), p99(&o.Latency), noBar)
		line.Points = append(line.Points, point{number(o.OpsPerSecond), number(p99(&o.Latency))})
		if o.OpsPerSecond < 0.95*o.Rate || p99(&o.Latency) > 1000 {
			break
		}
	}
	return nil
}

// hotGroup offers its rate as writes alone, and then a fifth of those with 50 reads to each.
func hotGroup(r *run) error {
	t := r.trial("writes")
	t.Name, t.ReadsPerWrite = load.HotGroup, 0
	o, err := r.play(t)
	if err != nil {
		return err
	}
	r.atLeast("writes/s", o.OpsPerSecond, 0.99*t.Rate)
	r.atMost("write p99, ms", p99(&o.Latency), 10)

	t.label, t.ReadsPerWrite, t.Rate, t.SpreadReads = "50 reads a write", 50, 51*r.Rate/5, true
	if o, err = r.play(t); err != nil {
		return err
	}
	r.atLeast("50 to 1: ops/s", o.OpsPerSecond, 0.99*t.Rate)
	r.atMost("50 to 1: p99, ms", p99(&o.Latency), 10)
	return nil
}

func (r *run) crowd() (*outcome, error) {
	t := r.trial("crowd")
	t.Rate, t.InFlight, t.Plain = 0, r.Connections, r.Connections
	if !r.isEtcd() {
		t.Deadline = t.Drain
	}
	return r.play(t)
}

func etcdCrowd(r *run) error {
	o, err := r.crowd()
	if err != nil {
		return err
	}
	r.rival.figure = o.OpsPerSecond
	r.atMost("ops/s", o.OpsPerSecond, noBar)
	r.atMost("operations that failed", unserved(o), noBar)
	return nil
}

func verdictCrowd(r *run) error {
	o, err := r.crowd()
	if err != nil {
		return err
	}
	r.atLeast("ops/s", o.OpsPerSecond, noBar)
	r.atMost("p99, ms", p99(&o.Latency), noBar)
	if r.rival.figure > 0 {
		r.atLeast("times etcd's ops/s", o.OpsPerSecond/r.rival.figure, 5)
	}
	return r.onStage(false, idleConnections)
}

// idleConnections weighs connections that have each been used, on an empty cluster.
func idleConnections(s *stage) error {
	sleep(s.ctx, s.Warmup)
	n, addrs, before := min(s.Connections, connectionsPerPart), s.Addrs(), s.Usage()
	for i := range n {
		w, err := dial(s.ctx, addrs[i%len(addrs)])
		if err == nil {
			_, err = w.ask("GET", "seat")
		}
		if err != nil {
			return err
		}
	}
	s.atMost("KB an idle connection", float64(s.Usage().RSS-before.RSS)/1000/float64(n), 32)
	return nil
}

func memory(r *run) error {
	const keySize = 16
	o, err := r.at(1)
	if err != nil {
		return err
	}
	reached := int(max(0, r.Retention*3/2-r.Warmup) / time.Second)
	if reached >= len(o.usage)-1 {
		return errors.New("the run must last half as long again as the retention; raise --duration")
	}
	allowed := 1.4*float64(r.Keys*(keySize+o.Workload.ValueSize)) + 48*o.WritesPerSecond*r.Retention.Seconds()
	r.held(o)
	r.atMost("peak MB a node", o.peakRSS()/float64(r.Nodes)/1e6, noBar)
	r.atMost("peak / (1.4 × data + 48 B an outcome)", o.peakRSS()/float64(r.Nodes)/allowed, 1)
	r.atMost("% grown after retention is reached", 100*(float64(o.Cost.ServerRSS)/float64(o.usage[reached].RSS)-1), 5)
	return nil
}

func growth(r *run) error {
	t := r.trial("a tenth of the keys")
	t.Keys /= 10
	few, err := r.play(t)
	if err != nil {
		return err
	}
	o, err := r.play(r.trial("all keys"))
	if err != nil {
		return err
	}
	r.held(o)
	r.atMost("% more CPU an operation", 100*(few.OpsPerCoreSecond/o.OpsPerCoreSecond-1), 30)
	r.atMost("slowest operation, ms", max(ms(few.Latency.Max()), ms(o.Latency.Max())), 100)
	return nil
}

func restart(r *run) error {
	var slowest time.Duration
	t := r.trial("restart")
	t.Duration = 0
	t.script = func(s *stage) error {
		return s.repeat(func(_ int, victim node, _ []leadership) error {
			defer s.note(history.Down, victim.name)()
			ctx, cancel := context.WithTimeout(s.ctx, patience)
			defer cancel()
			n, began := s.store.(verdictStore).Node(victim.name), time.Now()
			err := errors.Join(n.Restart(), n.WaitReady(ctx))
			slowest = max(slowest, time.Since(began))
			return err
		})
	}
	o, err := r.play(t)
	if err != nil {
		return err
	}
	r.atLeast("MB a node", float64(o.Cost.ServerRSS)/float64(r.Nodes)/1e6, noBar)
	r.atMost("from the kill until ready, s", slowest.Seconds(), 5)
	return nil
}
