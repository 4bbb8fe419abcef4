package main

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/server/traffic"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

const clearScreen = "\x1b[H\x1b[2J"

func init() {
	cmd := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest tags, groups, nodes and clients",
		Long: `Show the busiest tags, groups, nodes and clients of the last two seconds.

The rates are estimated from a sample. READS counts keys. WORK is what placement
weighs a group by. A key without a {tag} is its own tag. A client is a host, and
the name from CLIENT SETNAME.

On a terminal it goes on until Ctrl-C. Otherwise, or with --json, it prints once,
unless --every is given.`,
		Args: cobra.NoArgs,
	}
	r := newRemote(cmd)
	rows := cmd.Flags().Int("rows", 5, "rows in each list")
	every := cmd.Flags().Duration("every", time.Second, "time between updates; 0 to print once")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *rows < 1 || *rows > traffic.Listed || *every < 0 {
			return fmt.Errorf("--rows must be from 1 to %d, and --every cannot be negative", traffic.Listed)
		}
		ctx, out := cmd.Context(), cmd.OutOrStdout()
		live := !r.json && isTerminal(out) && *every > 0
		repeats := live || cmd.Flags().Changed("every") && *every > 0
		for first := true; ; first = false {
			var top server.Top
			var screen bytes.Buffer
			if live {
				screen.WriteString(clearScreen)
			}
			switch err := r.admin(ctx, "top", nil, &top); {
			case ctx.Err() != nil:
				return nil
			case err != nil && first:
				return err
			case err != nil: // as when the node restarts
				fmt.Fprintln(cmd.ErrOrStderr(), "verdict:", err)
				screen.Reset()
			case r.json:
				printJSON(&screen, firstRows(top, *rows))
			default:
				printTop(&screen, firstRows(top, *rows))
			}
			if _, err := screen.WriteTo(out); err != nil || !repeats || !sleep.For(ctx, *every) {
				return err
			}
		}
	}
	root.AddCommand(cmd)
}

func isTerminal(w io.Writer) bool {
	f, ok := w.(*os.File)
	if !ok {
		return false
	}
	_, err := unix.IoctlGetWinsize(int(f.Fd()), unix.TIOCGWINSZ)
	return err == nil
}

func firstRows(top server.Top, n int) server.Top {
	top.Tags, top.Groups = top.Tags[:min(n, len(top.Tags))], top.Groups[:min(n, len(top.Groups))]
	top.Nodes, top.Clients = top.Nodes[:min(n, len(top.Nodes))], top.Clients[:min(n, len(top.Clients))]
	return top
}

func printTop(w io.Writer, top server.Top) {
	const counts = "\nSHARE\tREADS/S\tWRITES/S\t"
	cells := func(c traffic.Count) string {
		return fmt.Sprintf("%.1f%%\t%.0f\t%.0f", 100*c.Sum()/cmp.Or(top.Total.Sum(), 1), c.Reads, c.Writes)
	}
	fmt.Fprintf(w, "%.0f keys read and %.0f writes a second\n", top.Total.Reads, top.Total.Writes)
	if len(top.Silent) > 0 {
		fmt.Fprintln(w, "no figures from", strings.Join(top.Silent, " "))
	}
	for _, c := range top.Crowds {
		fmt.Fprintf(w, "hot tags share group %d: {%s}; 'verdict tags' keeps new shows apart\n", c.Group, strings.Join(c.Tags, "} {"))
	}
	table := newTable(w, counts+"GROUP\tTAG")
	for _, t := range top.Tags {
		fmt.Fprintf(table, "%s\t%d\t%s\n", cells(t.Count), t.Group, t.Name)
	}
	fmt.Fprintln(table, counts+"GROUP\tLEADER\tWORK/S")
	for _, g := range top.Groups {
		fmt.Fprintf(table, "%s\t%d\t%s\t%d\n", cells(g.Count), g.ID, cmp.Or(g.Leader, "none"), g.Work)
	}
	fmt.Fprintln(table, counts+"NODE\tLEADS\tWORK/S")
	for _, n := range top.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\n", cells(n.Count), n.Name, n.Leaders, n.Work)
	}
	fmt.Fprintln(table, counts+"CLIENT")
	for _, c := range top.Clients {
		fmt.Fprintf(table, "%s\t%s\n", cells(c.Count), c.Name)
	}
	table.Flush()
}
