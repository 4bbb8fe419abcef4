package faultbench

import (
	"fmt"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/netns"
)

const zones = 3

// buildNetwork makes a host for the clients and one for each node. They take the zones in turn.
func (t *trial) buildNetwork(nodes int) (err error) {
	t.network, err = netns.New()
	if err != nil {
		return err
	}
	hosts := make([]*netns.Host, 1+nodes)
	for i := range hosts {
		hosts[i], err = t.network.Add()
		if err != nil {
			return err
		}
	}
	t.clients, t.hosts = hosts[0], map[string]*netns.Host{}
	for i := 1; i <= nodes; i++ {
		t.hosts[fmt.Sprint("n", i)] = hosts[i]
		if t.NodePackets == 0 {
			continue
		}
		if _, err := hosts[i].LimitPackets(t.NodePackets); err != nil {
			return err
		}
	}
	if t.ClientLink > 0 {
		if _, err := t.clients.Limit(t.ClientLink); err != nil {
			return err
		}
	}
	if t.ZoneDelay == 0 {
		return nil
	}
	var betweenZones []netns.Link
	for i, from := range hosts {
		for j, to := range hosts {
			if i%zones != j%zones {
				betweenZones = append(betweenZones, netns.Link{From: from, To: to})
			}
		}
	}
	_, err = t.network.Impair(betweenZones, netns.Impairment{Delay: t.ZoneDelay / 2})
	return err
}

// A linkFilter chooses among a node's links, by their direction and other end.
type linkFilter func(fromNode, withClients bool) bool

func everyLink(_, _ bool) bool             { return true }
func outgoing(fromNode, _ bool) bool       { return fromNode }
func incoming(fromNode, _ bool) bool       { return !fromNode }
func clientLinks(_, withClients bool) bool { return withClients }
func peerLinks(_, withClients bool) bool   { return !withClients }

func (t *trial) links(n *local.Node, choose linkFilter) (links []netns.Link) {
	host := t.hosts[n.Name]
	add := func(other *netns.Host) {
		if choose(true, other == t.clients) {
			links = append(links, netns.Link{From: host, To: other})
		}
		if choose(false, other == t.clients) {
			links = append(links, netns.Link{From: other, To: host})
		}
	}
	add(t.clients)
	for _, other := range t.hosts {
		if other != host {
			add(other)
		}
	}
	return links
}
