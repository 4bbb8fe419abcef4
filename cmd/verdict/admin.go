package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
)

// newSlowRemote is [newRemote] for a command whose one answer may take long.
func newSlowRemote(cmd *cobra.Command, timeout time.Duration) *remote {
	r := newRemote(cmd)
	r.timeout = timeout
	cmd.Flag("timeout").DefValue = r.timeout.String()
	return r
}

// admin sends a VERDICT verb to the first node of --addr that can be reached. It
// never sends twice: a move that is repeated is another move.
func (r *remote) admin(ctx context.Context, verb string, arg, reply any) error {
	o, err := r.options()
	if err != nil {
		return err
	}
	text, err := server.Encode(arg)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	var notReady error
	for _, addr := range r.addrs {
		var answer []byte
		if answer, err = client.Admin(ctx, addr, o, verb, text); err == nil {
			return server.Decode(answer, reply)
		} else if refusal, ok := errors.AsType[client.ServerError](err); ok {
			if refusal.Code() != "NOTREADY" {
				return errors.New(strings.TrimPrefix(string(refusal), "ERR "))
			}
			notReady = fmt.Errorf("%s: %w", addr, err)
		} else if op, ok := errors.AsType[*net.OpError](err); !ok || op.Op != "dial" {
			return fmt.Errorf("no answer from %s, which may have acted all the same: %w", addr, err)
		}
	}
	if notReady != nil {
		return notReady
	}
	return fmt.Errorf("%w; is a node running there? --addr is its client port", err)
}

// adminAt is admin for the one node at addr, unless that is empty.
func (r remote) adminAt(ctx context.Context, addr, verb string, arg, reply any) error {
	if addr != "" {
		r.addrs = []string{addr}
	}
	return r.admin(ctx, verb, arg, reply)
}

// parseGroups reads the values of --group.
func parseGroups(words []string) (groups []cluster.GroupID, err error) {
	for _, word := range words {
		g, err := strconv.ParseUint(word, 10, 16)
		if word == "placement" {
			g = uint64(cluster.PlacementGroup)
		} else if err != nil {
			return nil, fmt.Errorf("--group %q: give a group's number, or 'placement'", word)
		}
		groups = append(groups, cluster.GroupID(g))
	}
	return groups, nil
}

func groupLabel(g cluster.GroupID) string {
	if g == cluster.PlacementGroup {
		return "placement"
	}
	return strconv.Itoa(int(g))
}

// newTable starts a table of tab-separated rows, which the caller flushes.
func newTable(w io.Writer, heading string) *tabwriter.Writer {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, heading)
	return table
}
