package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/tallyhoe/verdict/internal/lab/chaos"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A store is a running cluster of either kind.
type store interface {
	Addrs() []string
	Usage() local.Usage
	Close()

	nodes() []node
	leaders(context.Context) ([]leadership, error)             // by group; an error if one has none
	healed(ctx context.Context, hottest cluster.GroupID) error // nil if every node serves
}

// A node is a process that faults can strike.
type node struct {
	name, addr string
	process
}

type process interface {
	Start() error
	Kill()
	Pause()
	Resume()
}

type leadership struct {
	node string
	term uint64
}

type verdictStore struct {
	*local.Cluster
	groups int
}

// groups is the number of groups in every scenario but equal.
const groups = 64

// startVerdict puts the traffic between nodes through network, unless that is nil.
func startVerdict(ctx context.Context, r *run, dir string, network *chaos.Network) (store, error) {
	cfg := local.Config{Dir: dir, Binary: r.binary, Nodes: r.Nodes, Groups: r.Groups, ElectionTimeout: r.Timeout, Retention: r.Retention}
	if r.NodeCores > 0 {
		cfg.Env = []string{"GOMAXPROCS=" + strconv.Itoa(r.NodeCores)}
	}
	if network != nil {
		cfg.Advertise = func(n *local.Node) (addr, peer string, err error) {
			peer, err = network.Relay(n.Name, n.Peer, network.Peer)
			return n.Addr, peer, err
		}
	}
	c, err := local.Start(ctx, cfg)
	if err != nil || network == nil {
		return verdictStore{c, r.Groups}, err
	}
	m, err := c.Status(ctx)
	if err != nil {
		c.Close()
		return nil, err
	}
	for _, n := range m.Nodes {
		network.Name(uint32(n.ID), n.Name)
	}
	return verdictStore{c, r.Groups}, nil
}

func (s verdictStore) nodes() (all []node) {
	for _, n := range s.Nodes() {
		all = append(all, node{n.Name, n.Addr, n})
	}
	return all
}

func (s verdictStore) leaders(ctx context.Context) (all []leadership, err error) {
	m, err := s.Status(ctx)
	if err != nil {
		return nil, err
	}
	for g, group := range m.Groups {
		n, ok := m.Node(group.Leader)
		if !ok {
			return nil, fmt.Errorf("group %d has no leader", g)
		}
		all = append(all, leadership{n.Name, group.Term})
	}
	return all, nil
}

// healed also wants every node to lead again, where there are groups enough.
// Leaders are spread by load, so the hottest group can be one node's whole share.
func (s verdictStore) healed(ctx context.Context, hottest cluster.GroupID) error {
	for _, n := range s.Nodes() {
		if n.State() == local.Down {
			return fmt.Errorf("%s ended by itself (%v):\n%s", n.Name, n.ExitError(), n.Tail(30))
		}
	}
	failed := s.WaitReady(ctx)
	leaders, err := s.leaders(ctx)
	for _, n := range s.Nodes() {
		led := ledBy(leaders, n.Name)
		if _, hot := led[hottest]; err == nil && !hot && len(led) < s.groups/len(s.Nodes())/4 {
			err = fmt.Errorf("%s leads only %d groups", n.Name, len(led))
		}
	}
	return errors.Join(failed, err)
}

// ledBy returns the terms of the groups that a node leads.
func ledBy(leaders []leadership, node string) map[cluster.GroupID]uint64 {
	terms := map[cluster.GroupID]uint64{}
	for g, l := range leaders {
		if l.node == node {
			terms[cluster.GroupID(g)] = l.term
		}
	}
	return terms
}
