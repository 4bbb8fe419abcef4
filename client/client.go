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
// With [Once] it stops at the first verdict.
//
// Methods that take a context block. Those named Start… return at once and call
// back; they allocate nothing, and are for callers with very many requests.
// Either way, requests that overlap in time are not ordered against each other.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/settle"
)

// Options configures a Client. The zero value is good for most uses.
type Options struct {
	// Timeout bounds every request, retries included. The default is 10 s.
	Timeout time.Duration

	// Patient lets a request wait for an overloaded group for nearly half of the Timeout,
	// and go on trying after a change of leader. It gives up the promise of a verdict
	// within two election timeouts, so it is for batch jobs, and not for buyers.
	//
	// Without it, a request that an overloaded group does not take finishes as [Overloaded]
	// within two election timeouts, and sooner once the overload is plain. A write that a slow
	// change of leader leaves no time to send again finishes as [NotApplied].
	// Either way, a request waits for a group that serves nothing until the Timeout,
	// unless it has [Once] and cannot have reached the old leader.
	//
	// It gains fewer refusals: in a model, a stall of 1 s refused 67,155 of 480,000 requests without it, and none
	// with the long wait. It is off for the sake of that promise. See
	// journal/bugs/G13-held-write-silent-for-seconds.md.
	Patient bool

	// MaxPending bounds the unfinished requests to each group. Any more finish
	// at once, as [Overloaded]. The default is 65,536.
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
	Connections int

	// SpreadReads shares reads among a group's replicas instead of sending
	// them to its leader. They stay linearizable. It helps when one group is hot.
	// The leader takes a share only while it has fewer than three followers.
	//
	// One hot group served 1.3 to 1.7 times as many operations with it. It is off because a flash sale over all
	// groups served only 0.79 times as many. See journal/35-reads-at-leader-or-followers.md.
	SpreadReads bool

	// TLS and a password protect the traffic (a gain in safety, not measured). They are off because a node on
	// loopback has neither; set them if the nodes do. See journal/40-shutting-the-doors.md.
	TLS                *tls.Config // nil for plain TCP
	Username, Password string      // used if Password is set

	// Dial opens the connection to a node's address, below any TLS. The default is TCP.
	Dial func(ctx context.Context, addr string) (net.Conn, error)

	// Observe is told of every attempt, question and answer that concerns a request
	// ID. It is called from many goroutines, and must neither block nor use the Client.
	Observe func(Event)
}

const defaultTimeout = 10 * time.Second

// A Client talks to one cluster. It is safe for concurrent use, and one is enough
// for a process. Each consensus group and each connection has a lock of its own;
// requests share nothing else but a record of refusals and a count.
type Client struct {
	opts        Options
	refused     atomic.Int64 // see [settle.Config.Refused]
	nested      atomic.Int32 // callbacks that are running inside a Start
	settling    atomic.Int64 // pending requests that settle a write, in all groups
	maxSettling int64        // twice MaxPending for each group
	seeds       []string
	epoch       time.Time
	groups      []*group
	directory   atomic.Pointer[directory]
	stale       chan struct{} // holds a token when the directory needs refreshing
	behind      chan struct{} // holds a token when newestMap may be newer than the directory
	newestMap   atomic.Pointer[mapNews]
	busyGroups  atomic.Int32  // those whose timers are armed
	wakeMonitor chan struct{} // holds a token when the first of them has become so

	ctx   context.Context // ends at Close
	close context.CancelFunc
}

// Dial learns the cluster's layout from the first of addrs to answer.
// The context bounds only this call.
func Dial(ctx context.Context, addrs []string, o Options) (*Client, error) {
	if len(addrs) == 0 {
		return nil, errors.New("no address to dial: give the RESP address of at least one node")
	}
	if o.Timeout < 0 || o.MaxPending < 0 || o.Connections < 0 {
		return nil, errors.New("the options Timeout, MaxPending and Connections must not be negative")
	}
	o.Timeout = min(cmp.Or(o.Timeout, defaultTimeout), math.MaxInt64/2) // a deadline must not overflow
	o.MaxPending = cmp.Or(o.MaxPending, 1<<16)
	o.Connections = cmp.Or(o.Connections, 1)

	t, err := fetchTopology(ctx, addrs, &o, "", o.Timeout)
	if err != nil {
		return nil, err
	}
	c := &Client{
		opts:        o,
		maxSettling: 2 * int64(min(o.MaxPending, math.MaxInt32)) * int64(len(t.Groups)),
		seeds:       append([]string(nil), addrs...),
		wakeMonitor: make(chan struct{}, 1),
		epoch:       time.Now().Add(-time.Hour), // so that the zero Time is long ago
		groups:      make([]*group, len(t.Groups)),
		behind:      make(chan struct{}, 1),
		stale:       make(chan struct{}, 1),
	}
	c.ctx, c.close = context.WithCancel(context.Background())
	for id, g := range t.Groups {
		c.groups[id] = newGroup(c, cluster.GroupID(id), g.Members)
	}
	c.newestMap.Store(&mapNews{})
	c.adopt(t)
	go c.keepFresh()
	go c.monitor()
	return c, nil
}

// Connect opens every connection to every node that leads a group, so that the
// first requests need not wait for them. Calling it is optional.
func (c *Client) Connect(ctx context.Context) error {
	var errs []error
	seen := map[*node]bool{nil: true}
	for _, g := range c.groups {
		if n := c.directory.Load().byID[cluster.NodeID(g.leader.Load())]; !seen[n] {
			seen[n] = true
			errs = append(errs, n.connect(ctx))
		}
	}
	return errors.Join(errs...)
}

// Close finishes every pending request with what is known of it, and closes the
// connections. Later requests finish at once with [ErrClosed].
func (c *Client) Close() {
	for _, g := range c.groups {
		g.close()
	}
	c.close()
}

// Group returns the number of the consensus group that holds key.
func (c *Client) Group(key []byte) int { return int(c.groupOf(cluster.Slot(key)).id) }

func (c *Client) groupOf(slot int) *group { return c.groups[cluster.GroupOf(slot, len(c.groups))] }

func (c *Client) electionTimeout() time.Duration { return c.directory.Load().settings.ElectionTimeout }

func (c *Client) now() settle.Time { return time.Since(c.epoch) }
