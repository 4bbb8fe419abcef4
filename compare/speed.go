package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/load"
)

// The speed scenarios get all their numbers through the logbook.

const fullSale = 2_400_000 // operations a second

// at returns a sale at a share of the system's peak.
func (r *run) at(share float64) trial {
	t := r.trial("")
	t.Rate = share * cmp.Or(float64(r.Peaks[r.name]), r.Rate)
	return t
}

// closed returns a sale that keeps so many operations in flight.
func (r *run) closed(inFlight int) trial {
	t := r.trial("")
	t.Rate, t.InFlight = 0, inFlight
	return t
}

// brief shortens a trial that is only a point on a curve.
func (t trial) brief() trial {
	t.Warmup, t.Duration = t.Warmup/2, max(time.Second, (t.Duration/9).Round(time.Second))
	return t
}

// name says what sets t apart: its kind, load, keys and duration.
func (t trial) name() string {
	pace := fmt.Sprintf("%.0f/s", t.Rate)
	if t.Rate == 0 {
		pace = fmt.Sprint(t.InFlight, "open")
	}
	return fmt.Sprintf("%s,%s,%d,%gs", cmp.Or(t.label, "sale"), pace, t.Keys, t.Duration.Seconds())
}

// sale returns the readout of t.
func (r *run) sale(t trial) (readout, error) {
	return r.read(t.name(), func(r *run) (readout, error) {
		play := r.play
		if slices.Contains(r.OwnBench, r.name) {
			play = r.playOwn
		}
		o, err := play(t)
		if err != nil {
			return nil, err
		}
		return r.gauge(o), nil
	})
}

// gauge sums up an outcome. Times are in milliseconds, and memory is the mean of the nodes.
func (r *run) gauge(o *outcome) readout {
	seconds := o.Duration.Seconds()
	m := readout{
		"ops": o.OpsPerSecond, "cores": o.Cost.ServerCPU / seconds, "gen": o.Cost.GeneratorCPU / seconds,
		"p99": p99(&o.Latency), "p99.9": ms(o.Latency.Quantile(0.999)), "max": ms(o.Latency.Max()),
		"w50": ms(o.Total.Settle.Quantile(0.5)), "MB": o.peakRSS() / float64(r.Nodes) / 1e6,
	}
	if n := unserved(o); n > 0 {
		m["unserved"] = n
	}
	if o.report != nil {
		m["histories"] = 1
	}
	if from := r.retained(); from < len(o.usage)-1 {
		m["grown%"] = 100 * (float64(o.Cost.ServerRSS)/float64(o.usage[from].RSS) - 1)
	}
	return m
}

// retained returns the second of a trial by which outcomes have long been forgotten as fast as they come.
func (r *run) retained() int { return int(max(0, r.Retention*3/2-r.Warmup) / time.Second) }

func (m readout) perCore() float64 { return m["ops"] / m["cores"] }

// hold plays t, and notes whether its rate was held.
func (r *run) hold(t trial) (readout, error) {
	m, err := r.sale(t)
	if err == nil {
		r.atLeast("ops/s", m["ops"], 0.99*t.Rate)
	}
	return m, err
}

// etcdTrials are closed loops, which flatter its latency, from one client to saturation.
func (r *run) etcdTrials() []trial {
	r.Warmup /= 2 // it has no leaders to balance
	return []trial{r.closed(1).brief(), r.closed(256).brief(), r.closed(4096), r.closed(16384).brief()}
}

// etcdBest finds etcd's best throughput and its best cost, whatever its latency.
func etcdBest(r *run) error {
	for _, t := range r.etcdTrials() {
		m, err := r.sale(t)
		if err != nil {
			return err
		}
		r.rival.figure, r.rival.perCore = max(r.rival.figure, m["ops"]), max(r.rival.perCore, m.perCore())
	}
	r.atMost("best ops/s", r.rival.figure, noBar)
	r.atMost("best ops per server core-second", r.rival.perCore, noBar)
	return nil
}

func peakLoad(r *run) error {
	m, err := r.hold(r.at(1))
	if err != nil {
		return err
	}
	r.againstSale(m)
	return nil
}

// ceiling finds the most that a Verdict carries, whatever its latency, as etcdBest does for etcd.
func ceiling(r *run) error {
	m, err := r.sale(r.closed(saturating))
	if err != nil {
		return err
	}
	r.atLeast("ops/s", m["ops"], noBar)
	r.againstSale(m)
	return nil
}

// againstSale holds a readout to the bars of the whole sale's peak.
func (r *run) againstSale(m readout) {
	r.atLeast("% of the sale's 2,400,000 ops/s", 100*m["ops"]/fullSale, 99)
	r.atMost("p99, ms", m["p99"], 25)
	r.atLeast("ops per server core-second", m.perCore(), 100_000)
	r.atMost("generator's cores", m["gen"], noBar)
	if r.rival.figure > 0 {
		r.atLeast("times etcd's best ops/s", m["ops"]/r.rival.figure, 15)
		r.atLeast("times etcd's ops per core-second", m.perCore()/r.rival.perCore, 12)
	}
}

func halfLoad(r *run) error {
	m, err := r.hold(r.at(0.5))
	if err != nil {
		return err
	}
	r.atMost("p99, ms", m["p99"], 10)
	r.atMost("p99.9, ms", m["p99.9"], 25)
	return nil
}

func etcdAlone(r *run) error {
	m, err := r.sale(r.etcdTrials()[0])
	if err != nil {
		return err
	}
	r.rival.figure = m["w50"]
	r.atLeast("write p50 with one client, ms", m["w50"], noBar)
	return nil
}

func tenthLoad(r *run) error {
	full, err := r.sale(r.at(1))
	if err != nil {
		return err
	}
	m, err := r.hold(r.at(0.1))
	if err != nil {
		return err
	}
	r.atMost("% of the peak's CPU", 100*m["cores"]/full["cores"], 100.0/3)
	r.atMost("write p50, ms", m["w50"], noBar)
	if r.rival.figure > 0 {
		r.atMost("write p50 above etcd's, ms", m["w50"]-r.rival.figure, 1)
	}
	return nil
}

func etcdCurve(r *run) error { return r.curve(r.etcdTrials()) }

// verdictCurve uses the long trials of other scenarios, if they have been run. It ends in a closed loop.
func verdictCurve(r *run) error {
	var trials []trial
	for _, share := range []float64{0.1, 0.5, 1} {
		t := r.at(share)
		if !r.has(t.name()) {
			t = t.brief()
		}
		trials = append(trials, t)
	}
	return r.curve(append(trials, r.closed(saturating).brief()))
}

const saturating = 30_000 // operations in flight

func (r *run) curve(trials []trial) error {
	line := series{Name: r.name}
	for _, t := range trials {
		m, err := r.sale(t)
		if err != nil {
			return err
		}
		at := load.Commas(t.Rate) + " ops/s"
		if t.Rate == 0 {
			at = load.Commas(t.InFlight) + " in flight"
			r.atLeast("ops/s at "+at, m["ops"], noBar)
		}
		r.atMost(fmt.Sprintf("p99 at %s for %gs, ms", at, t.Duration.Seconds()), m["p99"], noBar)
		line.Points = append(line.Points, point{number(m["ops"]), number(m["p99"])})
	}
	r.sheet.Curves = append(r.sheet.Curves, line)
	return nil
}

// hotGroup offers its rate as writes alone, and then a fifth of those with 50 reads to each.
func hotGroup(r *run) error {
	t := r.trial("hot-writes")
	t.Name, t.ReadsPerWrite, t.Warmup = load.HotGroup, 0, t.Warmup/2
	m, err := r.sale(t)
	if err != nil {
		return err
	}
	r.atLeast("writes/s", m["ops"], 0.99*t.Rate)
	r.atMost("write p99, ms", m["p99"], 10)

	t.label, t.ReadsPerWrite, t.Rate, t.SpreadReads = "hot-reads", 50, 51*r.Rate/5, true
	if m, err = r.sale(t); err != nil {
		return err
	}
	r.atLeast("50 to 1: ops/s", m["ops"], 0.99*t.Rate)
	r.atMost("50 to 1: p99, ms", m["p99"], 10)
	return nil
}

func memory(r *run) error {
	const keySize = 16
	t := r.at(1)
	if time.Duration(r.retained()+1)*time.Second >= t.Duration {
		return errors.New("the run must last half as long again as the retention; raise --duration")
	}
	m, err := r.hold(t)
	if err != nil {
		return err
	}
	outcomes := m["ops"] / (1 + t.ReadsPerWrite) * r.Retention.Seconds()
	allowed := 1.4*float64(t.Keys*(keySize+t.ValueSize)) + 48*outcomes
	r.atMost("peak MB a node", m["MB"], noBar)
	r.atMost("peak / (1.4 × data + 48 B an outcome)", m["MB"]*1e6/allowed, 1)
	r.atMost("% grown after retention is reached", m["grown%"], 5)
	return nil
}

func growth(r *run) error {
	t := r.at(0.5)
	t.Keys /= 10
	few, err := r.sale(t)
	if err != nil {
		return err
	}
	all, err := r.hold(r.at(0.5))
	if err != nil {
		return err
	}
	r.atMost("% more CPU an operation", 100*(few.perCore()/all.perCore()-1), 30)
	r.atMost("slowest operation, ms", max(few["max"], all["max"]), 100)
	return nil
}
