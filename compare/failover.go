package main

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// impatient is a client that soon gives up on an attempt, and sends it again.
var impatient = access{Deadline: 250 * time.Millisecond, Resends: 40}

// play runs a trial in which f strikes r.Faults times.
func (f fault) play(r *run, label string, a access) (*outcome, error) {
	t := r.trial(label)
	t.Duration, t.access, t.proxied, t.script = 0, a, f.kind == history.Cut, torment(f)
	return r.play(t)
}

// verdict measures what a fault does to Verdict's writes.
func (f fault) verdict(r *run) error {
	o, err := f.play(r, "faults", access{})
	if err != nil {
		return err
	}
	worst := o.worst(func(i impact) float64 { return ms(i.Settle.Max()) })
	slowest, p99Bar, maxBar := ms(worst.Settle.Max()), noBar, ms(2*r.Timeout)
	if f.kind == history.Down {
		p99Bar, maxBar = 50, 100
	}
	r.held(o)
	r.atLeast("writes hit by a fault", -o.most(func(i impact) float64 { return -float64(i.Settle.Count()) }), noBar)
	r.atMost("settle p99, ms", o.most(func(i impact) float64 { return p99(&i.Settle) }), p99Bar)
	r.atMost("settle max, ms", slowest, maxBar)
	r.atMost("settle max of the median fault, ms", o.median(func(i impact) float64 { return ms(i.Settle.Max()) }), noBar)
	r.atMost("other groups' write p99 / usual", o.most(func(i impact) float64 { return p99(&i.Others) / p99(&i.Usual) }), 2)
	r.trace(o, worst)
	return nil
}

func (o *outcome) ranked(by func(impact) float64) []impact {
	return slices.SortedFunc(slices.Values(o.impacts), func(a, b impact) int { return cmp.Compare(by(b), by(a)) })
}

func (o *outcome) worst(by func(impact) float64) impact   { return o.ranked(by)[0] }
func (o *outcome) most(of func(impact) float64) float64   { return of(o.worst(of)) }
func (o *outcome) median(of func(impact) float64) float64 { return of(o.ranked(of)[len(o.impacts)/2]) }

// surge offers half of capacity, then three times capacity, and then half again.
// The nodes get one core each, or a generator beside them could not outrun them.
func surge(r *run) error {
	const before, after = 3 * time.Second, 3 * time.Second
	t := r.trial("capacity")
	t.Rate, t.InFlight = 0, 20_000
	full, err := r.play(t)
	if err != nil {
		return err
	}
	t = r.trial("surge")
	t.Rate, t.access = full.OpsPerSecond/2, impatient
	t.Surge, t.Duration = load.Surge{Factor: 6, At: before, For: r.Duration}, before+r.Duration+after
	t.Drain += impatient.Deadline * time.Duration(impatient.Resends)
	t.script = func(s *stage) error {
		leaders, err := s.leaders(s.ctx)
		if err != nil {
			return err
		}
		sleep.For(s.ctx, before+r.Duration/3)
		return s.strike(kill, s.leader(leaders), leaders, r.Duration*2/3+after)
	}
	o, err := r.play(t)
	if err != nil {
		return err
	}
	from, to := o.Start.Add(before), o.Start.Add(before+r.Duration)
	usual, during, later := o.Between(o.Start, from), o.Between(from, to), o.Between(to.Add(time.Second), to.Add(2*time.Second))
	r.atLeast("capacity, ops/s", full.OpsPerSecond, noBar)
	offered, dropped := float64(during.Read.Count()+during.Settle.Count()), float64(during.Dropped)
	r.atMost("% of the surge that found 500,000 in flight", 100*dropped/offered, noBar)
	r.atMost("generator's mean delay in the surge, ms", float64(during.SendDelaySum)/1000/max(offered-dropped, 1), noBar)
	r.atLeast("% of capacity that commits", 100*float64(during.WritesDone)/r.Duration.Seconds()/full.WritesPerSecond, 80)
	r.atMost("peak memory / that at capacity", o.peakRSS()/full.peakRSS(), 2)
	r.atMost("write p99 1 s after / before", p99(&later.Settle)/p99(&usual.Settle), 2)
	return nil
}

func rolling(r *run) error {
	t := r.trial("rolling")
	t.Duration = 0
	t.script = func(s *stage) error {
		nodes := s.store.(verdictStore).Nodes()
		return s.repeat(func(i int, _ node, _ []leadership) error {
			n := nodes[i%len(nodes)]
			defer s.note(history.Down, n.Name)()
			ctx, cancel := context.WithTimeout(s.ctx, patience)
			defer cancel()
			return errors.Join(n.Stop(ctx), s.start(n), n.WaitReady(ctx))
		})
	}
	o, err := r.play(t)
	if err != nil {
		return err
	}
	r.held(o)
	r.atMost("unknown", float64(o.Total.Unknown), 0)
	r.atMost("failed operations", unserved(o), 0)
	r.atMost("slowest operation, ms", ms(o.Latency.Max()), noBar)
	return nil
}

// countTerms returns a script that does no harm, and counts the new terms of the
// measured time. So a transfer by the balancer counts too.
func countTerms(terms *uint64) func(*stage) error {
	return func(s *stage) error {
		end := time.Now().Add(s.Duration)
		before, err := s.sumOfTerms()
		if err != nil {
			return err
		}
		sleep.For(s.ctx, time.Until(end))
		after, err := s.sumOfTerms()
		*terms = after - before
		return err
	}
}

// sumOfTerms waits until every group has a leader.
func (s *stage) sumOfTerms() (sum uint64, err error) {
	var leaders []leadership
	err = until(s.ctx, func(ctx context.Context) (err error) {
		leaders, err = s.leaders(ctx)
		return err
	})
	for _, l := range leaders {
		sum += l.term
	}
	return sum, err
}

func quiet(r *run) error {
	var terms uint64
	t := r.trial("quiet")
	t.script = countTerms(&terms)
	o, err := r.play(t)
	if err != nil {
		return err
	}
	r.held(o)
	r.atMost("elections", float64(terms), 0)
	r.atMost("p99, ms", p99(&o.Latency), noBar)
	r.atMost("slowest operation, ms", ms(o.Latency.Max()), noBar)
	return nil
}

// held notes the rate that a trial held, which must be all but what was offered,
// and how much of the latency was the generator's own.
func (r *run) held(o *outcome) {
	r.atLeast("ops/s", o.OpsPerSecond, 0.99*o.Rate)
	r.atMost("generator's mean delay, ms", float64(o.Total.SendDelaySum)/1000/float64(o.Latency.Count()), noBar)
}

func unserved(o *outcome) float64 {
	return float64(o.Total.Unknown + o.Total.Failed + o.Total.Unanswered + o.Total.Dropped)
}

func (o *outcome) peakRSS() (peak float64) {
	for _, u := range o.usage {
		peak = max(peak, float64(u.RSS))
	}
	return peak
}

func p99(l *load.Latencies) float64 { return ms(l.Quantile(0.99)) }

func ms(d time.Duration) float64 {
	if d == load.Never {
		return math.Inf(1)
	}
	return float64(d) / float64(time.Millisecond)
}
