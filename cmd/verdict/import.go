package main

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/tallyhoe/verdict/internal/server/redisimport"
)

func init() {
	cmd := &cobra.Command{
		Use:   "import {URL | --rdb FILE}",
		Short: "Copy the keys of a Redis server, cluster or RDB file",
		Long: `Copy every string, hash, list, set, sorted set and stream of a Redis database, with its time to live,
and then compare the two stores.
Stop Redis's writers first. Redis and its file are only read.

The exit status is 0 only if both stores agree, and Redis took no write meanwhile. Each key that
Verdict cannot hold, that differs, or that Verdict alone has is listed with the reason.
A key that Verdict has already is kept, so the command can be run again after a failure.

A file lacks the writes after its saving, so it must be from a later second than --last-write.
Any connection makes a Redis that is at its maxmemory evict keys. Use --rdb for such a one.`,
		Example: `  verdict import --rdb /var/lib/redis/dump.rdb --last-write 2030-05-01T10:00:00Z
  verdict import redis://10.0.0.9:6379 --redis-has-room --replace --surplus delete
  verdict import rediss://user@redis.example.com:6380 --redis-has-room --redis-password-file redis.secret --redis-tls-ca ca.crt`,
		Args: checkImportArgs,
	}
	r, f := newRemote(cmd), cmd.Flags()
	var from importSource
	replace := f.Bool("replace", false, "overwrite keys that Verdict has already")
	// --surplus keep or delete lets an import succeed though Verdict has other keys. Both are off because such a key may be a sale, or
	// a stale hold. Keep them to merge sources, and delete them after a rehearsal. See journal/230-an-import-that-checks-itself.md.
	surplus := f.String("surplus", string(redisimport.ReportSurplus), "the `action` for keys that Verdict alone has: report, keep or delete")
	f.IntVar(&from.DB, "db", 0, "import only this `database`; needed if any but 0 has keys, unless the URL names one")
	f.StringArrayVar(&from.files, "rdb", nil, "read this RDB `file`, and no running Redis; for a Redis Cluster, give the flag for each master's")
	f.TimeVar(&from.lastWrite, "last-write", time.Time{}, []string{time.RFC3339Nano}, "needed with --rdb: the `time` of Redis's last write, by its clock, as in 2030-05-01T10:00:00Z")
	// --redis-has-room lets the import connect. It is off because no client can learn that a Redis is full before its connection has
	// evicted keys: 52 of 3,000 in the journal's run. Give it if the server's settings rule that out. See journal/470-tools-that-cannot-know.md.
	hasRoom := f.Bool("redis-has-room", false, "needed with a URL: vouch that Redis is well below its maxmemory, or is set to evict nothing")
	f.StringVar(&from.program, "redis-server", "", "the `program` that loads --rdb (default redis-server or valkey-server)")
	f.StringVar(&from.PasswordFile, "redis-password-file", "", "`file` with Redis's password (default $REDISCLI_AUTH)")
	f.StringVar(&from.CAFile, "redis-tls-ca", "", "`file` with the authority of Redis's certificate (default the system's)")
	f.StringVar(&from.CertFile, "redis-tls-cert", "", "`file` with a certificate to show Redis")
	f.StringVar(&from.KeyFile, "redis-tls-key", "", "`file` with that certificate's key")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 {
			from.URL = args[0]
		}
		m := redisimport.Import{Replace: *replace, Surplus: redisimport.Surplus(*surplus)}
		switch {
		case (len(args) == 0) == (len(from.files) == 0):
			return errors.New("give either Redis's URL, or its file with --rdb")
		case len(args) > 0 && !*hasRoom:
			return errors.New("any connection makes a Redis that is at its maxmemory evict keys; import its file with --rdb, or give --redis-has-room if it is not so full, or evicts nothing")
		case from.DB < 0:
			return fmt.Errorf("--db is %d; databases count from 0", from.DB)
		case !slices.Contains([]redisimport.Surplus{redisimport.ReportSurplus, redisimport.KeepSurplus, redisimport.DeleteSurplus}, m.Surplus):
			return fmt.Errorf("--surplus is %q; give report, keep or delete", *surplus)
		case !f.Changed("db"):
			from.DB = redisimport.AnyDB
		}
		var err error
		if m.To, err = r.dial(cmd.Context()); err != nil {
			return err
		}
		defer m.To.Close()
		if m.From, err = from.open(cmd.Context()); err != nil {
			return err
		}
		defer m.From.Close()
		return runImport(cmd, &m, r.json)
	}
	root.AddCommand(cmd)
}

// importSource holds the flags that say what to import.
type importSource struct {
	redisimport.Address
	files     []string
	lastWrite time.Time
	program   string
}

func (s importSource) open(ctx context.Context) (*redisimport.Source, error) {
	if len(s.files) == 0 {
		return redisimport.Open(ctx, s.Address)
	}
	return redisimport.Load(ctx, s.files, s.lastWrite, s.program, s.DB)
}

// runImport prints each finding, and the counts last.
func runImport(cmd *cobra.Command, m *redisimport.Import, asJSON bool) error {
	for _, note := range m.From.LeftOut() {
		fmt.Fprintln(cmd.ErrOrStderr(), note)
	}
	out, notes := cmd.OutOrStdout(), newNotes()
	m.Progress = func(text string) { notes.Do(func() { fmt.Fprintln(cmd.ErrOrStderr(), text) }) }
	m.Found = func(f redisimport.Finding) {
		if asJSON {
			printJSON(out, f)
		} else {
			fmt.Fprintf(out, "%s: %q: %s\n", f.Problem, f.Key, f.Reason)
		}
	}
	err := m.Run(cmd.Context())
	if n := m.Counts; asJSON {
		printJSON(out, n)
	} else {
		fmt.Fprintf(out, "%d keys copied, %d there already, %d not copied; %d differ, %d surplus, %d deleted\n", n.Copied, n.Present, n.Refused, n.Differ, n.Surplus, n.Deleted)
	}
	return err
}

var passwordInURL = regexp.MustCompile(`//[^:]*:.+@`)

// checkImportArgs ends the command at once if its URL has a password, since every account can read a process's arguments.
func checkImportArgs(cmd *cobra.Command, args []string) error {
	if slices.ContainsFunc(args, passwordInURL.MatchString) {
		return errors.New("a password in the URL shows in the process list; give it with --redis-password-file, or in $REDISCLI_AUTH")
	}
	return cobra.MaximumNArgs(1)(cmd, args)
}

// newNotes paces the progress lines of a long command. A short one prints none.
func newNotes() *rate.Sometimes {
	notes := &rate.Sometimes{Interval: 5 * time.Second}
	notes.Do(func() {})
	return notes
}
