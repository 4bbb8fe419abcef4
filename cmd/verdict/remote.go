package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/client"
)

// remote holds the flags of every command that talks to a cluster.
type remote struct {
	addrs   []string
	json    bool
	timeout time.Duration
}

// newRemote adds the flags to cmd.
func newRemote(cmd *cobra.Command) *remote {
	r := new(remote)
	f := cmd.Flags()
	f.StringSliceVar(&r.addrs, "addr", []string{"127.0.0.1:7400"}, "RESP `address` of any node; several may be given, with commas")
	f.BoolVar(&r.json, "json", false, "print JSON")
	f.DurationVar(&r.timeout, "timeout", 10*time.Second, "how long to wait for each answer")
	return r
}

// options returns the client options that the flags ask for.
func (r *remote) options() (client.Options, error) {
	if len(r.addrs) == 0 {
		return client.Options{}, fmt.Errorf("--addr is empty; give a node's HOST:PORT")
	}
	if r.timeout <= 0 {
		return client.Options{}, fmt.Errorf("--timeout is %v; give a positive duration such as 10s", r.timeout)
	}
	return client.Options{Timeout: r.timeout}, nil
}

// dial connects to the cluster.
func (r *remote) dial(ctx context.Context) (*client.Client, error) {
	o, err := r.options()
	if err != nil {
		return nil, err
	}
	return client.Dial(ctx, r.addrs, o)
}

// printJSON writes v on one line.
func printJSON(w io.Writer, v any) error { return json.NewEncoder(w).Encode(v) }
