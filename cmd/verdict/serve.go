package main

import (
	"errors"
	"fmt"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/storage/syncmark"
	"github.com/tallyhoe/verdict/internal/sys/fastexit"
	"github.com/tallyhoe/verdict/internal/sys/logging"
)

func init() {
	var cfg server.Config
	var logFormat string
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run one node",
		Long: `Run one node, until interrupted. It then hands over what it leads and answers what it holds.

A node with an empty data folder waits for 'verdict init', or joins the cluster
that --cluster names, through the nodes in --join. If that cluster lists a node of
the same name, it takes that node's place, at any address, once that node's groups
serve without it. It then gets its data back from the others. A node that has been
removed or replaced, or has met its cluster's successor, exits with status 5,
and need not be started again.

The flags marked "for a founding" give 'verdict init' the cluster's first settings.
After that a node ignores them, and warns if they differ; see 'verdict config'.

Each flag can also be a variable (--tls-ca is VERDICT_TLS_CA) or a line of the
--config file (tls-ca = "ca.crt"). A flag beats a variable, which beats the file.
To listen beyond loopback, a node needs the three --tls flags and --users. It reads
those files again when they change, and on SIGHUP.`,
		Example: `  verdict serve &    # a single node, for development
  verdict init

  verdict serve --name n6 --data d6 --addr 127.0.0.1:7406 --peer 127.0.0.1:7506 \
      --admin 127.0.0.1:7606 --join 127.0.0.1:7500 --cluster raj3syl6h22b`,
		Args:    cobra.NoArgs,
		PreRunE: func(cmd *cobra.Command, _ []string) error { return fromEnvAndFile(cmd.Flags()) },
		RunE: func(cmd *cobra.Command, _ []string) error {
			cfg.Version, cfg.Settings = release(), chosenSettings(cmd.Flags())
			if cfg.Marks == "none" {
				cfg.Marks = ""
			}
			var err error
			signal.Ignore(syscall.SIGPIPE) // or the node would end with the reader of its log
			signal.Ignore(syscall.SIGHUP)  // until the node has started, and takes it as an order to reload
			lines := logging.NewQueue(cmd.ErrOrStderr())
			defer lines.Flush()
			cfg.Logger, err = logging.New(lines, logFormat)
			if err != nil {
				return fmt.Errorf("--log-format: %w", err)
			}
			lines.ReportTo(cfg.Logger)
			if _, err := fastexit.Start(); err != nil && runtime.GOOS == "linux" {
				cfg.Logger.Info("should this node be killed, its peers will notice only once its memory is freed", "err", err)
			}
			err = server.Run(cmd.Context(), cfg)
			if err == nil {
				return nil
			}
			fmt.Fprintln(lines, "verdict:", err) // through the queue, so that the node can exit though nobody reads
			if errors.Is(err, server.ErrRemoved) || errors.Is(err, server.ErrReplaced) || errors.Is(err, server.ErrSucceeded) {
				return exitCode(local.ExitRemoved)
			}
			return exitCode(1)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.String("config", "", "a TOML `file` of settings, named as these flags are")
	f.StringVar(&cfg.Name, "name", "n1", "the node's `name`, unique in its cluster")
	f.StringVar(&cfg.Data, "data", "verdict-data", "the node's data `folder`")
	f.StringVar(&cfg.Marks, "marks", syncmark.DefaultPlace, "a `folder` in memory (tmpfs) for the mark by which a restarted process proves that its data is current, or none")
	f.StringVar(&cfg.Addr, "addr", "127.0.0.1:7400", "`address` to listen on for clients (RESP)")
	f.StringVar(&cfg.Peer, "peer", "127.0.0.1:7500", "`address` to listen on for other nodes")
	f.StringVar(&cfg.Admin, "admin", "127.0.0.1:7600", "`address` to listen on for HTTP")
	f.StringVar(&cfg.AdvertiseAddr, "advertise-addr", "", "`address` at which clients reach this node, if not --addr")
	f.StringVar(&cfg.AdvertisePeer, "advertise-peer", "", "`address` at which other nodes reach this one, if not --peer")
	f.StringSliceVar(&cfg.Join, "join", nil, "peer `addresses` of some nodes of the cluster")
	f.StringVar(&cfg.Cluster, "cluster", "", "the cluster's `name`, as init was given it or status prints it; without it, an empty node joins none")
	f.StringVar(&cfg.Zone, "zone", "", "the node's rack or zone; a group's replicas are spread over these")
	addSettingFlags(f, "for a founding: ")
	// --min-election-timeout lets a cluster elect again when its links have become too slow for its timeout (not
	// measured). It is off because the promises are in election timeouts, and stretch with it. Use it only until
	// 'config set' has stored a longer one. See journal/53-settings-belong-to-the-cluster.md.
	f.DurationVar(&cfg.MinElectionTimeout, "min-election-timeout", 0, "lengthen this node's election timeout to this, if the cluster's is too short to elect a leader")
	// --vouch-after lets a bare majority serve after a reboot with no operator. It is off because a start from an old copy of the disk
	// could then lose acknowledged writes. Use it where disks are never restored or copied. See journal/344-vouching-on-a-timer.md.
	f.DurationVar(&cfg.VouchAfter, "vouch-after", 0, "vouch for this disk once a bare majority has waited so long beyond the grace period; can lose writes if the disk is an old copy (default: never)")
	f.Var((*memoryLimit)(&cfg.MemoryLimit), "memory-limit", "data, such as 8GiB, at which this node's groups stop growing, or none (default: just under half of the process's memory)")
	f.Var((*byteSize)(&cfg.ProcessMemory), "process-memory", "memory that the process may use, if it shares its machine (default: the least of the machine's, its cgroup's and its ulimits)")
	f.Var((*byteSize)(&cfg.FeedSize), "feed-size", "memory for the latest changes, which CHANGES reads; at most a quarter of the process's (default: 64MiB, or a 64th of that if less)")
	// --slow-scripts gives tests a backlog that takes the same time on any machine. It is off, and hidden, because it makes long
	// scripts up to ten times slower. See journal/327-scripts-rest-for-their-real-time.md.
	f.BoolVar(&cfg.SlowScripts, "slow-scripts", false, "rest for 80 ns after each step of a long script")
	f.Lookup("slow-scripts").Hidden = true
	// TLS keeps strangers from reading the traffic and from passing for nodes (a gain in safety, not measured). It
	// is off because it needs certificates; it also takes up to a fifth more server CPU an operation
	// (results/current.md). Turn it on to listen beyond loopback. See journal/40-shutting-the-doors.md.
	f.StringVar(&cfg.TLSCA, "tls-ca", "", "`file` with the certificate of the authority that signs every node's")
	f.StringVar(&cfg.TLSCert, "tls-cert", "", "`file` with this node's certificate; turns on TLS for all three ports")
	f.StringVar(&cfg.TLSKey, "tls-key", "", "`file` with that certificate's key")
	// --users limits each client to its role (a gain in safety, not measured). It is off because it needs secrets
	// and TLS. Turn it on to listen beyond loopback. See journal/40-shutting-the-doors.md.
	f.StringVar(&cfg.Users, "users", "", "`file` of users, from 'verdict user'; clients must then authenticate")
	// --insecure saves setting up certificates and users, and the CPU that TLS takes (results/current.md). It
	// is off because anyone who reaches a port can then read, write and administer. Use it only for trials on a
	// closed network. See journal/40-shutting-the-doors.md.
	f.BoolVar(&cfg.Insecure, "insecure", false, "listen beyond loopback without TLS or without users")
	f.StringVar(&logFormat, "log-format", "text", "the log's `format`, text or json")
	root.AddCommand(cmd)
}
