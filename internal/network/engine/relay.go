package engine

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/network/names"
	"github.com/tallyhoe/verdict/internal/sys/stagger"
)

// This file serves a client that reaches the cluster only at the addresses that it was given: a forwarded port,
// a tunnel or a load balancer. It then opens each node's connections to those. The node that is really
// there serves any key, and no outcome rests on which node gave it, so the logic need not know.

const (
	// leastDirectWait is the least time that Dial gives the advertised addresses.
	leastDirectWait = 300 * time.Millisecond

	// directInterval is how often a client with a relay tries them again.
	directInterval = 2 * time.Second
)

// A relay is a period in which connections go to the seeds. They are closed when it ends.
type relay struct {
	ctx context.Context

	mu    sync.Mutex
	nodes []cluster.NodeID
}

// considerRelay starts a relay if t came from an address that no node advertises, and
// the advertised ones do not answer within wait. Calls do not overlap.
//
// The node that gave t runs, and is among those tried. So nodes that are merely down start no relay.
func (c *Client) considerRelay(ctx context.Context, t *topology, wait time.Duration) {
	advertised := func(n cluster.Node) bool { return n.Addr == t.addr || n.Addr == names.Target(t.record) }
	if c.relay.Load() != nil || slices.ContainsFunc(t.Nodes, advertised) || c.reachesDirectly(ctx, t.Self, wait) {
		return
	}
	period, end := context.WithCancel(c.ctx)
	c.relay.Store(&relay{ctx: period})
	go func() {
		defer end()
		for c.sleep(directInterval) {
			if c.reachesDirectly(c.ctx, t.Self, c.giveUpAfter()) {
				c.relay.Store(nil)
				return
			}
		}
	}()
}

// reachesDirectly reports whether this cluster answers at the advertised address of first, or of a few other nodes.
func (c *Client) reachesDirectly(ctx context.Context, first cluster.NodeID, wait time.Duration) bool {
	const few = 3
	d := c.directory.Load()
	var addrs []string
	if n := d.byID[first]; n != nil {
		addrs = append(addrs, n.addr)
	}
	for _, i := range rand.Perm(len(d.nodes)) {
		if n := d.nodes[i]; n.id != first && len(addrs) < few {
			addrs = append(addrs, n.addr)
		}
	}
	if len(addrs) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	s, err := stagger.First(ctx, addrs, wait/few, func(ctx context.Context, addr string) (*socket, error) {
		return open(ctx, addr, &c.opts, []string{"CLIENT", "TAGGED", d.cluster})
	}, closeSocket)
	if err == nil {
		go s.Close() // closing TLS can block
	}
	return err == nil
}

// addrsFor returns where to connect for n's requests, best first, and for how long that holds.
//
// Nodes begin with different seeds. The logic leaves a node that is cut off for another, and must not arrive at the same one.
func (c *Client) addrsFor(n *node) ([]string, context.Context) {
	r := c.relay.Load()
	if r == nil {
		return []string{n.addr}, c.ctx
	}
	first := r.seedOf(n.id) % len(c.seeds)
	return slices.Concat(c.seeds[first:], c.seeds[:first]), r.ctx
}

// seedOf deals the seeds out to the nodes in turn, as they are first needed.
func (r *relay) seedOf(id cluster.NodeID) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.nodes, id) {
		r.nodes = append(r.nodes, id)
	}
	return slices.Index(r.nodes, id)
}

// openFor opens a connection for n's requests. It is to be closed when the context that is returned ends.
func (c *Client) openFor(ctx context.Context, n *node, greeting ...[]string) (*socket, context.Context, error) {
	addrs, life := c.addrsFor(n)
	o := c.opts
	if n.broke.Load() > n.heard.Load() {
		o.redialEvery = max(redialInterval, c.turn()/flow.DialsPerTurn)
	}
	s, err := stagger.First(ctx, addrs, headStart, func(ctx context.Context, addr string) (*socket, error) {
		return c.open(ctx, addr, &o, greeting...)
	}, closeSocket)
	return s, life, err
}
