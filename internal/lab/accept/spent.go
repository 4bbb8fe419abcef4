package accept

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/load"
)

// This file says where a run's time went: by phase, by machine and by request.

// A Phase says how many seconds after its beginning the generators had finished it.
type Phase struct {
	Name    string  `json:"name"`
	Half    float64 `json:"half_s"`
	Most    float64 `json:"ninety_percent_s"`
	All     float64 `json:"all_s"`
	Slowest string  `json:"slowest"`
}

// newPhase takes the time at which each generator finished. One that never did is left out.
func newPhase(name string, began time.Time, finished map[string]time.Time) Phase {
	var order []string
	for generator, at := range finished {
		if !at.IsZero() {
			order = append(order, generator)
		}
	}
	if len(order) == 0 {
		return Phase{Name: name}
	}
	slices.SortFunc(order, func(a, b string) int { return cmp.Or(finished[a].Compare(finished[b]), cmp.Compare(a, b)) })
	took := func(percent int) float64 {
		return finished[order[(len(order)*percent+99)/100-1]].Sub(began).Round(100 * time.Millisecond).Seconds()
	}
	return Phase{name, took(50), took(90), took(100), order[len(order)-1]}
}

func phases(rec *records, parts map[string]*load.Result) []Phase {
	ready, stocked, audited := map[string]time.Time{}, map[string]time.Time{}, map[string]time.Time{}
	rec.each(func(name string, e event) {
		if e.Ready {
			ready[name] = e.At
		}
	})
	for name, part := range parts {
		stocked[name], audited[name] = part.Stocked, part.Audited
	}
	run := rec.Run
	return []Phase{
		newPhase("founding", run.nodesStart(), ready),
		newPhase("founding and stocking", run.nodesStart(), stocked),
		newPhase("draining and audit", run.closes(), audited),
	}
}

// Spent divides a machine's time in the sale. The first five add up to its cores.
type Spent struct {
	Process    float64 `json:"process"` // the node or the generator, with its system calls
	Interrupts float64 `json:"interrupts"`
	Others     float64 `json:"others"` // such as a network's tunnels, and the kernel's own threads
	Stolen     float64 `json:"stolen"`
	Idle       float64 `json:"idle"`

	Disk     float64 `json:"disk_busy"` // percent of the time
	Received float64 `json:"received_packets_per_s"`
	Sent     float64 `json:"sent_mb_per_s"`
}

func (s *Spent) add(now, then *usage) {
	process, interrupts := max(0, now.CPUSeconds-then.CPUSeconds), now.Network-then.Network
	s.Process += process
	s.Interrupts += interrupts
	s.Others += now.Busy - then.Busy - process - interrupts
	s.Stolen += now.Stolen - then.Stolen
	s.Idle += now.Idle - then.Idle
	s.Disk += 100 * (now.Disk - then.Disk)
	s.Received += now.Received - then.Received
	s.Sent += (now.Sent - then.Sent) / 1e6
}

// divide turns totals into rates.
func (s *Spent) divide(seconds float64) {
	for _, cores := range []*float64{&s.Process, &s.Interrupts, &s.Others, &s.Stolen, &s.Idle} {
		*cores = math.Round(10*max(*cores, 0)/seconds) / 10
	}
	for _, rate := range []*float64{&s.Disk, &s.Received, &s.Sent} {
		*rate = math.Round(*rate / seconds)
	}
}

func (m *MachineUsage) spent() []float64 {
	s := &m.Spent
	return []float64{s.Process, s.Interrupts, s.Others, s.Stolen, s.Idle, s.Disk, s.Received, s.Sent}
}

// AtNodes is the mean time that things took inside the nodes, in the first half of the time before the faults.
type AtNodes struct {
	Request impact.Pair   `json:"request_ms"` // from when the core took it, so with the rounds between nodes
	Sync    impact.Millis `json:"sync_ms"`
}

func atNodes(rec *records) AtNodes {
	grown := grownMetrics(rec)
	mean := func(histogram, labels string) impact.Millis {
		return impact.Millis(1000 * grown[histogram+"_sum"+labels] / max(grown[histogram+"_count"+labels], 1))
	}
	const requests = "verdict_request_duration_seconds"
	return AtNodes{
		Request: impact.Pair{Write: mean(requests, `{request="write"}`), Read: mean(requests, `{request="read"}`)},
		Sync:    mean("verdict_fsync_duration_seconds", ""),
	}
}

// readMetrics returns the values of a saved page by their series. A server that left none has none.
func readMetrics(path string) map[string]float64 {
	text, _ := readCompressed(path)
	values := map[string]float64{}
	for line := range bytes.Lines(text) {
		if words := bytes.Fields(line); len(words) == 2 {
			values[string(words[0])], _ = strconv.ParseFloat(string(words[1]), 64)
		}
	}
	return values
}

func (r *Report) printSpent(w io.Writer, details bool) {
	fmt.Fprintln(w, "\ncores\tprocess\tinterrupts\tothers\tstolen\tidle\tdisk busy %\tpackets in/s\tMB/s out")
	r.printMachines(w, details, (*MachineUsage).spent)
	fmt.Fprintln(w, "\nseconds until done\thalf\t90%\tall\tthe last")
	for _, p := range r.Phases {
		fmt.Fprintf(w, "%s\t%v\t%v\t%v\t%s\n", p.Name, p.Half, p.Most, p.All, p.Slowest)
	}
	fmt.Fprintf(w, "\ninside a node, a write/read took %v ms on average, and a sync %v\n", r.AtNodes.Request, r.AtNodes.Sync)
}
