package main

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/engine"
	"github.com/tallyhoe/verdict/internal/server/proxy"
	"github.com/tallyhoe/verdict/internal/sys/logging"
)

func init() {
	var cfg proxy.Config
	var r remote
	var logFormat, tag string
	cmd := &cobra.Command{
		Use:   "proxy",
		Short: "Serve stock Redis clients, and see their writes through failovers",
		Long: `Run beside a gateway, and look like one standalone Redis, until interrupted.

The proxy gives each plain write a request ID, so that it takes effect at most once
whichever node fails. The write gets its usual reply, or the error 'NOTAPPLIED reason'
(safe to send again), or 'UNKNOWN id' (settle it with 'CANCEL key id').
The proxy is no member and has no disk. It starts even if the cluster is not up yet.

Each flag can also be a variable (--tls-ca is VERDICT_TLS_CA) or a line of the
--config file. To listen beyond loopback, it needs the three --listen-… files and --users.
With --secret-file it needs --users or a socket file even on loopback, since its clients act as its user.`,
		Example: `  verdict proxy --addr 127.0.0.1:7400,127.0.0.1:7403 --listen 127.0.0.1:6379 &
  redis-cli SET {gig:A}:12 ann NX PX 600000`,
		Args:    cobra.NoArgs,
		PreRunE: func(cmd *cobra.Command, _ []string) error { return fromEnvAndFile(cmd.Flags()) },
		RunE: func(cmd *cobra.Command, _ []string) error {
			// The authority and the secret are read for each new connection, so they can be replaced.
			cfg.Cluster.Refresh = func(o *engine.Options) error {
				fresh, err := r.options()
				o.Timeout, o.TLS, o.Username, o.Password = fresh.Timeout, fresh.TLS, fresh.Username, fresh.Password
				return err
			}
			err := cfg.Cluster.Refresh(&cfg.Cluster)
			if err != nil {
				return err
			}
			if tag != "" || cmd.Flags().Changed("tag") {
				cfg.Prefix, err = syntax.ParsePrefix(tag)
			}
			if err != nil {
				return fmt.Errorf("--tag: %w", err)
			}
			signal.Ignore(syscall.SIGPIPE) // or the proxy would end with the reader of its log
			signal.Ignore(syscall.SIGHUP)  // until the proxy has started, and takes it as an order to reload
			lines := logging.NewQueue(cmd.ErrOrStderr())
			defer lines.Flush()
			cfg.Cluster.Cluster, cfg.Access.ClusterCA = os.Getenv(variableFor("cluster")), r.tlsCA
			cfg.Nodes, cfg.Version = r.addrs, release()
			cfg.Logger, err = logging.New(lines, logFormat)
			if err != nil {
				return fmt.Errorf("--log-format: %w", err)
			}
			lines.ReportTo(cfg.Logger)
			return proxy.Run(cmd.Context(), cfg)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.String("config", "", "a TOML `file` of settings, named as these flags are")
	r.addFlags(f)
	f.DurationVar(&r.timeout, "timeout", 2500*time.Millisecond, "how long to try each command; keep it below the time after which your library resends")
	// --zone keeps most bytes inside the zone. It is off because reads at followers take longer. Set it if bytes
	// between zones cost money, and every zone has proxies. See journal/267-reading-in-the-zone.md.
	f.StringVar(&cfg.Cluster.Zone, "zone", "", "the proxy's `zone`, as nodes name theirs; it then reads at a replica there")
	// --tag lets a program that was written for one Redis use any keys together. It is off because one group then has
	// all of that program's load. Set it for a program that gets CROSSSLOT. See journal/295-one-tag-for-a-program.md.
	f.StringVar(&tag, "tag", "", "put {`name`} before every key, so that all share one slot, and show no other keys")
	f.StringVar(&cfg.Listen, "listen", "127.0.0.1:6379", "`address` to listen on for clients: HOST:PORT or unix:PATH")
	f.StringVar(&cfg.Admin, "admin", "", "`address` to listen on for HTTP: /metrics, /healthz and /readyz (default: none)")
	// TLS and users guard the proxy's own ports (a gain in safety, not measured). They are off because a port on
	// loopback, or a socket file, is open only to its own machine. Turn them on to listen beyond loopback, where
	// only --insecure does without them. See journal/78-the-proxy.md.
	f.StringVar(&cfg.Access.CA, "listen-ca", "", "`file` with the authority that signed --listen-cert; do not use the cluster's")
	f.StringVar(&cfg.Access.Cert, "listen-cert", "", "`file` with the proxy's certificate; turns on TLS for both of its ports")
	f.StringVar(&cfg.Access.Key, "listen-key", "", "`file` with that certificate's key")
	f.StringVar(&cfg.Access.Users, "users", "", "`file` of the proxy's users, from 'verdict user'; its clients must then authenticate")
	f.BoolVar(&cfg.Insecure, "insecure", false, "listen beyond loopback without TLS or without users, or lend --secret-file to every account on the machine")
	f.StringVar(&logFormat, "log-format", "text", "the log's `format`, text or json")
	root.AddCommand(cmd)
}
