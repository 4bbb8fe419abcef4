// Package chaos runs a cluster of real processes under load, does to it
// whatever it promises to survive, and has package check judge what its clients
// saw. It needs no privileges: partitions are made by proxies.
//
// A seed fixes the faults and each client's random choices. It cannot fix how
// the processes interleave; that is what the simulator is for.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/check"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

const (
	replicas = 5

	// recoveryTimeout is how long the cluster may take to recover once nothing is wrong.
	recoveryTimeout = time.Minute

	// retention is short, so that outcomes are forgotten during a run.
	retention = time.Minute
)

// Config describes a run.
type Config struct {
	Cluster  local.Config // its Dir must be new or empty
	Seed     uint64
	Duration time.Duration // of the faults, which are let finish; zero for each of them once
	Rate     int           // operations a second that the clients offer
	Faults   []string      // among [Faults]; by default, all that the cluster and the machine allow
	MaxDisk  int64         // bytes in Dir beyond which the run stops and fails
	Check    check.Options
	Progress io.Writer

	Seats   bool // all buyers use rows of seats, and holds that read first
	Archive bool // keep one, and end by restoring it; see [archiveCheck]

	Collections bool // all buyers use those, with the commands of package family

	UpgradeFrom string // an earlier release's binary to begin with; the faults then come twice, see [run.upgrade]
}

// A Result is what a run did and found.
type Result struct {
	Seed     uint64         `json:"seed"`
	Seconds  float64        `json:"seconds"`
	Answered int64          `json:"answered"` // operations that were served or got a definite outcome
	Answers  map[string]int `json:"answers"`
	Faults   map[string]int `json:"faults"`
	History  string         `json:"history"`
	Report   *check.Report  `json:"report"`
	Archive  *ArchiveResult `json:"archive,omitempty"`
}

// Run makes a run. The error says why it did not pass: a node ended by itself,
// the cluster did not recover, or the history broke a promise. There is a
// result whenever the cluster could be started.
func Run(ctx context.Context, cfg Config) (*Result, error) {
	cfg.Progress = cmp.Or(cfg.Progress, io.Discard)
	cfg.Cluster.Replicas, cfg.Cluster.Retention = replicas, retention
	if cfg.Cluster.Nodes < replicas {
		return nil, errors.New("the faults are those that five replicas promise to survive; ask for five nodes or more")
	}
	if entries, _ := os.ReadDir(cfg.Cluster.Dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty; a run needs a cluster of its own", cfg.Cluster.Dir)
	}
	if cfg.Archive && cfg.UpgradeFrom != "" {
		return nil, errors.New("an earlier release may have no archive; ask for one or for an upgrade")
	}
	if cfg.Seats && cfg.UpgradeFrom != "" {
		return nil, errors.New("an earlier release may have no rows of seats; ask for those or for an upgrade")
	}
	if cfg.Collections && (cfg.Seats || cfg.UpgradeFrom != "") {
		return nil, errors.New("collections replace the usual load, and an earlier release may have none; ask for them without seats or an upgrade")
	}
	deck, err := deckOf(cfg.Faults, cfg.Cluster.Nodes > replicas)
	if err != nil {
		return nil, err
	}
	cfg.Cluster.SlowDisks = slices.ContainsFunc(deck, func(f fault) bool { return f.slowDisk })
	r, err := start(ctx, cfg)
	if err != nil {
		return nil, err
	}
	result := &Result{Seed: cfg.Seed, History: r.historyPath()}
	trouble := errors.Join(r.drive(ctx, deck, result), r.crashReports())
	r.stop()
	if err := r.history.Close(); err != nil {
		return result, errors.Join(trouble, err)
	}

	if r.archive != nil && trouble == nil {
		fmt.Fprintln(cfg.Progress, "restoring the archive")
		trouble = r.archive.check(ctx, result)
	}

	fmt.Fprintln(cfg.Progress, "checking the history")
	result.Report, err = check.Files([]string{result.History}, cfg.Check)
	if err == nil {
		err = result.Report.Err()
	}
	err = errors.Join(trouble, err)
	if err == nil {
		err = r.removeData()
	}
	return result, err
}

// A run is a cluster behind its proxies, and the record of what it is put through.
type run struct {
	Config
	cluster *local.Cluster
	network *Network
	history *history.Writer
	began   time.Time
	members []history.Members // as last recorded
	archive *archiveCheck     // or nil
}

func start(ctx context.Context, cfg Config) (_ *run, err error) {
	r := &run{Config: cfg, network: NewNetwork()}
	cfg.Cluster.Advertise, cfg.Cluster.NodeBinary = r.network.front, cfg.UpgradeFrom
	r.cluster, err = local.Start(ctx, cfg.Cluster)
	if err != nil {
		r.network.Close()
		return nil, err
	}
	defer func() {
		if err != nil {
			r.stop()
		}
	}()
	m, err := r.cluster.Status(ctx)
	if err != nil {
		return nil, err
	}
	facts := history.Facts{ElectionTimeout: r.cluster.Config().ElectionTimeout, Retention: retention}
	for _, n := range m.Nodes {
		r.network.Name(uint32(n.ID), n.Name)
		facts.Nodes = append(facts.Nodes, n.Name)
	}
	r.history, err = history.Create(r.historyPath(), facts)
	return r, err
}

func (r *run) historyPath() string { return filepath.Join(r.Cluster.Dir, "history") }

func (r *run) stop() {
	r.cluster.Close()
	r.network.Close()
}

// drive runs load and faults, and then heals, settles and reads everything back.
func (r *run) drive(ctx context.Context, deck []fault, result *Result) error {
	if err := r.noteMembers(ctx, nil); err != nil {
		return err
	}
	l, err := startLoad(ctx, r)
	if err != nil {
		return err
	}
	defer l.close()
	r.began = time.Now()
	if r.Archive {
		r.archive, err = startArchive(ctx, r)
		if err != nil {
			return err
		}
		defer r.archive.stop()
	}
	result.Faults = map[string]int{}
	injectFaults := func() error {
		injected, err := r.injectFaults(ctx, deck, l)
		for name, n := range injected {
			result.Faults[name] += n
		}
		return err
	}
	if r.UpgradeFrom == "" {
		err = injectFaults()
	} else {
		err = r.upgrade(ctx, injectFaults)
	}
	result.Seconds, result.Answered = time.Since(r.began).Seconds(), l.answered()
	if err == nil {
		r.logf("settling open requests, and reading every key back")
		err = inTurn(
			func() error { return r.archive.chooseCut(ctx) },
			func() error { return l.settle(ctx) },
			func() error { return r.movesDone(ctx) },
			func() error { return r.noteMembers(ctx, names(r.cluster.Nodes())) },
			func() error { return l.readBack(ctx) },
			func() error { return r.archive.noteKeys(ctx, l.libraries[0]) },
			r.allRunning,
		)
	}
	result.Answers = l.tally()
	return err
}

func (r *run) logf(format string, args ...any) {
	fmt.Fprintf(r.Progress, "%s %6.1fs  %s\n", history.Clock(history.Now())[:12], time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

// String renders the result for people.
func (r *Result) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "seed %d: %d operations answered in %.0f s, %.0f a second\n", r.Seed, r.Answered, r.Seconds, float64(r.Answered)/r.Seconds)
	fmt.Fprintf(&b, "answers: %s\nfaults: %s\nhistory: %s\n", counts(r.Answers), counts(r.Faults), r.History)
	if a := r.Archive; a != nil {
		fmt.Fprintf(&b, "archive: %d cuts; restored with %d verdicts, %d lost IDs and %d keys\n", a.Cuts, a.Verdicts, a.Lost, a.Keys)
	}
	if r.Report != nil {
		fmt.Fprintf(&b, "\n%v", r.Report)
	}
	return b.String()
}

func counts(m map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(m)) {
		parts = append(parts, fmt.Sprint(m[name], " ", name))
	}
	return strings.Join(parts, ", ")
}
