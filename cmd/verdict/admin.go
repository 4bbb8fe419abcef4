package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/engine"
	"github.com/tallyhoe/verdict/internal/network/names"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

// resolver serves all the verbs of a command, of which a backup sends thousands.
var resolver = names.New(nil)

// advertisedTimeout is how long an advertised address has to take a connection. It allows for one lost packet.
const advertisedTimeout = 1500 * time.Millisecond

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
	access, err := r.engineOptions()
	if err != nil {
		return err
	}
	text, err := server.Encode(arg)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	var answer []byte
	if r.kept != nil {
		answer, err = r.kept.Call(ctx, r.addrs[0], access, verb, text)
	} else {
		answer, err = engine.AdminAny(ctx, r.addrs, access, verb, func() []byte { return redate(arg, text) })
	}
	refusal, refused := errors.AsType[client.ServerError](err)
	switch {
	case err == nil:
		return server.Decode(answer, reply)
	case refused && strings.HasPrefix(string(refusal), "ERR unknown verb"):
		return errors.New("the node that was asked runs an earlier release, which lacks this command; give --addr a node that has been upgraded")
	case refused && refusal.Code() != "NOTREADY":
		return errors.New(strings.TrimPrefix(string(refusal), "ERR "))
	case errors.Is(err, client.ErrNotSent) && !errors.Is(err, engine.ErrOtherCluster):
		return fmt.Errorf("%w; is a node running there? --addr is its client port", err)
	}
	return err
}

// engineOptions is options, for what needs no whole client.
func (r *remote) engineOptions() (engine.Options, error) {
	o, err := r.options()
	return engine.Options{
		Timeout: o.Timeout, TLS: o.TLS, Username: o.Username, Password: o.Password, Cluster: o.Cluster,
		Names: resolver, ConnectTimeout: r.connectTimeout,
	}, err
}

// redate returns text, which encodes arg, with the present time if arg says what time it is. Finding
// a node that answers can take longer than the clocks may differ.
func redate(arg any, text []byte) []byte {
	switch req := arg.(type) {
	case server.RecoverRequest:
		req.Clock = time.Now().UnixMilli()
		text, _ = server.Encode(req) // it was encoded once
	case server.InitRequest:
		if req.Clock != 0 {
			req.Clock = time.Now().UnixMilli()
			text, _ = server.Encode(req)
		}
	}
	return text
}

// adminAt is admin for the one node at addr, unless that is empty.
func (r remote) adminAt(ctx context.Context, addr, verb string, arg, reply any) error {
	if addr != "" {
		r.addrs = []string{addr}
		if backup.IsFirstContact(arg) {
			r.connectTimeout = advertisedTimeout
		}
	}
	return r.admin(ctx, verb, arg, reply)
}

// askForPieces returns adminAt, but with one connection for the later pieces of each group's copy.
func (r remote) askForPieces() backup.Ask {
	var conns sync.Map // by the name of each copy that is under way
	return func(ctx context.Context, addr, verb string, arg, reply any) error {
		req, _ := arg.(server.BackupRequest)
		if req.Piece == 0 || addr == "" {
			return r.adminAt(ctx, addr, verb, arg, reply)
		}
		conn, _ := conns.LoadOrStore(req.Copy, new(engine.AdminConn))
		later := r
		later.kept = conn.(*engine.AdminConn)
		err := later.adminAt(ctx, addr, verb, arg, reply)
		if err != nil || reply.(*server.Piece).Last {
			conns.Delete(req.Copy)
			later.kept.Close()
		}
		return err
	}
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
