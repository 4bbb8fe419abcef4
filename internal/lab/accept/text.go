package accept

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/tallyhoe/verdict/internal/lab/load"
)

// Print writes the report for people. With details, it has a line for each machine and each second.
func (r *Report) Print(out io.Writer, details bool) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	fmt.Fprintf(w, "== %s: %d servers, %d generators, %s connections, %s keys, %s, %.0f s\n",
		r.Run, r.Servers, r.Generators, load.Commas(r.Connections), load.Commas(r.Keys), r.Workload, r.Seconds)
	fmt.Fprintf(w, "%s writes and %s reads a second; p50 %v ms, p99 %v ms\n", load.Commas(r.Writes), load.Commas(r.Reads), r.P50, r.P99)
	fmt.Fprintf(w, "floor: p50 %v ms, p99 %v ms; with the sale's bytes and packets, p50 %v ms, p99 %v ms; a server answers %s packets a second at most\n",
		r.FloorP50, r.FloorP99, r.LoadedFloorP50, r.LoadedFloorP99, load.Commas(r.MostPackets))

	fmt.Fprintln(w, "\nleast/median/most\tbusy %\tstolen %\tin a second\tcores\tGB\tretransmits\ttimeouts\tpackets/s\tmost MB/s\tlink MB/s")
	r.printMachines(w, details, (*MachineUsage).figures)
	r.printSpent(w, details)
	r.printStages(w)

	fmt.Fprintln(w, "\nms, write/read\tat s\tdone\tp50\tp99\tslowest\tverdict\trefused\tsent late\telections")
	r.Usual.print(w, "no fault")
	for _, f := range r.Faults {
		name := string(f.Kind)
		if f.Kind.byServer() {
			name += fmt.Sprintf(" of %d, leading %d", len(f.Victims), f.Led)
		}
		f.print(w, name)
	}
	for i := 0; details && i < len(r.Timeline); i++ {
		r.Timeline[i].print(w, "second")
	}
	for _, m := range r.Machines {
		if details && m.Sale != nil {
			m.Sale.print(w, m.Name)
		}
	}

	fmt.Fprintln(w)
	for _, b := range r.Bars {
		fmt.Fprintf(w, "%s\t%s\t%s\n", map[bool]string{true: "met", false: "MISSED"}[b.Met], b.Name, b.Measured)
	}
	for _, cause := range slices.Sorted(maps.Keys(r.Elections)) {
		fmt.Fprintf(w, "elections whose predecessor was %s: %d\n", cause, r.Elections[cause])
	}
	if len(r.Starved) > 0 {
		fmt.Fprintf(w, "their hosts took at least %d%% of the time of: %s\n", starvedFrom, strings.Join(r.Starved, " "))
	}
	if r.Refused > 0 {
		fmt.Fprintln(w, "one failure:", r.Failure)
	}
	for _, text := range slices.Concat(r.Examples, r.Problems) {
		fmt.Fprintln(w, "PROBLEM", text)
	}
	if r.Check != nil && r.Check.Err() != nil {
		fmt.Fprint(w, r.Check)
	}
	fmt.Fprintln(w)
}

func (s *Span) print(w io.Writer, name string) {
	fmt.Fprintf(w, "%s\t%.0f\t%s\t%v\t%v\t%v\t%v\t%s\t%v\t%d\n",
		name, s.At, load.Commas(s.Done), s.P50, s.P99, s.Slowest, s.Verdict, load.Commas(s.Refused), s.SendDelay, s.Elections)
}

func (m *MachineUsage) figures() []float64 {
	return []float64{m.Busy, m.Stolen, m.MostStolen, m.Cores, float64(m.RSS/1e8) / 10, m.Retransmits, m.Timeouts, m.Packets, m.MostSent, m.Link}
}

func (r *Report) printMachines(w io.Writer, details bool, figures func(*MachineUsage) []float64) {
	printRanges(w, "servers", r.Machines[:r.Servers], figures)
	printRanges(w, "generators", r.Machines[r.Servers:], figures)
	for i := 0; details && i < len(r.Machines); i++ {
		printRanges(w, r.Machines[i].Name, r.Machines[i:i+1], figures)
	}
}

func printRanges(w io.Writer, name string, machines []MachineUsage, figures func(*MachineUsage) []float64) {
	columns := make([][]float64, len(figures(new(MachineUsage))))
	for _, m := range machines {
		for i, x := range figures(&m) {
			columns[i] = append(columns[i], x)
		}
	}
	cells := []string{name}
	for _, c := range columns {
		slices.Sort(c)
		if least, most := c[0], c[len(c)-1]; least == most {
			cells = append(cells, fmt.Sprint(least))
		} else {
			cells = append(cells, fmt.Sprintf("%v/%v/%v", least, c[len(c)/2], most))
		}
	}
	fmt.Fprintln(w, strings.Join(cells, "\t"))
}
