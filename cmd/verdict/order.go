package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

const orderHelp = `

The cluster does the work; this command records what is wanted, and follows it
until it is done. It fails if a move is called off. Interrupting it stops nothing.
With --json it prints a line for each membership change, with its request ID and
outcome; in a dry run, a line for each move. Progress goes to standard error.`

const (
	followInterval = 100 * time.Millisecond
	stallReport    = 10 * time.Second
)

// An orderer holds the flags of the commands that move replicas.
type orderer struct {
	*remote
	server.Order
	noWait bool
}

func newOrderer(cmd *cobra.Command) *orderer {
	o := &orderer{remote: newRemote(cmd)}
	cmd.Long += orderHelp
	cmd.Flags().BoolVar(&o.DryRun, "dry-run", false, "show the moves, and change nothing")
	cmd.Flags().BoolVar(&o.noWait, "no-wait", false, "show the moves and start them, but do not follow them")
	return o
}

// run sends the order as the verb that is cmd's name.
func (o *orderer) run(cmd *cobra.Command) error { return o.send(cmd, cmd.Name()) }

func (o *orderer) send(cmd *cobra.Command, verb string) error {
	var plan server.Plan
	if err := o.admin(cmd.Context(), verb, o.Order, &plan); err != nil {
		return err
	}
	out, notes := cmd.OutOrStdout(), cmd.ErrOrStderr()
	follow := !o.DryRun && !o.noWait
	for _, m := range plan.Moves {
		if !o.json {
			fmt.Fprintf(out, "group %s: %s\n", groupLabel(m.Group), describeMove(m))
		} else if !follow {
			printJSON(out, struct {
				server.Move
				Outcome string `json:"outcome"`
			}{m, "planned"})
		}
	}
	switch {
	case len(plan.Moves) == 0:
		fmt.Fprintln(notes, "no replica needs to move")
	case o.DryRun:
		fmt.Fprintln(notes, "dry run: nothing was changed")
	case follow:
		return o.follow(cmd.Context(), plan, out, notes)
	}
	return nil
}

func describeMove(m server.Move) string {
	var words []string
	for _, name := range m.Joining {
		words = append(words, "+"+name)
	}
	for _, name := range m.Leaving {
		words = append(words, "-"+name)
	}
	return strings.Join(words, " ")
}

// follow prints each change to the plan's groups, until they have all moved. It
// outlives the death of any node, the one asked included.
func (o *orderer) follow(ctx context.Context, plan server.Plan, out, notes io.Writer) error {
	var groups []cluster.GroupID
	for _, m := range plan.Moves {
		groups = append(groups, m.Group)
	}
	planned := func(g cluster.GroupID) bool { return slices.Contains(groups, g) }
	o.addrs = append(o.addrs, plan.Addrs...)
	left, noted, cursor := plan.Moves, time.Now(), plan.Cursor
	for {
		var p server.Progress
		err := o.admin(ctx, "progress", server.ProgressRequest{Cursor: cursor, Groups: groups}, &p)
		if err != nil {
			o.addrs = append(o.addrs[1:], o.addrs[0])
		} else {
			for _, c := range p.Changes {
				if planned(c.Group) {
					o.printChange(out, c)
				}
			}
			p.Moves = slices.DeleteFunc(p.Moves, func(m server.Move) bool { return !planned(m.Group) })
			calledOff := o.calledOff(plan, p.Voters)
			if len(p.Moves) != len(left) {
				fmt.Fprintf(notes, "%d of %d groups have moved\n", len(plan.Moves)-len(p.Moves)-len(calledOff), len(plan.Moves))
				noted = time.Now()
			}
			left, cursor = p.Moves, p.Cursor
			if len(left) == 0 && !p.More {
				return errors.Join(calledOff...)
			} else if p.Paused {
				err = errors.New("placement is paused")
			}
		}
		if time.Since(noted) > stallReport {
			noteStall(notes, left, err)
			noted = time.Now()
		}
		select {
		case <-time.After(followInterval):
		case <-ctx.Done():
			return errors.New("interrupted; the moves go on, and 'verdict status' shows them")
		}
	}
}

// calledOff returns an error for each group that has come to rest where the order did
// not want it. Another order can cause that, and so can the death of a move's target.
func (o *orderer) calledOff(plan server.Plan, voters map[cluster.GroupID][]string) (errs []error) {
	for _, m := range plan.Moves {
		names, atRest := voters[m.Group]
		leaving := m.Leaving
		if source := cmp.Or(o.Node, o.From); source != "" {
			leaving = []string{source} // any other is leaving by an earlier order
		}
		stays := slices.ContainsFunc(leaving, func(name string) bool { return slices.Contains(names, name) })
		missed := o.To != "" && !slices.Contains(names, o.To) || o.Replicas != 0 && len(names) != o.Replicas
		if atRest && (stays || missed) {
			errs = append(errs, fmt.Errorf("the move of group %s (%s) was called off, and its voters are %s; see 'verdict status', and give the order again",
				groupLabel(m.Group), describeMove(m), strings.Join(names, " ")))
		}
	}
	return errs
}

func noteStall(w io.Writer, left []server.Move, err error) {
	if err != nil {
		fmt.Fprintln(w, "still waiting:", err)
	} else if len(left) > 0 {
		fmt.Fprintf(w, "still waiting, for one on group %s (%s); 'verdict status' shows who is down or lagging\n", groupLabel(left[0].Group), describeMove(left[0]))
	}
}

func (o *orderer) printChange(w io.Writer, c server.Change) {
	if o.json {
		printJSON(w, c)
		return
	}
	fmt.Fprintf(w, "group %s: %s %s: %s", groupLabel(c.Group), c.Op, c.Node, c.Outcome)
	if c.Position != nil {
		fmt.Fprintf(w, " at term %d, index %d", c.Position.Term, c.Position.Index)
	} else if c.Reason != "" {
		fmt.Fprintf(w, " (%s)", c.Reason)
	}
	fmt.Fprintln(w)
}
