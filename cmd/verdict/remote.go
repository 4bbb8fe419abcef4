package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/certs"
	"github.com/tallyhoe/verdict/internal/network/engine"
)

// remote holds the flags of every command that talks to a cluster.
type remote struct {
	addrs   []string
	json    bool
	timeout time.Duration

	connectTimeout time.Duration     // of an administrative verb; zero for none but timeout
	kept           *engine.AdminConn // if set, such verbs use it

	tlsCA, user, secretFile string
	cluster                 string // the only one to act on, if set
}

// newRemote adds the flags to cmd.
func newRemote(cmd *cobra.Command) *remote {
	r := new(remote)
	f := cmd.Flags()
	f.BoolVar(&r.json, "json", false, "print JSON")
	f.DurationVar(&r.timeout, "timeout", 10*time.Second, "how long to wait for each answer")
	r.addFlags(f)
	cmd.PreRunE = func(*cobra.Command, []string) error {
		founds := f.Lookup("cluster") != nil
		if err := fromEnv(f, "addr", "tls-ca", "user", "secret-file"); err != nil || founds {
			return err
		}
		r.cluster = os.Getenv(variableFor("cluster"))
		if cmd.Name() == "status" { // it names the cluster that it shows, and is how an operator sorts out the addresses
			return nil
		}
		if verifies, _ := f.GetBool("verify"); verifies && cmd.Name() == "archive" { // it needs no cluster
			return nil
		}
		return r.chooseCluster(cmd.Context())
	}
	return r
}

// chooseCluster ties the command to one cluster, so that an address which is down cannot lead it on to another.
func (r *remote) chooseCluster(ctx context.Context) error {
	if len(r.addrs) < 2 { // the command may need no options
		return nil
	}
	o, err := r.engineOptions()
	if err != nil {
		return err
	}
	r.cluster, err = engine.MeantCluster(ctx, r.addrs, o)
	return err
}

// addFlags adds those that say where the cluster is, and how to get in.
func (r *remote) addFlags(f *pflag.FlagSet) {
	f.StringSliceVar(&r.addrs, "addr", []string{"127.0.0.1:7400"}, "RESP `address` of any node; several may be given, with commas (or $VERDICT_ADDR)")
	f.StringVar(&r.tlsCA, "tls-ca", "", "use TLS, and trust the authority in this `file` (or $VERDICT_TLS_CA)")
	f.StringVar(&r.user, "user", auth.DefaultUser, "the `name` to authenticate as (or $VERDICT_USER)")
	f.StringVar(&r.secretFile, "secret-file", "", "`file` with that user's secret (or $VERDICT_SECRET_FILE)")
}

// options returns the client options that the flags ask for.
func (r *remote) options() (o client.Options, err error) {
	if len(r.addrs) == 0 {
		return o, fmt.Errorf("--addr is empty; give a node's HOST:PORT")
	}
	if r.timeout <= 0 {
		return o, fmt.Errorf("--timeout is %v; give a positive duration such as 10s", r.timeout)
	}
	o.Timeout, o.Username, o.Cluster = r.timeout, r.user, r.cluster
	o.Patient = true // a write is tried until it commits, unless --once is given
	if r.tlsCA != "" {
		o.TLS, err = certs.Trust(r.tlsCA)
		if err != nil {
			return o, fmt.Errorf("--tls-ca: %w", err)
		}
	}
	if r.secretFile != "" {
		o.Password, err = auth.ReadSecret(r.secretFile)
		if err != nil {
			return o, fmt.Errorf("--secret-file: %w", err)
		}
	}
	return o, nil
}

// dial connects to the cluster.
func (r *remote) dial(ctx context.Context) (*client.Client, error) {
	o, err := r.options()
	if err != nil {
		return nil, err
	}
	return client.Dial(ctx, r.addrs, o)
}

// findCluster returns the random name of the cluster that dial would find.
func (r *remote) findCluster(ctx context.Context) (string, error) {
	o, err := r.engineOptions()
	if err != nil {
		return "", err
	}
	return engine.FindCluster(ctx, r.addrs, o)
}

// printJSON writes v on one line.
func printJSON(w io.Writer, v any) error { return json.NewEncoder(w).Encode(v) }
