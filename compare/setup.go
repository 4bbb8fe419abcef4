package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

// defaultSetups has each peer twice: set for its highest rate, and for its quickest failover.
// See journal/149-the-peers-at-their-best.md.
var defaultSetups = []string{
	"verdict",
	"etcd --in-flight 4096",
	"etcd --name etcd-quick --in-flight 256 --timeout 20ms --deadline 10ms",
	"valkey --shards 10 --pipelines 64 --in-flight 120000 --timeout 5s",
	"valkey --name valkey-quick --timeout 100ms",
}

// A setup is a store and its settings: one row of the table.
type setup struct {
	Store, Name, Binary string
	InFlight            int
	Timeout, Deadline   time.Duration
	Shards, Copies      int
	Pipelines           int
	NoWait              bool
}

func (s *setup) flags() *pflag.FlagSet {
	f := pflag.NewFlagSet("store", pflag.ContinueOnError)
	f.SortFlags = false
	f.StringVar(&s.Name, "name", "", "of the row (default: the store's)")
	f.StringVar(&s.Binary, "binary", "", "verdict, valkey: the server's `program` (default: this tree's Verdict, or valkey-server)")
	f.IntVar(&s.InFlight, "in-flight", 30_000, "operations kept open in the trial peak")
	f.DurationVar(&s.Timeout, "timeout", 0, "the election timeout, or Valkey's node timeout (default: the store's own)")
	f.IntVar(&s.Copies, "copies", 0, "verdict, valkey: machines that hold each key (default: 5 for verdict, 3 for valkey)")
	f.DurationVar(&s.Deadline, "deadline", 0, "etcd: retry after so long, with a request ID and through a healthy member (default: no retry)")
	f.IntVar(&s.Shards, "shards", machineCount, "valkey: primaries")
	f.IntVar(&s.Pipelines, "pipelines", 16, "valkey: connections to each primary for writes, and as many for reads")
	f.BoolVar(&s.NoWait, "no-wait", false, "valkey: sync once a second and wait for no replica, which is not durable")
	return f
}

func parseSetup(text string) (s setup, err error) {
	f := s.flags()
	if err := f.Parse(strings.Fields(text)); err != nil {
		return s, err
	}
	s.Store = f.Arg(0)
	s.Name = cmp.Or(s.Name, s.Store)
	switch {
	case f.NArg() != 1 || stores[s.Store] == nil:
		return s, errors.New("name one store: verdict, etcd or valkey")
	case min(s.InFlight, s.Shards, s.Pipelines) < 1:
		return s, errors.New("--in-flight, --shards and --pipelines must each be at least 1")
	case s.Copies < 0 || s.Copies > machineCount:
		return s, fmt.Errorf("--copies must be between 1 and %d", machineCount)
	}
	return s, nil
}
