package main

import (
	"fmt"
	"log"
	"slices"
	"strconv"
	"strings"
	"time"
)

// equalKinds are the faults of the scenario equal.
var equalKinds = map[string]fault{"kill": kill, "pause": pause, "cut": cut}

// A setup is a store and a way of using it. README.md explains the names.
type setup struct {
	name, label string
	etcd        bool
	groups      int // Verdict's
	access      access
}

func parseSetup(name string, retention time.Duration) (setup, error) {
	kind, arg, _ := strings.Cut(name, ":")
	retry, healthCheck := strings.CutSuffix(kind, "+health")
	groups, groupsErr := strconv.Atoi(arg)
	deadline, deadlineErr := time.ParseDuration(arg)
	switch {
	case name == "plain":
		return setup{name: name, label: "etcd, no retry", etcd: true}, nil
	case kind == "verdict" && groupsErr == nil:
		label := fmt.Sprintf("Verdict, %d groups", groups)
		if groups == 1 {
			label = "Verdict, 1 group"
		}
		return setup{name: name, label: label, groups: groups}, nil
	case (retry == "blind" || retry == "idempotent") && deadlineErr == nil:
		s := setup{name: name, label: fmt.Sprintf("etcd, %s retry after %v", retry, deadline), etcd: true}
		s.access = access{Deadline: deadline, HealthCheck: healthCheck}
		if retry == "idempotent" {
			s.access.Retention = retention
		}
		if healthCheck {
			s.label += ", health checks"
		}
		return s, nil
	}
	return setup{}, fmt.Errorf("--setups has %q; give plain, blind[+health]:DEADLINE, idempotent[+health]:DEADLINE or verdict:GROUPS", name)
}

// equal gives every setup the same faults under the same load, one after the other.
func equal(r *run) error {
	for _, kind := range r.Kinds {
		if _, ok := equalKinds[kind]; !ok {
			return fmt.Errorf("--kinds has %q; give kill, pause or cut", kind)
		}
		for _, name := range r.Setups {
			s, err := parseSetup(name, r.Retention)
			if err != nil {
				return err
			}
			r.void(s.measure(*r, kind))
		}
	}
	return nil
}

func (s setup) measure(r run, kind string) error {
	name := fmt.Sprintf("%s/%v/%.0f/%s", kind, r.Outage, r.Rate, s.name)
	r.Groups = s.groups
	if s.etcd {
		r.system, r.EtcdKeys = system{name: "etcd"}, r.Keys
		name += fmt.Sprint("/heartbeat:", r.etcdHeartbeat())
	}
	got, err := r.read(name, func(r *run) (readout, error) {
		log.Printf("%s %s", r.name, name)
		return s.play(r, equalKinds[kind])
	})
	if err != nil {
		return err
	}
	r.name = s.label
	r.reportEqual(kind, got)
	return nil
}

func (s setup) play(r *run, f fault) (readout, error) {
	o, err := f.play(r, s.name, s.access)
	if err != nil {
		return nil, err
	}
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
	return got, nil
}

func (r *run) reportEqual(kind string, got readout) {
	var slowest []float64
	for n := range r.Faults {
		slowest = append(slowest, got[fmt.Sprint("fault", n+1)])
	}
	slices.Sort(slowest)
	r.sheet.addFaults(kind, r.name, slowest)
	r.atMost(kind+": slowest write in the median fault, ms", slowest[len(slowest)/2], noBar)
	r.atMost(kind+": slowest write, ms", slices.Max(slowest), noBar)
	r.atMost(kind+": writes that ended in an error", got["failed"], noBar)
	r.atMost(kind+": wrong results", got["wrong"], noBar)
}
