// Package local runs a cluster on this machine, one process a node, and does to
// those processes what operators and accidents do.
//
// A cluster keeps everything in one folder:
//
//	layout.json    the nodes and their ports, from which the cluster resumes
//	cluster.json   the running processes, for other programs; see [Manifest]
//	keys/          a secure cluster's certificates, users and secrets
//	n1/ n1.log     each node's data and output
package local

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/auth"
)

// A Cluster is a set of node processes, none of which outlives this process.
// Its methods and those of its nodes are safe for concurrent use.
type Cluster struct {
	cfg    Config
	chosen cluster.Choices // the settings that nodes are given as flags
	reaper *reaper
	keys   keys
	sites  []site // of all nodes, removed ones too

	founding bool   // see [layout]
	name     string // for --cluster

	mu     sync.Mutex
	nodes  []*Node
	claims []io.Closer // on the nodes' ports
}

// Start founds a cluster in cfg.Dir, or resumes the one that is there, and
// returns once every group serves. ctx bounds only the start.
func Start(ctx context.Context, cfg Config) (*Cluster, error) {
	chosen := cfg.chosenSettings()
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	r, err := newReaper()
	if err != nil {
		return nil, err
	}
	c := &Cluster{cfg: cfg, chosen: chosen, reaper: r, name: foundingName}
	if err := c.start(ctx); err != nil {
		c.release() // any manifest is another process's
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	plan, resumed, err := c.plan()
	if err != nil {
		return err
	}
	if !resumed {
		c.chosen = c.cfg.chosenSettings() // now with the default election timeout
	}
	if c.cfg.Secure {
		c.keys, err = makeKeys(c.path("keys"))
		if err != nil {
			return err
		}
	}
	for _, site := range plan {
		if _, err := c.enlist(site); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(c.path(manifestFile)); err != nil {
		return err
	}
	for _, n := range c.Nodes() {
		// A founder is told of no peers, or it might join them before init reaches it.
		argv := n.serveArgv()
		if resumed {
			argv = n.Argv()
		}
		if err := n.launch(argv); err != nil {
			return err
		}
	}
	if !resumed {
		if err := c.found(ctx); err != nil {
			return err
		}
	} else if c.cfg.Finalize {
		if err := c.finalize(ctx); err != nil {
			return err
		}
	}
	if err := c.awaitMembers(ctx); err != nil {
		return err
	}
	if resumed {
		if err := c.configure(ctx); err != nil {
			return err
		}
	}
	m, err := c.Nodes()[0].Map(ctx)
	if err != nil {
		return err
	}
	c.name = m.Cluster
	return errors.Join(c.writeLayout(), c.writeManifest())
}

// finalize runs 'upgrade finalize' once every node listens.
func (c *Cluster) finalize(ctx context.Context) error {
	if err := c.await(ctx, c.Nodes(), "/healthz"); err != nil {
		return err
	}
	_, err := c.Run(ctx, "upgrade", "finalize")
	return err
}

// foundingName is the founders' --cluster. Later starts get the random name, since local clusters reuse each other's ports.
const foundingName = "local"

// Name returns the cluster's random name, which an empty node needs as its --cluster.
func (c *Cluster) Name() string { return c.name }

// awaitMembers waits until every node is ready, and leaves out those that end
// because they have been removed.
func (c *Cluster) awaitMembers(ctx context.Context) error {
	for {
		nodes := c.Nodes()
		err := c.await(ctx, nodes, "/readyz")
		members := slices.DeleteFunc(c.Nodes(), (*Node).Removed)
		if len(members) == len(nodes) || len(members) == 0 {
			return err
		}
		c.mu.Lock()
		c.nodes = members
		c.mu.Unlock()
	}
}

func (c *Cluster) found(ctx context.Context) error {
	if err := c.await(ctx, c.Nodes(), "/healthz"); err != nil {
		return err
	}
	var peers []string
	for _, n := range c.Nodes() {
		peers = append(peers, n.AdvertisedPeer)
	}
	subcommand, args := "init", []string{"--nodes", strings.Join(peers, ","), "--replicas", strconv.Itoa(c.cfg.Replicas)}
	if c.cfg.Backup != "" {
		drill := []string{"--beside-old", "--accept-apart"} // the old ports may be another's by now, and the caller judges the contents
		subcommand, args = "restore", slices.Concat(args, drill, c.cfg.RestoreFlags, []string{c.cfg.Backup})
	}
	if c.cfg.Backup == "" || c.cfg.Regroup {
		args = append(args, "--groups", strconv.Itoa(c.cfg.Groups))
	}
	// The nodes record their addresses as soon as init reaches them, so the layout must come first.
	interrupted := c.founding
	c.founding = true
	if err := c.writeLayout(); err != nil {
		return err
	}
	_, err := c.Run(ctx, subcommand, args...)
	finishedBefore := err != nil && interrupted && strings.Contains(err.Error(), "already belongs to cluster")
	if err != nil && !finishedBefore {
		return err
	}
	c.founding = false
	return c.writeLayout()
}

// enlist makes the Node for a site, without starting it.
func (c *Cluster) enlist(s site) (n *Node, err error) {
	if c.cfg.IP != nil {
		s = s.on(c.cfg.IP(s.Name))
	}
	if err := checkFree(s.Addr, s.Peer, s.Admin); err != nil {
		return nil, fmt.Errorf("%s cannot start: %w; stop what is using the port, or found a cluster on other ports", s.Name, err)
	}
	n = &Node{
		Name: s.Name, Addr: s.Addr, Peer: s.Peer, Admin: s.Admin,
		AdvertisedAddr: s.Addr, AdvertisedPeer: s.Peer,
		Data: c.path(s.Name), Log: c.path(s.Name + ".log"),
		cluster: c,
	}
	if c.cfg.Advertise != nil {
		n.AdvertisedAddr, n.AdvertisedPeer, err = c.cfg.Advertise(n)
		if err != nil {
			return nil, err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if zones := c.cfg.Zones; len(zones) > 0 {
		n.Zone = zones[len(c.nodes)%len(zones)]
	}
	c.sites, c.nodes = append(c.sites, s), append(c.nodes, n)
	return n, nil
}

// Add starts a new node, and waits until it has joined. Calls must not overlap.
func (c *Cluster) Add(ctx context.Context) (*Node, error) {
	nodes, err := c.AddMany(ctx, 1)
	if err != nil {
		return nil, err
	}
	return nodes[0], nil
}

// AddMany is Add for nodes that start all at once.
func (c *Cluster) AddMany(ctx context.Context, count int) (nodes []*Node, err error) {
	for range count {
		s, err := c.freeSite(len(c.sites))
		if err != nil {
			return nil, err
		}
		n, err := c.enlist(s)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, n)
	}
	for _, n := range nodes {
		if err := n.Start(); err != nil {
			return nil, err
		}
	}
	if err := c.await(ctx, nodes, "/readyz"); err != nil {
		return nil, err
	}
	return nodes, errors.Join(c.writeLayout(), c.writeManifest())
}

// Config returns the cluster's configuration, with the defaults filled in.
func (c *Cluster) Config() Config { return c.cfg }

// Nodes returns all nodes, running or not, in the order of their names: n1, n2…
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Running returns the nodes that are neither down nor paused.
func (c *Cluster) Running() []*Node {
	return slices.DeleteFunc(c.Nodes(), func(n *Node) bool { return n.State() != Running })
}

// Node returns the node with the given name, or nil.
func (c *Cluster) Node(name string) *Node {
	for _, n := range c.Nodes() {
		if n.Name == name {
			return n
		}
	}
	return nil
}

// Addrs returns the addresses at which clients find the nodes.
func (c *Cluster) Addrs() (addrs []string) {
	for _, n := range c.Nodes() {
		addrs = append(addrs, n.AdvertisedAddr)
	}
	return addrs
}

// Run runs a verdict subcommand against the first running node, and returns its
// standard output. If it exits with a failure, the error wraps an [exec.ExitError].
func (c *Cluster) Run(ctx context.Context, subcommand string, args ...string) ([]byte, error) {
	cmd, err := c.Command(ctx, subcommand, args...)
	if err != nil {
		return nil, err
	}
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("verdict %s: %w: %s", subcommand, err, bytes.TrimSpace(stderr.Bytes()))
	}
	return out, err
}

// Command is [Cluster.Run] for a caller that starts the process itself. That ends with the cluster, at the latest.
func (c *Cluster) Command(ctx context.Context, subcommand string, args ...string) (*exec.Cmd, error) {
	running := c.Running()
	if len(running) == 0 {
		return nil, fmt.Errorf("verdict %s: no node is running", subcommand)
	}
	cmd := exec.CommandContext(ctx, c.cfg.Binary, slices.Concat([]string{subcommand, "--addr", running[0].Addr}, c.Access(auth.Admin).Flags(), args)...)
	cmd.Env = c.env()
	c.reaper.adopt(cmd)
	return cmd, nil
}

// Close kills every node, which loses no acknowledged write, and leaves the
// folder from which [Start] can resume.
func (c *Cluster) Close() {
	os.Remove(c.path(manifestFile)) // its process IDs are about to be free for reuse
	c.release()
}

func (c *Cluster) release() {
	Kill(c.Nodes()...)
	c.reaper.close()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, claim := range c.claims {
		claim.Close()
	}
	c.claims = nil
}

func (c *Cluster) path(name string) string { return filepath.Join(c.cfg.Dir, name) }

// nodeEnv gives each node its share of the cores. Left alone, hundreds of
// processes would each start threads and garbage collectors for the whole
// machine. Of two settings of one variable the later wins, so the caller's do.
func (c *Cluster) nodeEnv() []string {
	cores := runtime.GOMAXPROCS(0)
	share := max(2, cores/c.cfg.Nodes)
	if c.cfg.crowded() {
		share = 1 // a second thread would only be woken to find nothing to do
	}
	return slices.Concat([]string{"GOMAXPROCS=" + strconv.Itoa(share)}, c.env())
}

// env leaves out this process's Verdict settings, which are for some other cluster.
func (c *Cluster) env() []string {
	inherited := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "VERDICT_") })
	return append(inherited, c.cfg.Env...)
}
