// Package faultbench measures what buyers feel when one machine fails.
//
// Each kind of fault gets a trial: a fresh cluster of real processes, each in a
// network namespace of its own, and a sale by `verdict bench` from another.
// Package impact turns the sale's timeline into figures.
package faultbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// Config describes a run.
type Config struct {
	Cluster   local.Config  // each trial makes a folder in its Dir, and removes it
	ZoneDelay time.Duration // the round trip between three zones; zero for one zone
	SyncDelay time.Duration // added to every sync of every node
	NodeCores int           // the nodes share so many cores, and the clients the rest; zero for no division
	CoresEach int           // or each node has so many of its own

	NodePackets int     // a second, each way, on each node's link; zero for no limit
	Stolen      float64 // the most of a node's time that its host takes during a sale

	Generator  string   // the verdict command whose bench and Go client make the load
	BenchFlags []string // further arguments for bench
	Keys       int
	ValueSize  int
	Clients    int     // Go clients; by default, as bench chooses
	Rate       float64 // by default half of Capacity, or DefaultRate if that is not known
	Capacity   float64 // operations a second; the kinds "capacity" and "closed" set it
	MaxRate    float64 // at which the search for capacity stops; zero for no limit
	Overload   float64 // the rate of a surge, as a multiple of Capacity
	Busy       float64 // the rate of the busy kinds, likewise
	ClientLink int     // Mbit/s each way, for all clients together; zero for no limit

	Count  int           // faults of each kind
	Warmup time.Duration // not measured
	Usual  time.Duration // measured before the first fault
	Settle time.Duration // the longest wait for leaders to move back after a fault

	BacklogWrites, BacklogSize int
	Pending                    int // holds in a burst

	ArchiveDir string // where the kind "hour" makes a folder for its archive; by default, beside the nodes

	Record   bool   // record each sale's history, and check it
	Keep     string // a folder for each trial's logs and history, if they are wanted
	Progress io.Writer

	nodeCores []int
}

// DefaultRate is a rate that any machine can hold.
const DefaultRate = 20_000

// readyTimeout is how long a cluster may take to start, or a node to catch up.
const readyTimeout = 3 * time.Minute

// A Kind is a kind of fault, and how long each lasts.
type Kind struct {
	*scenario
	label  string // as it was asked for
	length time.Duration
}

// ParseKinds reads names, each perhaps with a length, as in return=15s. A class, or "all", stands for its kinds.
func ParseKinds(args []string) (kinds []Kind, err error) {
	for _, arg := range args {
		name, length, hasLength := strings.Cut(arg, "=")
		chosen := slices.DeleteFunc(slices.Clone(scenarios), func(s *scenario) bool { return !s.matches(name) })
		if len(chosen) == 0 {
			return nil, fmt.Errorf("no kind of fault is called %q; --help lists them", name)
		}
		for _, s := range chosen {
			k := Kind{s, s.name, s.length}
			if hasLength {
				k.label += "=" + length
				k.length, err = time.ParseDuration(length)
				if err != nil || k.length <= 0 {
					return nil, fmt.Errorf("%s: give a length as in %s=15s", arg, name)
				}
			}
			kinds = append(kinds, k)
		}
	}
	return kinds, nil
}

// Run makes a trial of each kind in turn. A missed target is a result. The error
// says which rows are void: an answer was wrong, or the cluster did not recover.
func Run(ctx context.Context, cfg Config, kinds []Kind) (rows []*impact.Row, err error) {
	if cfg.Count < 1 || cfg.Usual < 2*time.Second {
		return nil, errors.New("a trial needs at least one fault, after at least 2s of usual load")
	}
	if cfg.ValueSize < 1 || cfg.Overload < 1 || cfg.Pending < 1 || cfg.Busy <= 0 {
		return nil, errors.New("--value-size, --overload and --pending must be at least 1, and --busy above 0")
	}
	if cfg.NodePackets < 0 || cfg.Stolen < 0 || cfg.Stolen >= 1 {
		return nil, errors.New("--node-packets must not be negative, and --stolen must be at least 0 and below 1")
	}
	cfg.Progress = cmp.Or(cfg.Progress, io.Discard)
	if cfg.NodeCores < 0 || cfg.CoresEach < 0 || cfg.NodeCores > 0 && cfg.CoresEach > 0 {
		return nil, errors.New("give a positive --node-cores or --cores-each, not both")
	}
	if cores := cmp.Or(cfg.NodeCores, cfg.CoresEach*cfg.Cluster.Nodes); cores > 0 {
		cfg.nodeCores, err = local.SetAsideCores(cores)
		if err != nil {
			return nil, err
		}
	}
	for _, k := range kinds {
		if ctx.Err() != nil {
			break
		}
		measure := k.measure
		if measure == nil {
			measure = measureFaults
		}
		row, void := measure(ctx, &cfg, k)
		row = cmp.Or(row, new(impact.Row))
		row.Kind = k.label
		if void != nil {
			row.Void, err = void.Error(), errors.Join(err, fmt.Errorf("%s: %w", k.label, void))
		}
		rows = append(rows, row)
	}
	return rows, err
}

func (cfg *Config) rate() float64 { return cmp.Or(cfg.Rate, cfg.Capacity/2, DefaultRate) }

// measureFaults is the trial of most kinds: a sale, during which the fault strikes several times.
func measureFaults(ctx context.Context, cfg *Config, k Kind) (*impact.Row, error) {
	t, err := startTrial(ctx, cfg, k)
	if err != nil {
		return nil, err
	}
	defer t.close()
	if k.load != nil {
		return t.row(k.load(t, t.injectRepeatedly))
	}
	return t.row(t.sell(cfg.rate(), []string{"--until-served"}, t.injectRepeatedly))
}

// row measures the trial's faults. It passes on void, with anything else that was wrong.
func (t *trial) row(result *load.Result, void error) (*impact.Row, error) {
	if result == nil {
		return nil, void
	}
	shape := t.cluster.Config()
	sale, err := impact.NewSale(result, t.faults, impact.Setup{
		Groups: shape.Groups, ElectionTimeout: shape.ElectionTimeout, RoundTrip: t.ZoneDelay, Capacity: t.Capacity,
	})
	if err != nil {
		return nil, cmp.Or(void, err)
	}
	row := sale.Measure(t.kind.class, t.faults)
	row.Note = cmp.Or(row.Note, t.note)
	if void != nil && row.Note != "" {
		t.logf("%s", row.Note) // the table leaves it out
	}
	return row, void
}

// injectRepeatedly lets the usual time pass, and then injects the fault at the hottest group's leader again and again.
func (t *trial) injectRepeatedly() error {
	sleep.For(t.ctx, t.Usual)
	count := t.Count
	if t.kind.once {
		count = 1
	}
	for i := range count {
		before, err := t.cluster.Status(t.ctx)
		if err != nil {
			return err
		}
		victim, err := t.hottestLeader()
		if err != nil {
			return err
		}
		f := impact.Fault{Kind: t.kind.label, Node: victim.Name, Led: leaderships(before)[victim.Name]}
		t.logf("%d of %d, at %s, which leads %d groups", i+1, count, f.Node, f.Led)
		if err := t.kind.inject(t, victim, &f); err != nil {
			return err
		}
		after, err := t.settle()
		if err != nil {
			return err
		}
		f.Settled, f.Elections = time.Now(), terms(after)-terms(before)
		t.faults = append(t.faults, f)
	}
	sleep.For(t.ctx, 100*time.Millisecond) // the sale must outlast the last fault
	return nil
}
