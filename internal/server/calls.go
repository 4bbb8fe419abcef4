package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/health"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/names"
	"github.com/tallyhoe/verdict/internal/network/transport"
)

// This file makes calls to other nodes. A call gets time for the link on top of its own
// timeout, so a distant node is not taken for a dead one, and a near one that is silent delays little.

// How long a peer gets to answer: from its memory, and with work to do.
const (
	askTimeout  = time.Second
	workTimeout = 30 * time.Second
)

const (
	connectTrips = 3           // for TCP, the preamble and TLS
	longestTrip  = time.Second // that a call allows for

	// replyFactor is the time for a request and its reply, in times that it took to
	// connect. That makes six round trips or more, for a long reply on a new connection.
	replyFactor = 3

	tripsMaxAge = 20 * time.Millisecond
)

// A caller makes calls to other nodes; see [call].
type caller struct {
	*identity
	peers      *transport.Transport
	names      *names.Resolver
	own        verbs // that this node answers
	neighbours neighbourCache
}

// call asks the node at addr. This node answers itself directly, even if the
// address that it advertises leads nowhere.
func call[Reply any](ctx context.Context, c *caller, timeout time.Duration, addr, verb string, arg any) (Reply, error) {
	reply, _, err := timedCall[Reply](ctx, c, timeout, transport.Callee{Addr: addr}, verb, arg)
	return reply, err
}

// callNode asks n, and no other node that may have taken its address. Only a member can use it.
func callNode[Reply any](ctx context.Context, c *caller, timeout time.Duration, n cluster.Node, verb string, arg any) (Reply, error) {
	reply, _, err := timedCall[Reply](ctx, c, timeout, c.callee(n), verb, arg)
	return reply, err
}

func (me *identity) callee(n cluster.Node) transport.Callee {
	return transport.Callee{Addr: me.addrOf(n), Node: n.ID}
}

// timedCall also returns when the request was sent, which is after the connection was made.
func timedCall[Reply any](ctx context.Context, c *caller, timeout time.Duration, to transport.Callee, verb string, arg any) (reply Reply, sent time.Time, err error) {
	text, err := Encode(arg)
	if err != nil {
		return reply, sent, err
	}
	if to.Addr == c.listing().Peer {
		if to.Node != 0 && c.isMember() && to.Node != c.self {
			return reply, sent, fmt.Errorf("node %d is no longer at %s, which is this node's address", to.Node, to.Addr)
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		sent = time.Now()
		text, err = c.own[verb](ctx, text)
	} else {
		text, sent, err = c.callPeer(ctx, timeout, to, verb, text)
	}
	if err == nil {
		err = Decode(text, &reply)
	}
	return reply, sent, err
}

func (c *caller) callPeer(ctx context.Context, timeout time.Duration, to transport.Callee, verb string, body []byte) (reply []byte, sent time.Time, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	toConnect := timeout + connectTrips*c.tripTo(to.Addr)
	limit := time.AfterFunc(toConnect, func() { cancel(context.DeadlineExceeded) })
	defer limit.Stop()
	if _, err := c.names.Records(ctx, to.Addr); err != nil {
		return nil, sent, err
	}
	limit.Reset(toConnect) // a name's first look-up must not use up the peer's time, or the peer would be blamed
	began := time.Now()
	to.Connected = func() {
		sent = time.Now()
		toAnswer := timeout + replyFactor*min(sent.Sub(began), connectTrips*longestTrip)
		if to.Keep { // there may have been no handshake to time the link by
			toAnswer = max(toAnswer, timeout+replyFactor*(toConnect-timeout))
		}
		limit.Reset(toAnswer)
	}
	reply, err = c.peers.CallTo(ctx, to, verb, body)
	if errors.Is(err, context.Canceled) {
		err = unanswered(to.Addr, err, context.Cause(ctx))
	}
	return reply, sent, err
}

// unanswered words err, the end of a call that was given up for cause.
func unanswered(addr string, err, cause error) error {
	silence := fmt.Errorf("no answer from %s: %w", addr, cause)
	if lookup, ok := errors.AsType[*net.DNSError](err); ok {
		return names.Doubt(silence, lookup)
	}
	return silence
}

// withLookup makes failure, of a call to addr, wrap a [*net.DNSError] unless addr is known to be current.
func withLookup(ctx context.Context, r *names.Resolver, addr string, failure error) error {
	if _, said := errors.AsType[*net.DNSError](failure); said {
		return failure
	}
	lookup := r.Check(ctx, addr)
	if lookup == nil {
		return failure
	}
	return names.Doubt(failure, lookup)
}

// tripTo returns the round trip to addr, as the pings have measured it. A link that has
// not been timed may be as slow as the slowest that has, or as the election timeout allows.
func (c *caller) tripTo(addr string) time.Duration {
	if !c.isMember() {
		return longestTrip
	}
	nodes := c.cached().Nodes
	var id cluster.NodeID
	if i := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Peer == addr }); i >= 0 {
		id = nodes[i].ID
	}
	links := c.neighbours.get()
	i := slices.IndexFunc(links, func(link health.Report) bool { return link.Node == id })
	// When a link has just become slow, either measure may be the first to show it.
	trip := func(link health.Report) time.Duration { return max(link.Trip, link.Lag) }
	if i >= 0 && trip(links[i]) > 0 {
		return min(trip(links[i]), longestTrip)
	}
	slowest := c.electionTimeout() / timeoutTrips
	for _, link := range links {
		slowest = max(slowest, trip(link))
	}
	return min(slowest, longestTrip)
}

// A neighbourCache lets all the calls of a survey interrupt the node's sender once.
type neighbourCache struct {
	load func() []health.Report // set once the node is a member

	mu      sync.Mutex
	reports []health.Report
	at      time.Time
}

func (c *neighbourCache) get() []health.Report {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.at) > tripsMaxAge {
		c.reports, c.at = c.load(), time.Now()
	}
	return c.reports
}
