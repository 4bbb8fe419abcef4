package main

import (
	"cmp"
	"fmt"
	"log"
	"slices"
)

// equalFaults are the kinds of the scenario equal that strike the leader.
var equalFaults = map[string]fault{"kill": kill, "pause": pause, "cut": cut}

// These kinds have no fault. They show what a setup costs while nothing fails.
const (
	steady    = "steady"    // at --rate
	saturated = "saturated" // a closed loop

	saturatedInFlight = 1024
)

// equal gives every setup the same faults under the same load, one after the other.
func equal(r *run) error {
	for _, kind := range r.Kinds {
		_, isFault := equalFaults[kind]
		if !isFault && kind != steady && kind != saturated {
			return fmt.Errorf("--kinds has %q; give kill, pause, cut, steady or saturated", kind)
		}
		for _, name := range r.Setups {
			s, err := parseSetup(name, r.Retention)
			if err != nil {
				return err
			}
			row := *r
			row.name = s.label
			row.void(s.measure(*r, kind))
		}
	}
	return nil
}

func (s setup) measure(r run, kind string) error {
	length, play, report := r.Outage, s.playFaults, (*run).reportFaults
	if _, isFault := equalFaults[kind]; !isFault {
		length, play, report = r.Duration, s.playNoFault, (*run).reportNoFault
	}
	if kind == saturated {
		r.Rate = 0
	}
	name := fmt.Sprintf("%s/%v/%.0f/%s", kind, length, r.Rate, s.name)
	r.Groups, r.Timeout, r.etcdHeartbeat = s.groups, cmp.Or(s.timeout, r.Timeout), s.heartbeat
	if s.etcd {
		r.system, r.EtcdKeys = system{name: "etcd"}, r.Keys
		name += fmt.Sprint("/heartbeat:", r.heartbeat())
	}
	got, err := r.read(name, func(r *run) (readout, error) {
		log.Printf("%s %s", r.name, name)
		return play(r, kind)
	})
	if err != nil {
		return err
	}
	r.name = s.label
	report(&r, kind, got)
	r.atMost(kind+": writes that ended in an error", got["failed"], noBar)
	r.atMost(kind+": wrong results", got["wrong"], noBar)
	return nil
}

func (s setup) playFaults(r *run, kind string) (readout, error) {
	o, err := equalFaults[kind].play(r, s.name, s.access)
	if err != nil {
		return nil, err
	}
	return o.equalReadout(), nil
}

func (s setup) playNoFault(r *run, kind string) (readout, error) {
	t := r.trial(s.name)
	if kind == saturated {
		t.InFlight = saturatedInFlight
	}
	var terms uint64
	t.access, t.script = s.access, countTerms(&terms)
	o, err := r.play(t)
	if err != nil {
		return nil, err
	}
	got := o.equalReadout()
	got["elections"], got["w99"], got["wmax"] = float64(terms), p99(&o.Total.Settle), ms(o.Total.Settle.Max())
	return got, nil
}

func (o *outcome) equalReadout() readout {
	got := readout{
		"ops": o.OpsPerSecond, "writes": float64(o.Total.Settle.Count()), "w50": ms(o.Total.Settle.Quantile(0.5)),
		"failed": float64(o.Total.Settle.Count()) - float64(o.Total.Committed), "wrong": float64(o.misled + o.Violations.Count),
		"failed_reads": float64(o.Total.Read.Count()) - float64(o.Total.Served), "read": ms(o.Total.Read.Max()),
		"cores": o.Cost.ServerCPU / o.Duration.Seconds(),
	}
	for n, i := range o.impacts {
		got[fmt.Sprint("fault", n+1)] = ms(i.SlowestWrite)
	}
	if o.Audit.Complete {
		got["audits"] = 1
	}
	if o.report != nil && o.report.Err() == nil {
		got["histories"] = 1
	}
	return got
}

func (r *run) reportFaults(kind string, got readout) {
	var slowest []float64
	for n := range r.Faults {
		slowest = append(slowest, got[fmt.Sprint("fault", n+1)])
	}
	slices.Sort(slowest)
	r.sheet.addFaults(kind, r.name, slowest)
	r.atMost(kind+": slowest write in the median fault, ms", slowest[len(slowest)/2], noBar)
	r.atMost(kind+": slowest write, ms", slices.Max(slowest), noBar)
}

func (r *run) reportNoFault(kind string, got readout) {
	r.atLeast(kind+": ops/s", got["ops"], noBar)
	r.atMost(kind+": elections", got["elections"], noBar)
	r.atMost(kind+": write p99, ms", got["w99"], noBar)
	r.atMost(kind+": slowest write, ms", got["wmax"], noBar)
}
