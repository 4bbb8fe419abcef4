package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/stadium"
)

func init() {
	var web bool
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run a short ticket sale on a local cluster, and kill a leader in the middle",
		Long: `Start five nodes in a temporary folder, run a ticket sale, kill the busiest leader
in the middle of it, and show what every buyer was told. It takes about 15 seconds,
leaves nothing behind, and exits with status 1 if the final audit fails.

With --web, serve a page on loopback instead, until Ctrl-C. It shows a stadium that
fills from the feed of changes, and has a button that kills the busiest leader.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runDemo(cmd.Context(), cmd.OutOrStdout(), web) },
	}
	cmd.Flags().BoolVar(&web, "web", false, "show the sale on a web page, and let you kill the leader")
	root.AddCommand(cmd)
}

// The demo is sized for a laptop with two cores.
const (
	demoGroups  = 16
	demoRate    = 6000
	demoSeconds = 10
	demoKillAt  = 4 * time.Second

	// demoHang lets writes pile up at the leader, as they would in a larger sale.
	demoHang = 100 * time.Millisecond
)

// A demo tells its story on out.
type demo struct {
	out     io.Writer
	cluster *local.Cluster
	sale    *load.Sale
	killErr error
}

func runDemo(ctx context.Context, out io.Writer, web bool) error {
	dir, err := os.MkdirTemp("", "verdict-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)

	d := &demo{out: out}
	d.say("Starting five nodes, each its own process, with %d groups of five replicas...", demoGroups)
	starting, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	d.cluster, err = local.Start(starting, local.Config{Dir: dir, Groups: demoGroups})
	if err != nil {
		return err
	}
	defer d.cluster.Close()
	c, err := client.Dial(ctx, d.cluster.Addrs(), client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	if web {
		return stadium.Serve(ctx, d.cluster, c, func(url string) { d.say("\nThe sale is open at %s\nCtrl-C ends it.", url) })
	}

	cfg := load.Defaults()
	cfg.Keys, cfg.Rate, cfg.ReadsPerWrite = 20_000, demoRate, 2
	cfg.Warmup, cfg.Duration = 0, demoSeconds*time.Second
	cfg.Progress = func(p load.Progress) { d.progress(ctx, p) }
	d.sale, err = load.New(&load.Gateway{Client: c}, cfg)
	if err != nil {
		return err
	}
	return d.sell(ctx)
}

func (d *demo) sell(ctx context.Context) error {
	if err := d.sale.Stock(ctx); err != nil {
		return err
	}
	d.say("While it runs, the cluster's status page is at http://%s/", d.cluster.Nodes()[0].Admin)
	d.say("\nThe sale is open: buyers hold, confirm and release seats. Writes so far:\n")
	d.say("  %4s  %11s  %11s  %9s  %25s", "time", "committed", "not applied", "unknown", "slowest, retries included")
	if err := errors.Join(d.sale.Run(ctx), d.killErr, ctx.Err()); err != nil {
		return err
	}
	if err := d.sale.Audit(ctx); err != nil {
		return err
	}
	return d.conclude(d.sale.Finish())
}

func (d *demo) progress(ctx context.Context, p load.Progress) {
	d.say("  %4v  %11s  %11s  %9s  %25s", p.Elapsed, load.Commas(p.Total.Committed), load.Commas(p.Total.NotApplied),
		load.Commas(p.Total.Unknown), load.Millis(p.Second.Settle.Max()))
	if p.Elapsed == demoKillAt {
		d.killErr = d.killLeader(ctx)
	}
}

func (d *demo) killLeader(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	hottest := d.cluster.GroupOf(d.sale.HottestKey())
	old, _, err := d.cluster.Leader(ctx, hottest)
	if err != nil {
		return err
	}
	d.say("        %s leads the most popular section. It hangs for %v, then dies: kill -9 %d", old.Name, demoHang, old.PID())
	old.Pause()
	time.Sleep(demoHang)
	old.Kill()
	successor, term, err := d.cluster.Leader(ctx, hottest)
	if err != nil {
		return err
	}
	d.say("        %s takes over, in term %d", successor.Name, term)
	return nil
}

func (d *demo) conclude(r *load.Result) error {
	t := &r.Total
	d.say("\nWhat the buyers were told:\n")
	d.say("  %7s  committed, each with its place in the log; %s won, the others found the seat taken", load.Commas(t.Committed), load.Commas(t.Won))
	d.say("  %7s  not applied, for certain, and so sent again without risk", load.Commas(t.NotApplied))
	d.say("  %7s  unknown", load.Commas(t.Unknown))
	if lost := t.Settle.Count() - t.Committed - t.Unknown; lost > 0 {
		d.say("  %7s  never settled (%s)", load.Commas(lost), r.Failure)
	}
	d.say("\nHalf of the writes settled within %s, and the slowest in %s.", load.Millis(t.Settle.Quantile(0.5)), load.Millis(t.Settle.Max()))
	if err := r.Err(); err != nil {
		return fmt.Errorf("the audit failed: %w", err)
	}
	d.say("Audit passed: %s seats read back from the four survivors. No seat was sold twice,", load.Commas(r.Audit.Seats))
	d.say("no sale was lost, and none of %s reads was wrong.", load.Commas(t.Served))
	d.say(`
Try next:

  verdict local --dir verdict-data      a cluster that stays; then, in another terminal:
  verdict set seat:A1 me                a write, its outcome and its position
  verdict status                        nodes, groups and leaders
  verdict bench --rate 100000           the same sale, larger; kill a node meanwhile
  redis-cli -p 7400 GET seat:A1         any Redis client works`)
	return nil
}

func (d *demo) say(format string, args ...any) { fmt.Fprintf(d.out, format+"\n", args...) }
