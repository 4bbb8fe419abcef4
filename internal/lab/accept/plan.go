// Package accept tests a fleet of machines with a sale, its faults and its bars.
//
// Every machine gets the same [Plan], [Fleet] and start time, works out the same timetable from
// them, and does its own part: see [Machine]. No machine sends another a command. Each leaves a
// folder of records, and [Reports] judges those together.
//
// A run has a fresh cluster, and these stages:
//
//	floor | setup: found and stock | warm-up | sale, with faults | drain | audit
package accept

import (
	"cmp"
	"embed"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/tallyhoe/verdict/internal/lab/load"
)

// A Plan is runs that follow each other.
type Plan struct {
	Runs []Run `toml:"run"`
}

// A Run is one sale on a fresh cluster. Its rate and counts are of all generators together.
// docs/acceptance.md describes the fields.
type Run struct {
	Name   string
	Binary string // a label; empty for this program

	Workload    string
	Keys        int
	Rate        float64
	InFlight    int `toml:"in_flight"` // for each server, if there is no Rate
	Connections int
	SpreadReads bool `toml:"spread_reads"`
	History     int  // one in so many blocks of seats is recorded; zero for none

	Groups    int
	Retention time.Duration
	TLS       bool
	Archive   bool     // the operator keeps one, from the founding on
	Serve     []string // further flags
	Bench     []string

	Floor, Setup, Warmup, Length, Audit time.Duration

	Faults []Fault `toml:"fault"`

	Number int       `toml:"-"` // from zero
	Start  time.Time `toml:"-"`
}

// A Fault is something done to servers, or by the operator. At counts from the end of the warm-up.
type Fault struct {
	Kind    Kind
	At, For time.Duration

	// One of these names the victims.
	Servers []int
	Zone    string
	Leaders int // of so many of the hottest groups

	Pending int // holds that are sent to those groups as their leaders fail
}

// A Kind is a kind of Fault.
type Kind string

// A server injects these on its own node, except Power.
const (
	Kill    Kind = "kill"    // and start it again
	Freeze  Kind = "freeze"  // stop the process
	Slow    Kind = "slow"    // stop it for 70 ms of every 100
	Cut     Kind = "cut"     // drop its packets to and from peers; readers stay attached
	Silence Kind = "silence" // drop all of its packets
	Crash   Kind = "crash"   // Silence and Kill, which is what others see of a power cut
	Power   Kind = "power"   // cut from outside, at some time within For
)

// The operator runs these commands.
const (
	Drain  Kind = "drain"
	Move   Kind = "move" // a replica of every group
	Backup Kind = "backup"
)

func (k Kind) byOperator() bool { return k == Drain || k == Move || k == Backup }

func (k Kind) byServer() bool {
	return slices.Contains([]Kind{Kill, Freeze, Slow, Cut, Silence, Crash, Power}, k)
}

const (
	drainTime = 3 * time.Second        // for a sale's last answers
	interval  = 500 * time.Millisecond // of the timeline
	notice    = time.Second            // before a fault, in which its victims are found and clocks are read
)

//go:embed plans/*.toml
var builtIn embed.FS

// PlanText returns the built-in plan of that name, or else the file at that path.
func PlanText(name string) ([]byte, error) {
	if text, err := builtIn.ReadFile("plans/" + name + ".toml"); err == nil {
		return text, nil
	}
	return os.ReadFile(name)
}

// ParsePlan reads a plan for a fleet, and gives each run its time.
func ParsePlan(text []byte, fleet *Fleet, start time.Time) (*Plan, error) {
	p := new(Plan)
	meta, err := toml.Decode(string(text), p)
	switch {
	case err != nil:
		return nil, err
	case len(meta.Undecoded()) > 0:
		return nil, fmt.Errorf("%s is not a setting of a plan", meta.Undecoded()[0])
	case len(p.Runs) == 0:
		return nil, errors.New("the plan has no [[run]]")
	}
	for i := range p.Runs {
		r := &p.Runs[i]
		r.Number, r.Start = i, start
		r.fillIn()
		if err := r.check(fleet); err != nil {
			return nil, fmt.Errorf("run %d (%s): %w", i+1, r.Name, err)
		}
		start = r.End()
	}
	return p, nil
}

func (r *Run) fillIn() {
	r.Name, r.Workload = cmp.Or(r.Name, "sale"), cmp.Or(r.Workload, load.FlashSale)
	r.Keys, r.Groups, r.InFlight = cmp.Or(r.Keys, 2_000_000), cmp.Or(r.Groups, 64), cmp.Or(r.InFlight, 18_000)
	r.Floor, r.Setup = cmp.Or(r.Floor, 15*time.Second), cmp.Or(r.Setup, 20*time.Second)
	r.Warmup, r.Length, r.Audit = cmp.Or(r.Warmup, 4*time.Second), cmp.Or(r.Length, 15*time.Second), cmp.Or(r.Audit, 6*time.Second)
}

var plainName = regexp.MustCompile(`^[\w-]+$`)

func (r *Run) check(fleet *Fleet) error {
	switch {
	case !plainName.MatchString(r.Name):
		return errors.New("a name may have only letters, digits, - and _")
	case min(r.Floor, r.Setup, r.Warmup, r.Length, r.Audit) < time.Millisecond:
		return errors.New(`give each length of time with its unit, as in "20s"`)
	case min(r.Groups, r.InFlight, r.Connections, r.History) < 0:
		return errors.New("a count must not be negative")
	}
	free := time.Duration(0) // a server injects one fault at a time
	for _, f := range r.Faults {
		if err := f.check(r, fleet); err != nil {
			return fmt.Errorf("the %s at %v: %w", f.Kind, f.At, err)
		}
		if f.At < free+notice {
			return fmt.Errorf("the %s at %v must come at least %v after the opening, and after the end of the fault before it", f.Kind, f.At, notice)
		}
		free = f.At + f.For
	}
	sale := load.Defaults()
	sale.Workload, sale.Rate = r.workload(), r.Rate
	return sale.Check()
}

func (f *Fault) check(r *Run, fleet *Fleet) error {
	switch {
	case !f.Kind.byServer() && !f.Kind.byOperator():
		return errors.New("the kinds are kill, freeze, slow, cut, silence, crash, power, drain, move and backup")
	case f.At+f.For >= r.Length:
		return errors.New("it must end before the sale does")
	case slices.ContainsFunc(f.Servers, func(i int) bool { return i < 0 || i >= len(fleet.Servers) }):
		return fmt.Errorf("the servers are numbered from 0 to %d", len(fleet.Servers)-1)
	case f.Leaders < 0 || f.Leaders > r.Groups || f.Pending < 0 || f.Pending > 0 && f.Leaders == 0:
		return errors.New("leaders must be at most the number of groups, and pending needs leaders")
	case f.Kind == Drain && len(f.Servers) != 1:
		return errors.New("it needs one server")
	case f.Kind.byServer() && (f.For < time.Millisecond || f.Leaders == 0 && len(f.named(fleet)) == 0):
		return errors.New("it needs a time in 'for', and servers, leaders or one of the fleet's zones")
	}
	return nil
}

// named returns the victims that are known in advance.
func (f *Fault) named(fleet *Fleet) (servers []int) {
	for i := range fleet.Servers {
		if slices.Contains(f.Servers, i) || f.Zone != "" && f.Zone == fleet.zone(i) {
			servers = append(servers, i)
		}
	}
	return servers
}

func (r *Run) workload() load.Workload {
	w := load.Defaults().Workload
	w.Name, w.Keys = r.Workload, r.Keys
	if w.Name == load.Even {
		w.Skew = 0
	}
	return w
}

func (r *Run) nodesStart() time.Time { return r.Start.Add(r.Floor) }
func (r *Run) warms() time.Time      { return r.nodesStart().Add(r.Setup) }
func (r *Run) closes() time.Time     { return r.At(r.Length) }

// At returns the time that is d after the end of the warm-up.
func (r *Run) At(d time.Duration) time.Time { return r.warms().Add(r.Warmup + d) }

// End returns when the run's nodes are stopped.
func (r *Run) End() time.Time { return r.closes().Add(drainTime + r.Audit) }

// Title names the run, and its folder.
func (r *Run) Title() string { return fmt.Sprintf("%d-%s", r.Start.Unix(), r.Name) }
