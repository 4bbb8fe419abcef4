package faultbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/netns"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A trial is a running cluster, its network, and the record of what was done to them.
type trial struct {
	Config
	ctx     context.Context
	kind    Kind
	dir     string
	cluster *local.Cluster
	hottest string // a key

	network *netns.Network         // nil if the kind uses only the loopback
	hosts   map[string]*netns.Host // by node
	clients *netns.Host

	faults []impact.Fault
	facts  history.Facts
	note   string // for the row
}

func startTrial(ctx context.Context, cfg *Config, k Kind) (*trial, error) {
	dir, err := os.MkdirTemp(cfg.Cluster.Dir, "verdict-faults-")
	if err != nil {
		return nil, err
	}
	t := &trial{Config: *cfg, ctx: ctx, kind: k, dir: dir}
	t.ZoneDelay = cmp.Or(t.ZoneDelay, k.zoneDelay)
	if err := t.start(); err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

func (t *trial) start() (err error) {
	shape := t.Cluster
	shape.Dir, shape.SlowDisks = t.dir, t.kind.slowDisks || t.SyncDelay > 0
	shape.ServeFlags = []string{"--log-format=json"} // for electionsSince
	shape.Replicas = cmp.Or(shape.Replicas, min(5, shape.Nodes))
	if t.kind.name == "moves" {
		shape.Nodes = max(shape.Nodes, shape.Replicas+1)
	}
	if !t.kind.loopback {
		if err := t.buildNetwork(shape.Nodes); err != nil {
			return err
		}
		shape.IP = func(name string) string { return t.hosts[name].IP }
	}
	if t.kind.zoned || t.ZoneDelay > 0 {
		shape.Zones = []string{"b", "c", "a"} // as in buildNetwork, where the clients come first
	}
	if t.CoresEach > 0 {
		shape.Env = append([]string{fmt.Sprint("GOMAXPROCS=", t.CoresEach)}, shape.Env...)
	}
	shape.PrepareThread = t.prepareThread
	ctx, cancel := context.WithTimeout(t.ctx, readyTimeout)
	defer cancel()
	t.cluster, err = local.Start(ctx, shape)
	if err != nil {
		return err
	}
	workload := load.Defaults().Workload
	workload.Keys = t.Keys
	t.hottest = workload.HottestKey(shape.Groups)
	t.facts = history.Facts{ElectionTimeout: shape.ElectionTimeout, Retention: shape.Retention}
	for _, n := range t.cluster.Nodes() {
		t.facts.Nodes = append(t.facts.Nodes, n.Name)
		n.SlowDisk(t.SyncDelay)
	}
	return nil
}

func (t *trial) prepareThread(n *local.Node) error {
	if t.nodeCores != nil {
		if err := local.HoldToCores(0, t.coresOf(n)...); err != nil {
			return err
		}
	}
	if t.kind.loopback {
		return nil
	}
	return t.hosts[n.Name].Enter()
}

// close removes everything but what Config.Keep asks for.
func (t *trial) close() {
	if t.cluster != nil {
		t.cluster.Close()
		for _, n := range t.cluster.Nodes() {
			os.RemoveAll(n.Data)
		}
	}
	if t.network != nil {
		if err := t.network.Close(); err != nil {
			t.logf("%v", err)
		}
	}
	if t.Keep != "" {
		kept := filepath.Join(t.Keep, t.kind.label+"-"+time.Now().Format("150405"))
		if err := os.CopyFS(kept, os.DirFS(t.dir)); err != nil {
			t.logf("%v", err)
		}
	}
	os.RemoveAll(t.dir)
}

func (t *trial) logf(format string, args ...any) {
	fmt.Fprintf(t.Progress, "%s %s: %s\n", time.Now().Format("15:04:05.000"), t.kind.label, fmt.Sprintf(format, args...))
}

// recordFault notes the start of a fault for the history, and returns what notes its end.
func (t *trial) recordFault(kind history.FaultKind, n *local.Node) (end func()) {
	i := len(t.facts.Faults)
	t.facts.Faults = append(t.facts.Faults, history.Fault{Kind: kind, Node: n.Name, Start: history.Now(), Note: t.kind.name})
	return func() { t.facts.Faults[i].End = history.Now() }
}

// restart starts a node that is down and has kept its disk, and notes when it answers.
func (t *trial) restart(n *local.Node) error {
	ctx, cancel := context.WithTimeout(t.ctx, readyTimeout)
	defer cancel()
	if err := errors.Join(n.Start(), n.WaitUp(ctx)); err != nil {
		return err
	}
	t.facts.NoteRestart(n.Name)
	return nil
}

func (t *trial) hottestLeader() (*local.Node, error) {
	ctx, cancel := context.WithTimeout(t.ctx, readyTimeout)
	defer cancel()
	n, _, err := t.cluster.Leader(ctx, t.cluster.GroupOf(t.hottest))
	return n, err
}

func (t *trial) waitReady(nodes ...*local.Node) (err error) {
	ctx, cancel := context.WithTimeout(t.ctx, readyTimeout)
	defer cancel()
	for _, n := range nodes {
		err = errors.Join(err, n.WaitReady(ctx))
	}
	return err
}

// stableFor is how long no leader must change for a cluster to count as settled.
const stableFor = 1500 * time.Millisecond

// settle waits until every node is ready. It then waits, for at most Config.Settle,
// until leaders are spread and stable: a node that has relapsed may get none for long.
func (t *trial) settle() (*cluster.Map, error) {
	if err := t.waitReady(t.cluster.Nodes()...); err != nil {
		return nil, err
	}
	deadline := time.Now().Add(t.Settle)
	lastTerms, changed := -1, time.Now()
	for {
		m, err := t.cluster.Status(t.ctx)
		if err != nil {
			return nil, err
		}
		if terms(m) != lastTerms {
			lastTerms, changed = terms(m), time.Now()
		}
		if time.Since(changed) >= stableFor && spread(m) || time.Now().After(deadline) {
			return m, nil
		}
		if !sleep.For(t.ctx, 250*time.Millisecond) {
			return nil, t.ctx.Err()
		}
	}
}

// spread reports whether each node leads at least half of its share of the groups that it holds.
func spread(m *cluster.Map) bool {
	held, led := map[cluster.NodeID]int{}, leaderships(m)
	for _, g := range m.Groups {
		for _, member := range g.Members.List {
			held[member.Node]++
		}
	}
	for _, n := range m.Nodes {
		if led[n.Name] < held[n.ID]/m.Replicas/2 {
			return false
		}
	}
	return true
}

// leaderships counts the groups that each node leads.
func leaderships(m *cluster.Map) map[string]int {
	led := map[string]int{}
	for _, g := range m.Groups {
		n, _ := m.Node(g.Leader)
		led[n.Name]++
	}
	return led
}

// terms returns the sum of all groups' terms, which each election raises.
func terms(m *cluster.Map) (sum int) {
	for _, g := range m.Groups {
		sum += int(g.Term)
	}
	return sum
}

// coresDuring waits for d, and returns how many cores the nodes used meanwhile.
func (t *trial) coresDuring(d time.Duration) float64 {
	before := t.cluster.Usage()
	sleep.For(t.ctx, d)
	return (t.cluster.Usage().CPUSeconds - before.CPUSeconds) / d.Seconds()
}
