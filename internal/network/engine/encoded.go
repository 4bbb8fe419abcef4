package engine

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/network/resp"
	"github.com/tallyhoe/verdict/internal/settle"
)

// This file has what only the proxy needs.

// Unreached returns for how long the client may have been cut off from a group while requests waited for it.
func (c *Client) Unreached(id cluster.GroupID) time.Duration {
	g, now := c.groups[id], c.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	return max(now-g.logic.Reached(now), 0)
}

// Probe gets [Client.Unreached] news of a group that serves nothing. A read shows that its leader has a
// majority, however slow the disks are. The voters say if another leads it by now.
func (c *Client) Probe(id cluster.GroupID) {
	g := c.groups[id]
	g.lock(c.Now(), nil)
	for _, voter := range g.voters {
		(*driver)(g).Locate(voter)
	}
	g.unlock(nil)
	if g.probing.CompareAndSwap(false, true) {
		c.readAny(g, 0, true, probeCaller{g})
	}
}

type probeCaller struct{ *group }

func (c probeCaller) Finished(Report, []Item) { c.probing.Store(false) }

// Silence is [Client.Unreached] for the whole cluster.
func (c *Client) Silence() time.Duration {
	if c.busyGroups.Load() == 0 {
		return 0
	}
	var latest settle.Time
	for _, n := range c.directory.Load().nodes {
		latest = max(latest, c.heard(n.id))
	}
	return max(c.Now()-latest, 0)
}

// heard returns when a node last gave a reply, or gave or took a part of something large.
func (c *Client) heard(id cluster.NodeID) settle.Time {
	n := c.directory.Load().byID[id]
	if n == nil {
		return 0
	}
	latest := n.heard.Load()
	if conn := n.latest.Load(); conn != nil {
		latest = max(latest, conn.moved.Load())
	}
	return settle.Time(latest)
}

// Map returns the cluster's map, with the leaders that the client has heard of since.
func (c *Client) Map() *cluster.Map {
	m := *c.lastMap.Load()
	m.Groups = slices.Clone(m.Groups)
	for i, g := range c.groups {
		g.mu.Lock()
		m.Groups[i].Term, m.Groups[i].Leader = g.logic.Route()
		g.mu.Unlock()
	}
	return &m
}

// Timeout returns what each request is allowed.
func (c *Client) Timeout() time.Duration { return c.opts.Timeout }

// ElectionTimeout returns the cluster's.
func (c *Client) ElectionTimeout() time.Duration { return c.electionTimeout() }

// Level returns the cluster's.
func (c *Client) Level() cluster.Level { return c.lastMap.Load().CurrentLevel() }

// IDLead returns the cluster's setting id-lead, or 0.
func (c *Client) IDLead() time.Duration { return c.lastMap.Load().Settings.IDLead }

// Elected returns when the client last heard of an election in g.
func (c *Client) Elected(g cluster.GroupID) settle.Time {
	return settle.Time(c.groups[g].elected.Load())
}

// Check returns nil if one of a few groups, chosen at random, serves a read.
func (c *Client) Check() (err error) {
	const few = 3
	for range few {
		g, result := c.groups[rand.IntN(len(c.groups))], make(checkCaller, 1)
		c.readAny(g, 0, false, result)
		err = (<-result).Err
		if err == nil {
			break
		}
	}
	return err
}

// Leaderless reads from a group, and reports whether that was not served within wait, for lack of a leader in reach.
// If so, cutOff says that a majority seems to be out of reach too.
func (c *Client) Leaderless(g cluster.GroupID, wait time.Duration) (leaderless, cutOff bool) {
	result := make(checkCaller, 1)
	c.readAny(c.groups[g], c.Now()+wait, true, result)
	r := <-result
	return r.Status != outcome.Committed && r.Trouble != outcome.Overloaded && !r.Rejected(), r.Trouble == outcome.CutOff
}

type checkCaller chan Report

func (c checkCaller) Finished(r Report, _ []Item) { c <- r }

// readAny reads some key. A deadline of zero stands for the Timeout. A probe waits for no credit.
func (c *Client) readAny(g *group, deadline settle.Time, probe bool, caller Caller) {
	c.Submit(cluster.Slot([]byte(g.key)), c.Now(), nil, func(r *Request) {
		body := resp.AppendBulk(resp.AppendBulk(r.Data.Body[:0], "EXISTS"), g.key)
		r.Kind, r.Data = settle.Read, Job{Body: body, Words: 2, Items: 1, Caller: caller}
		r.Deadline, r.Probe = deadline, probe
	})
}
