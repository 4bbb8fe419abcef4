package main

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/server"
)

func init() {
	cmd := &cobra.Command{
		Use:   "pending",
		Short: "List the proposals that have no outcome yet, on all nodes",
		Args:  cobra.NoArgs,
	}
	r := newRemote(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var pending server.Pending
		if err := r.admin(cmd.Context(), "pending", nil, &pending); err != nil {
			return err
		}
		if r.json {
			return printJSON(cmd.OutOrStdout(), pending)
		}
		printPending(cmd.OutOrStdout(), pending)
		return nil
	}
	root.AddCommand(cmd)
}

func printPending(w io.Writer, pending server.Pending) {
	if len(pending.Proposals) > 0 {
		table := newTable(w, "NODE\tGROUP\tTERM\tINDEX\tAGE\tID")
		for _, p := range pending.Proposals {
			index := "not heard"
			if p.Index != 0 {
				index = strconv.FormatUint(p.Index, 10)
			}
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%dms\t%v\n", p.Node, groupLabel(p.Group), p.Term, index, p.AgeMS, p.ID)
		}
		table.Flush()
	}
	fmt.Fprintln(w, pending.Total, "pending")
	if len(pending.Silent) > 0 {
		fmt.Fprintln(w, "no answer from", strings.Join(pending.Silent, " "))
	}
}
