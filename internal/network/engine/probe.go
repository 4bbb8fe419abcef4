package engine

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/settle"
)

// This file tells connections that have all died, as when a NAT forgets them, from nodes that are all
// silent. One new connection to one node is enough for that, and that node can then serve every group.

// A prober is the monitor's record of its latest probe.
type prober struct {
	client *Client
	due    settle.Time        // no probe starts before this
	ended  atomic.Bool        // it is no longer shaking hands, which may take until giveUpAfter
	cancel context.CancelFunc // nil once it has been called
}

// poll starts a probe if no node has been heard for an election timeout, and calls it off once one is.
// None starts while any connection is being opened, or slow handshakes would lead to more.
func (p *prober) poll(now settle.Time, d *directory, view settle.View) {
	timeout := d.settings.ElectionTimeout
	heard := func(n *node) bool {
		return n.reading.Load() > 0 || now-max(settle.Time(n.heard.Load()), n.uploaded) < timeout
	}
	if slices.ContainsFunc(d.nodes, heard) {
		if p.cancel != nil {
			p.cancel()
			p.cancel = nil
		}
		return
	}
	waits := now < p.due || p.due != 0 && !p.ended.Load()
	if waits || slices.ContainsFunc(d.nodes, func(n *node) bool { return n.opening.Load() > 0 }) {
		return
	}
	for _, i := range rand.Perm(len(d.nodes)) {
		n := d.nodes[i]
		if !view[n.id].Silent {
			continue
		}
		if stalled := n.stalledConns(now, timeout); len(stalled) > 0 {
			ctx, cancel := context.WithTimeout(p.client.ctx, p.client.giveUpAfter())
			p.due, p.cancel = now+leastGiveUp+p.client.turn(), cancel
			p.ended.Store(false)
			go func() {
				defer p.ended.Store(true)
				defer cancel()
				n.probe(ctx, stalled, now)
			}()
			return
		}
	}
}

// sparedTimeouts is for how many more election timeouts a connection may be silent if TCP acknowledges
// what it sends. It cannot be for ever, since a TCP proxy does that too when the way behind it is dead.
const sparedTimeouts = 5

// stalledConns returns the open connections that have owed a reply for an election timeout, with no sign of life.
// The machine of a frozen or busy node still acknowledges what it is sent, and such a node is spared handshakes for longer.
func (n *node) stalledConns(now settle.Time, electionTimeout time.Duration) (stalled []*conn) {
	for i := range n.conns {
		c := n.conns[i].Load()
		if c == nil || !c.isOpen.Load() {
			continue
		}
		allowed := electionTimeout + time.Duration(c.watchUpload(now))*uploadByteTime
		if c.isAcknowledged() {
			allowed += sparedTimeouts*electionTimeout + n.client.turn()
		}
		if c.silentSince(now - allowed) {
			stalled = append(stalled, c)
		}
	}
	return stalled
}

// silentSince reports whether c has owed a reply since t, and has shown no sign of life.
func (c *conn) silentSince(t settle.Time) bool {
	reading, quietSince := c.reading.Load(), c.quietSince.Load()
	return !reading && quietSince != 0 && settle.Time(max(quietSince, c.moved.Load())) <= t
}

// probe greets n on a new connection. If n answers there and on no other, it closes all that were open.
// Those that owe nothing have died with the rest, and each would take a further probe to find.
func (n *node) probe(ctx context.Context, stalled []*conn, began settle.Time) {
	client := n.client
	var old []*conn
	for i := range n.conns {
		if c := n.conns[i].Load(); c != nil && c.isOpen.Load() {
			old = append(old, c)
		}
	}
	// If the network is down, the probe must not wait for it, or a crowd of clients would shake hands as it heals.
	o := client.opts
	o.ConnectTimeout = client.electionTimeout()
	addrs, _ := client.addrsFor(n)
	s, err := open(ctx, addrs[0], &o)
	if err != nil {
		return
	}
	go s.Close() // closing TLS can block

	// If the network has only just healed, the old connections may answer too, and not first.
	select {
	case <-time.After(client.electionTimeout() / 2):
	case <-ctx.Done():
		return
	}
	heard := n.reading.Load() > 0 || settle.Time(n.heard.Load()) > began
	if heard || !slices.ContainsFunc(stalled, func(c *conn) bool { return c.silentSince(began) }) {
		return
	}
	for _, c := range old {
		if settle.Time(c.moved.Load()) <= began {
			go c.socket.Close()
		}
	}
}
