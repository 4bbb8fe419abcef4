package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

const vouchMeaning = `To vouch for a disk is to say that it is current: it holds all that its node ever synced.
It is not a copy, a snapshot or a backup, and it has not dropped writes from its cache.
If so, no acknowledged write is lost and request IDs stay valid. If not, writes can be
lost unnoticed. If you doubt a disk, bring back a missing node with its own disk instead.`

const lossRisks = `A group that starts again from one replica risks this:
  - Acknowledged writes that this replica lacks, or does not know to be committed,
    are lost for good, so a seat that was held or sold may be free again.
  - Request IDs from before, and for about a minute after, get EXPIRED unless
    their outcomes survived: what became of them can no longer be known.
  - If the missing nodes are only cut off and still serving, there will be two
    of each group. Make sure that they are stopped.
  - If they start with their old folders, and reach no node that knows of this, they can
    revive the old group, whose writes are then lost. Empty those folders before they start.
If those nodes can be brought back, do that instead: nothing is then lost.`

const unseenMoves = `A group may have moved without its survivors' knowledge, even to nodes that they never heard of.
So KEEP EVERY NODE THAT IS DOWN FROM STARTING, named here or not, and empty its folder once every
group has a leader. If another group needs such a node, bring that back before this recovery.`

func init() {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Give a leader to the groups that cannot elect one",
		Long: `Show how each group that cannot elect a leader would be recovered, and with --yes do it.

Where a majority of a group's voters answer with their logs, you vouch for the disks of
those that have restarted, and they elect a leader. Empty, damaged and provably old
disks do not count. The command returns once the group serves. Unless --timeout is given,
it waits for 30 election timeouts longer than that flag's default.

` + vouchMeaning + `

Any other group needs --accept-data-loss, and --gone with every node that does not answer.
It starts again from its best replica, on nodes that are up. The survivors keep their old
replicas as files. Once begun, this can only be unfinished: then run the command again.
It needs the placement group; if that is lost too, see 'verdict backup --salvage'.
It is refused unless this machine's clock and those of the nodes agree within a second.

` + lossRisks,
		Args: cobra.NoArgs,
	}
	r := newSlowRemote(cmd, 2*time.Minute)
	req := server.RecoverRequest{Level: cluster.NewestLevel}
	groups := cmd.Flags().StringSlice("group", nil, "only these `groups`: numbers, or 'placement'")
	// --yes brings back a group that waits for missing voters, with no loss if its disks are current: none of the
	// writes was lost in the journal's power cuts. It is off because only an operator knows that no disk is an old
	// copy. Give it after reading the plan. See journal/57-the-operator-after-a-power-cut.md.
	cmd.Flags().BoolVar(&req.Yes, "yes", false, "vouch for the disks, and go ahead; without this, only show the plan")
	// --accept-data-loss brings back a group that has lost a majority of its logs (not measured). It is off
	// because acknowledged writes can be lost. Give it only when those disks are gone for good. See
	// journal/57-the-operator-after-a-power-cut.md.
	cmd.Flags().BoolVar(&req.AcceptDataLoss, "accept-data-loss", false, "also recover the groups that can lose acknowledged writes by it")
	addGoneFlag(cmd, &req.Gone)

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		req.Groups, err = parseGroups(*groups)
		if err != nil {
			return err
		}
		if !cmd.Flags().Changed("timeout") {
			r.timeout += recoveryTimeouts * r.electionTimeout(cmd.Context())
		}
		req.Timeout = (r.timeout - r.timeout/10).Milliseconds() // the rest is for the answer
		var recoveries []server.Recovery
		if err := r.admin(cmd.Context(), "recover", req, &recoveries); err != nil {
			if req.Yes && req.AcceptDataLoss && strings.Contains(err.Error(), "every group is healthy") { // the node may have finished a run that was interrupted
				err = errors.Join(err, r.repairCartsAfter(cmd, max(r.timeout/4, 10*time.Second), "", 0))
			}
			return err
		}
		printRecoveries(cmd.OutOrStdout(), recoveries, r.json)
		printRisks(cmd.ErrOrStderr(), recoveries)
		err = recoveryError(req, recoveries)
		if err != nil && slices.ContainsFunc(recoveries, func(x server.Recovery) bool { return x.Reachable < x.Voters }) {
			r.explainSilence(cmd.Context(), cmd.ErrOrStderr())
		}
		if slices.ContainsFunc(recoveries, func(x server.Recovery) bool { return !x.Lossless && x.Outcome == "recovered" }) {
			if unrepaired := r.repairCartsAfter(cmd, max(r.timeout/4, 10*time.Second), "", 0); len(req.Groups) == 0 || errors.Is(unrepaired, errHalfSold) {
				err = errors.Join(err, unrepaired)
			} else if unrepaired != nil { // the groups that were not named may well be down
				fmt.Fprintln(cmd.ErrOrStderr(), unrepaired)
			}
		}
		return err
	}
	root.AddCommand(cmd)
}

// recoveryTimeouts is more election timeouts than a recovery waits for: 13 before it acts, and 11 afterwards.
const recoveryTimeouts = 30

// electionTimeout returns the cluster's, or zero if it is not told soon.
func (r remote) electionTimeout(ctx context.Context) time.Duration {
	r.timeout = 10 * time.Second
	var settings cluster.Settings
	_ = r.admin(ctx, "config", server.ConfigRequest{}, &settings) // the recovery itself will say what is wrong
	return settings.ElectionTimeout
}

// explainSilence says why nodes do not answer, if it is told soon.
func (r remote) explainSilence(ctx context.Context, w io.Writer) {
	r.timeout = min(r.timeout, 10*time.Second)
	var status server.Status
	if r.admin(ctx, "status", nil, &status) == nil {
		printFailures(w, status)
	}
}

func printRecoveries(w io.Writer, recoveries []server.Recovery, asJSON bool) {
	if asJSON {
		for _, r := range recoveries {
			printJSON(w, r)
		}
		return
	}
	table := newTable(w, "GROUP\tVOTERS UP\tLOSES\tHOW\tOUTCOME\t")
	for _, r := range recoveries {
		loses, how := "WRITES, MAYBE", fmt.Sprintf("start again from %s, at index %d", r.Node, r.Index)
		switch {
		case r.Lossless && len(r.Vouched) > 0:
			loses, how = "nothing", "vouch for "+strings.Join(r.Vouched, " ")
		case r.Lossless:
			loses, how = "nothing", "wait for an election"
		case r.Node == "":
			loses, how = "-", "-"
		case r.Retired:
			how += ", WHICH AN EARLIER RECOVERY RETIRED"
		}
		fmt.Fprintf(table, "%s\t%d of %d\t%s\t%s\t%s\t%s\n", groupLabel(r.Group), r.Reachable, r.Voters, loses, how, r.Outcome, r.Reason)
	}
	table.Flush()
}

// printRisks says what the operator vouches for, and which groups can lose writes and why.
func printRisks(w io.Writer, recoveries []server.Recovery) {
	var vouched, missing, silent, reasons []string
	lossy := map[string][]cluster.GroupID{}
	for _, r := range recoveries {
		vouched = append(vouched, r.Vouched...)
		missing = append(missing, r.Missing...)
		silent = append(silent, r.Silent...)
		if r.Lossless {
			continue
		}
		if lossy[r.Why] == nil {
			reasons = append(reasons, r.Why)
		}
		lossy[r.Why] = append(lossy[r.Why], r.Group)
	}
	if len(vouched) > 0 {
		slices.Sort(vouched)
		fmt.Fprintf(w, "\nWith --yes, you vouch for the disks of %s.\n%s\n", strings.Join(slices.Compact(vouched), ", "), vouchMeaning)
	}
	for _, why := range reasons {
		fmt.Fprintf(w, "\nToo few logs are left of %s: %s.", placement.GroupNames(lossy[why]), why)
	}
	// Without a replica to start from, the recovery is refused, and its reason says what to do.
	possible := slices.ContainsFunc(recoveries, func(r server.Recovery) bool { return !r.Lossless && r.Node != "" })
	if possible {
		fmt.Fprintf(w, "\n%s\n", lossRisks)
	}
	if possible && len(missing) > 0 {
		slices.Sort(missing)
		fmt.Fprintf(w, "\nAfter such a recovery, EMPTY THE DATA FOLDERS OF %s before they ever start again.\n", strings.Join(slices.Compact(missing), ", "))
	}
	silent = slices.DeleteFunc(silent, func(name string) bool { return slices.Contains(missing, name) })
	if len(silent) > 0 {
		slices.Sort(silent)
		fmt.Fprintf(w, "\nThese nodes did not answer, and are not known as voters: %s.", strings.Join(slices.Compact(silent), ", "))
	}
	if possible {
		fmt.Fprintf(w, "\n%s\n", unseenMoves)
	}
	fmt.Fprintln(w)
}

func recoveryError(req server.RecoverRequest, recoveries []server.Recovery) error {
	blocked := func(r server.Recovery) bool { return r.Reason != "" && r.Reason != server.ErrLossNotAccepted.Error() }
	open := slices.DeleteFunc(slices.Clone(recoveries), blocked)
	lossy := slices.ContainsFunc(open, func(r server.Recovery) bool { return !r.Lossless })
	needsSalvage := slices.ContainsFunc(recoveries, func(r server.Recovery) bool { return strings.Contains(r.Reason, placement.SalvageSteps) })
	awaitsYes := slices.ContainsFunc(recoveries, func(r server.Recovery) bool { return r.Outcome == "planned" })
	switch {
	case needsSalvage && !awaitsYes && !lossy:
		return errors.New("some groups cannot be recovered in place; if their nodes cannot come back, " + placement.SalvageSteps)
	case !req.Yes && len(open) == 0 && len(recoveries) > 0:
		return errors.New("nothing was changed; each group's line says what it needs")
	case !req.Yes && lossy && !req.AcceptDataLoss:
		return errors.New("nothing was changed; to go ahead, add --yes, and for the groups that can lose writes --accept-data-loss")
	case !req.Yes:
		return errors.New("nothing was changed; to go ahead, add --yes")
	case lossy && !req.AcceptDataLoss:
		return errors.New("the groups that can lose writes were left alone; they need --accept-data-loss")
	case slices.ContainsFunc(recoveries, func(r server.Recovery) bool { return r.Outcome == "unfinished" }):
		return errors.New("some recoveries are unfinished, and their groups serve nothing; mend what their lines say, and run this again, with a longer --timeout if that ran out")
	case slices.ContainsFunc(recoveries, func(r server.Recovery) bool { return r.Reason != "" }):
		return errors.New("some groups were not recovered; their lines say why")
	}
	return nil
}
