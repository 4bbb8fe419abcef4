package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// bench holds the flags of the bench command.
type bench struct {
	*remote
	load.Config
	part, startAt, localDir       string
	route                         string
	zones                         []string
	record, clock, writes         string
	connections, clients, resends int
	plain, spreadReads, stocked   bool
	untilServed                   bool
	patient                       bool // requests may wait for an overloaded group for half of --timeout

	unserved error // kept apart, since an exitCode would hide any other error
}

func init() {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Put a cluster under the load of a ticket sale, and check every answer",
		Long: `Put a cluster under the load of a ticket sale, and check every answer.

Buyers hold seats, confirm or release them or let them expire, and read seats and
seat maps. Operations fall due at a fixed rate whatever the cluster does, latency
counts from then, and one that gets no answer counts as infinite. A command on
several seats is one operation. Keys named seat:{s…}:… are overwritten first, and
read back at the end. One wrong answer makes the exit status 1. It is 4 if nothing
was served, or if an operation still had no answer after --drain.

With --workload on-sale, one show of 60,000 seats under one tag opens when the
warm-up ends, and moves to another group every 20 s. Nine holds in ten lose, and
one read in a hundred is a map of 100 seats. A twentieth of the rate is a quiet
sale on the other groups, which also runs before the opening. At --rate 710000,
the show gets 150,000 holds and 500,000 reads a second.`,
		Example: `  verdict bench --rate 300000 --keys 5000000 --duration 90s --local verdict-data
  verdict bench --workload hot-group --reads-per-write 50
  verdict bench --workload on-sale --rate 710000 --warmup 4s --duration 60s
  verdict bench --plain --connections 10000 --rate 0
  verdict bench --surge 3 --surge-at 5s --surge-for 10s --duration 20s --timeout 250ms --resends 20

  # Two processes, each with half of the load:
  verdict bench --part 1/2 --start-at 2030-01-01T12:00:00Z --json >1.json &
  verdict bench --part 2/2 --start-at 2030-01-01T12:00:00Z --json >2.json
  verdict bench merge 1.json 2.json`,
		Args: cobra.NoArgs,
	}
	b := &bench{remote: newRemote(cmd), Config: load.Defaults()}
	b.addFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := b.configure(cmd); err != nil {
			return err
		}
		if err := b.run(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr()); err != nil {
			return err
		}
		return b.unserved
	}
	cmd.AddCommand(newBenchMerge(), newBenchClock(), newBenchFaults(), newBenchFleet(), newBenchImpact())
	root.AddCommand(cmd)
}

func (b *bench) addFlags(cmd *cobra.Command) {
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&b.localDir, "local", "", "`folder` of a running 'verdict local': take its addresses and keys, and measure its CPU and memory")

	f.StringVar(&b.Name, "workload", b.Name, "flash-sale, even (the same load on every group), hot-group (all on one), on-sale (one show opens) or crowded (the same, with TryHold and maps as bits)")
	f.IntVar(&b.Keys, "keys", b.Keys, "keys in the store, which are the sold seats")
	f.IntVar(&b.Sections, "sections", b.Sections, "sections, each a hash tag; fewer if keys are few")
	f.Float64Var(&b.Skew, "skew", b.Skew, "Zipf exponent of the sections' popularity; for even, the default is 0")
	f.IntVar(&b.ValueSize, "value-size", b.ValueSize, "bytes in a value; a key has about 16")
	f.Float64Var(&b.ReadsPerWrite, "reads-per-write", b.ReadsPerWrite, "the mix; 0 for writes only")
	f.Float64Var(&b.MapShare, "map-share", b.MapShare, "share of reads that are maps of eight seats")
	f.Float64Var(&b.PartyShare, "party-share", b.PartyShare, "share of holds that are of two to four seats")
	f.DurationVar(&b.HoldTime, "hold-time", b.HoldTime, "how long a hold lasts")

	f.Float64Var(&b.Rate, "rate", b.Rate, "operations a second, from this process; 0 for a closed loop that keeps --in-flight open")
	f.IntVar(&b.InFlight, "in-flight", b.InFlight, "most operations unanswered; any more are dropped (closed loop: 1,000, or one a --plain connection)")
	f.DurationVar(&b.Duration, "duration", b.Duration, "measured time; 0 only stocks the keys")
	f.DurationVar(&b.Warmup, "warmup", b.Warmup, "unmeasured time before that")
	f.DurationVar(&b.Drain, "drain", b.Drain, "how long to wait for the last answers")
	f.Float64Var(&b.Surge.Factor, "surge", 0, "multiply the rate by this `factor` for a while")
	f.DurationVar(&b.Surge.At, "surge-at", 2*time.Second, "when the surge begins, after the warm-up")
	f.DurationVar(&b.Surge.For, "surge-for", 5*time.Second, "how long the surge lasts")
	f.DurationVar(&b.MoveEvery, "move-every", 0, "make other sections the popular ones so often")

	f.IntVar(&b.connections, "connections", 0, "connections in all, rounded up to as many for each leader (default: to suit the rate, or 1,000 if --plain)")
	f.IntVar(&b.clients, "clients", 0, "Go clients, each with connections of its own (default: one for each worker)")
	// --plain shows what many stock clients cost a node (a workload, with no gain to measure). It is off because a
	// gateway is meant to use the Go client. See journal/17-connections.md.
	f.BoolVar(&b.plain, "plain", false, "use ordinary connections to any node, with one request in flight on each, not the Go client")
	f.IntVar(&b.resends, "resends", 0, "how often to send a request again after --timeout; a short one makes impatient clients (default 100 if --plain)")
	// --until-served counts a fault's whole cost as waiting time (a workload, with no gain to measure). It is off
	// because it hides refusals. Use it to time faults. See journal/36-changed-fault-tests.md.
	f.BoolVar(&b.untilServed, "until-served", false, "send a request again after any refusal or timeout, until it is served (not with --plain)")
	// --spread-reads does for all groups what the client does by itself for a hot one. It is off because a flash sale served 0.79
	// times as much. Use it to load followers. See journal/35-reads-at-leader-or-followers.md.
	f.BoolVar(&b.spreadReads, "spread-reads", false, "always read from followers")
	f.StringVar(&b.route, "route", "by-load", "where the Go clients send calls: by-load, leaders or homes")
	f.StringSliceVar(&b.zones, "zones", nil, "`zones` of the Go clients, dealt in turn; each reads in its own")
	f.IntVar(&b.Workers, "workers", 0, "goroutines that generate load (default: to suit the rate)")

	f.StringVar(&b.part, "part", "1/1", "this process's part in a sale by several, as `I/N`")
	f.StringVar(&b.startAt, "start-at", "", "when the warm-up begins, in RFC 3339 `time`; all parts must have stocked their keys by then")
	f.BoolVar(&b.stocked, "stocked", false, "the keys are just as a run with --duration 0 left them; 'verdict check' then needs that run's history too")

	f.DurationVar(&b.Interval, "interval", b.Interval, "resolution of the timeline in the JSON result")
	f.BoolVar(&b.ByGroup, "by-group", false, "put each group's settle times in the timeline")
	f.StringVar(&b.writes, "writes", "", "write each write's group, due time, latency, outcome, send delay and time at a node to this CSV `file`")
	f.StringVar(&b.record, "record", "", "write a history to this `file`, for 'verdict check'")
	f.IntVar(&b.Sample, "sample", b.Sample, "record every write, but the reads of only one in `N` keys, among them the hottest")
	// --sample-writes makes a history --sample times smaller. It is off because 'verdict check' then judges
	// fewer writes. Use it when a long sale's history must be copied between machines. See journal/135-one-acceptance-command.md.
	f.BoolVar(&b.SampleWrites, "sample-writes", false, "record the writes, too, of only those keys")
	f.StringVar(&b.clock, "clock", "", "`address` of a 'verdict bench clock', by which to correct the history's times")
}

// configure fills in what follows from other flags.
func (b *bench) configure(cmd *cobra.Command) (err error) {
	given := cmd.Flags().Changed
	if _, err := fmt.Sscanf(b.part, "%d/%d", &b.Part, &b.Parts); err != nil {
		return fmt.Errorf("--part is %q; give it as in 2/8", b.part)
	}
	if b.startAt != "" {
		b.StartAt, err = time.Parse(time.RFC3339, b.startAt)
		if err != nil {
			return fmt.Errorf("--start-at is %q; give it as in %s", b.startAt, time.Now().UTC().Format(time.RFC3339))
		}
	}
	if min(b.connections, b.clients, b.resends) < 0 {
		return errors.New("--connections, --clients and --resends must not be negative")
	}
	if b.clock != "" && b.record == "" {
		return errors.New("--clock is for a history; give --record too")
	}
	if b.Name == load.Crowded && b.plain {
		return errors.New("the workload crowded uses calls of the Go client; with --plain, use on-sale")
	}
	if b.Name == load.Even && !given("skew") {
		b.Skew = 0
	}
	if mix := b.OnSaleMix(); b.HasShows() {
		if !given("reads-per-write") {
			b.ReadsPerWrite = mix.ReadsPerWrite
		}
		if !given("map-share") {
			b.MapShare = mix.MapShare
		}
	}
	b.patient = given("timeout") || b.untilServed || b.Rate == 0
	closedLoop := 1000
	if b.plain {
		b.connections = cmp.Or(b.connections, 1000)
		closedLoop = b.connections
		if !given("resends") {
			b.resends = 100
		}
	}
	if b.Rate == 0 && !given("in-flight") {
		b.InFlight = closedLoop
	}
	if b.localDir != "" {
		if err := b.watchLocal(given("addr")); err != nil {
			return err
		}
	}
	return b.Check()
}

func (b *bench) watchLocal(keepAddrs bool) error {
	m, err := local.ReadManifest(b.localDir)
	if err != nil {
		return fmt.Errorf("--local needs a folder in which 'verdict local' is ready: %w", err)
	}
	if m.SecretFile != "" {
		b.tlsCA, b.user, b.secretFile = m.TLSCA, m.User, m.SecretFile
	}
	if !keepAddrs {
		b.addrs = nil
		for _, n := range m.Nodes {
			b.addrs = append(b.addrs, n.Addr)
		}
	}
	b.ServerUsage = func() (float64, int64) {
		u := m.Usage()
		return u.CPUSeconds, u.RSS
	}
	return nil
}

func (b *bench) run(ctx context.Context, out, progress io.Writer) (err error) {
	target, err := b.connect(ctx, progress)
	if err != nil {
		return err
	}
	defer target.Close()
	go b.TendHeap(ctx)
	if b.record != "" {
		b.History, err = history.Create(b.record, history.Facts{})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, b.History.Close()) }()
	}
	if b.writes != "" {
		log, failed := load.CreateWriteLog(b.writes)
		if failed != nil {
			return failed
		}
		b.Observe = log.Add
		defer func() { err = errors.Join(err, log.Close()) }()
	}
	if b.clock != "" {
		stop, err := b.History.Follow(ctx, b.clock)
		if err != nil {
			return err
		}
		defer stop()
	}
	b.Progress = func(p load.Progress) { fmt.Fprintln(progress, p) }
	sale, err := load.New(target, b.Config)
	if err != nil {
		return err
	}
	if !b.stocked {
		began := time.Now()
		fmt.Fprintf(progress, "stocking %s keys\n", load.Commas(b.Keys/b.Parts))
		if err := sale.Stock(ctx); err != nil {
			return err
		}
		fmt.Fprintf(progress, "stocked in %.1f s\n", time.Since(began).Seconds())
	}
	if b.Duration == 0 {
		return nil
	}
	if err := sale.Run(ctx); err != nil {
		return err
	}
	unaudited := sale.Audit(context.WithoutCancel(ctx))
	fmt.Fprintln(progress)
	result := sale.Finish()
	if err := errors.Join(unaudited, reportSale(out, result, b.json)); err != nil {
		return err
	}
	b.unserved = noteUnserved(progress, result.Total.Counts)
	return nil
}

// noteUnserved ends the report of a sale without wrong answers, which is no success if there were no answers.
func noteUnserved(w io.Writer, c load.Counts) error {
	if unserved := c.Unknown + c.Failed + c.Unanswered + c.Dropped; unserved > 0 {
		fmt.Fprintf(w, "no answer was wrong, but %s of %s operations were not served, and %s of those were never answered\n",
			load.Commas(unserved), load.Commas(unserved+c.Served+c.Committed+c.Taken), load.Commas(c.Unanswered))
		if c.Unanswered > 0 || c.Served+c.Committed+c.Taken == 0 {
			return exitCode(load.ExitUnanswered)
		}
	}
	return nil
}

// reportSale prints a result, and returns why it cannot be relied on.
func reportSale(out io.Writer, r *load.Result, asJSON bool) (err error) {
	if asJSON {
		err = printJSON(out, r)
	} else {
		_, err = fmt.Fprint(out, r)
	}
	return errors.Join(err, r.Err())
}
