// Package client is the Go client of Verdict, a replicated key-value store that
// tells every write its fate.
//
// A write returns an [Outcome], never a bare error, because "it failed" is not
// something a caller can act on:
//
//	Committed   it is durable, and Outcome.Won says whether it got its way
//	NotApplied  it has not taken effect and never will; safe to send again
//	Unknown     time ran out first; keep Outcome.ID and ask with Client.Cancel
//
// By default a write is settled: the client follows changes of leader, finds out
// what became of attempts whose answers were lost, and tries again under the same
// request ID until the write commits, or its verdict is due: see Options.Patient.
// If a node cancels an ID that the client has made, it goes on under a new one.
// With [Once] it stops at the first verdict.
//
// Methods that take a context block. Those named Start… return at once and call
// back; they allocate nothing, and are for callers with very many requests.
// Either way, requests that overlap in time are not ordered against each other.
package client

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/engine"
	"github.com/tallyhoe/verdict/internal/settle"
)

// Options configures a Client. The zero value is good for most uses.
type Options struct {
	// Timeout bounds every request, retries included. The default is 10 s.
	//
	// A write that is then in doubt is cancelled. While its group has a leader and can be reached, the call
	// waits for that verdict, for up to 25 election timeouts more. A context's deadline is not extended.
	Timeout time.Duration

	// Patient lets requests wait for an overloaded node until their Timeout is nearly over. It is for batch jobs.
	//
	// Without it, requests still wait out a burst, a stall or a failover. But once a backlog
	// proves an overload, new holds and reads finish at once as [Overloaded], so that the rest stay quick.
	// Confirms, releases and resends go first, and are not refused for that.
	//
	// It gains fewer refusals, and is off because in a surge every buyer would wait for seconds.
	// See journal/220-one-window-for-each-node.md.
	Patient bool

	// MaxPending bounds the unfinished requests to each group. Any more finish
	// at once, as [Overloaded]. The default is 65,536. Confirms and releases are taken up to twice that.
	//
	// Writes [WithID], Cancel and Fate have a bound of their own, of the same size. At
	// that bound their callers wait for room, within the Timeout. What a callback starts
	// is taken without waiting. Beyond twice the bound, the group's other requests are then
	// refused, and a callback waits too if it runs inside its caller's Start. The same goes
	// for every group while the Client has more of them than twice the bound for each group.
	MaxPending int

	// Connections is how many connections share the traffic to each node. The
	// default is one. Each is opened when first needed, or by [Client.Connect].
	// Those to a node that leads no group are closed again when they are idle.
	// The Client opens one more to a node while it cancels writes there.
	Connections int

	// SpreadReads always shares reads among a group's replicas instead of sending them to its
	// leader. They stay linearizable. Without it, the client spreads a share of a group's
	// reads while they queue at its leader much longer than elsewhere, or keep it busy.
	// The leader takes a share only while it has fewer than three followers.
	//
	// It is off because a flash sale over all groups served only 0.79 times as many operations with it. Set it if
	// leaders' links are the limit in every group. See journal/35-reads-at-leader-or-followers.md and journal/111-the-read-path.md.
	SpreadReads bool

	// Routing says whether calls go to their groups' leaders, or to a few nodes that pass them on. No outcome depends on it.
	Routing Routing

	// Zone is the zone that the client runs in, as nodes name theirs with --zone. It then reads at a replica
	// there, if the group has one, and takes its homes from there. Reads stay linearizable.
	//
	// It keeps most bytes inside the zone. It is off because a read at a follower takes one more round trip and more processor time.
	// Set it if bytes between zones cost money, and every zone has clients. See journal/267-reading-in-the-zone.md.
	Zone string

	// TLS and a password protect the traffic (a gain in safety, not measured). They are off because a node on
	// loopback has neither; set them if the nodes do. See journal/40-shutting-the-doors.md.
	TLS                *tls.Config // nil for plain TCP
	Username, Password string      // used if Password is set

	// Cluster, if set, is the random or the chosen name of the only cluster to use.
	Cluster string

	// Dial opens the connection to a node's address, below any TLS. The default is TCP, to any record
	// of a host name, whose last good answer the Client keeps. This function is given names unresolved.
	// For a node that has failed, it is called again every 60 ms while no call has returned.
	Dial func(ctx context.Context, addr string) (net.Conn, error)

	// Observe is told of every attempt, question and answer that concerns a request
	// ID. It is called from many goroutines, and must neither block nor use the Client.
	Observe func(Event)
}

// Routing says whether a Client uses homes. A home is a node to which it sends the calls of all the groups that have a replica there.
// Calls then share packets, and take one more hop. See journal/265-homes.md.
type Routing = settle.Routing

// The kinds of Routing.
const (
	ByLoad    = settle.ByLoad    // homes while the nodes have many clients, and this one too few calls to fill its packets
	ToLeaders = settle.ToLeaders // never homes
	ToHomes   = settle.ToHomes   // always homes
)

func (o Options) forEngine() engine.Options {
	e := engine.Options{
		Timeout: o.Timeout, Patient: o.Patient, MaxPending: o.MaxPending, Connections: o.Connections, SpreadReads: o.SpreadReads,
		Routing: o.Routing, Zone: o.Zone,
		TLS: o.TLS, Username: o.Username, Password: o.Password, Dial: o.Dial, Cluster: o.Cluster,
	}
	if o.Observe != nil {
		e.Observe = func(e engine.Event) {
			o.Observe(Event{e.Kind, e.ID, e.Group, e.Exchange, e.Node, e.Term, publish(e.Answer)})
		}
	}
	return e
}

// A Client talks to one cluster. It is safe for concurrent use, and one is enough for a process.
type Client struct {
	engine  *engine.Client
	waiters sync.Pool
	feeds   atomic.Int64 // loops over [Client.Changes]
}

// Dial learns the cluster's layout from the first of addrs to answer.
// If the addresses that the nodes advertise are out of reach, as behind a forwarded
// port, the Client works through addrs. The context bounds only this call.
func Dial(ctx context.Context, addrs []string, o Options) (*Client, error) {
	e, err := engine.Dial(ctx, addrs, o.forEngine())
	if err != nil {
		return nil, err
	}
	return &Client{engine: e}, nil
}

// Connect opens every connection to every node that leads a group, so that the
// first requests need not wait for them. Calling it is optional.
func (c *Client) Connect(ctx context.Context) error { return c.engine.Connect(ctx) }

// Poll is for a caller that starts its requests from one busy loop. It runs the callbacks of the
// replies that have arrived, calls step, and sends what those have started, all on the caller's goroutine
// and without waiting. That takes less processor time, most of all if each such loop has a Client of its own.
// The StartGets and StartMGets of one group then travel as one request.
//
// While Poll is called, the Client's own goroutines leave that work to it, so any request may wait for the
// next call. They take over again after 5 ms without one.
// A callback may still run on another goroutine, as after a timeout. On Windows all do.
func (c *Client) Poll(step func()) { c.engine.Poll(step) }

// Close finishes every pending request with what is known of it, and closes the
// connections. Later requests finish at once with [ErrClosed].
func (c *Client) Close() { c.engine.Close() }

// Group returns the number of the consensus group that holds key.
func (c *Client) Group(key []byte) int { return int(cluster.GroupOf(cluster.Slot(key), c.Groups())) }

// Groups returns the number of consensus groups in the cluster.
func (c *Client) Groups() int { return c.engine.Groups() }

// Addrs returns the addresses of all nodes that the client has heard of, sorted.
func (c *Client) Addrs() []string { return c.engine.Addrs() }
