package settle

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/flow"
)

// A packet costs both ends more than several of the commands in it. A client with a few calls for each leader sends
// nearly every call in a packet of its own, and hundreds of such clients leave the nodes little time for anything else.
// So such a client puts the nodes in an order of its own, and sends a group's requests to the first that has a replica:
// the group's home. That node reads through the leader's read index, and forwards writes. See journal/265-homes.md.

// Routing says whether a client uses homes.
type Routing uint8

// The kinds of Routing.
const (
	ByLoad    Routing = iota // while that fills its packets, and the nodes have many clients
	ToLeaders                // never
	ToHomes                  // always
)

const (
	// A node is crowded from so many clients on. Homes leave it a fifth of them, so it stays so down to far fewer.
	crowdBegins, crowdEnds = 64, 8

	// A connection with so many commands unanswered has full packets.
	fillsPackets = 64

	homeReview = 250 * time.Millisecond
	loadMemory = time.Second // longer than a failover, whose backlog is no change of load

	// At each review, a client draws a new order with the chance of its home's queue to this. So clients leave the busiest nodes.
	queueToLeave = 2 * time.Second
)

// A Layout is what a HomeChooser knows of the cluster.
type Layout struct {
	Groups, Replicas int              // and how many a group has
	Near             []cluster.NodeID // the nodes in the client's zone, if it has one
}

// Homes is where a client sends new requests in place of the leaders. It is immutable, so groups can share it.
type Homes struct {
	Order []cluster.NodeID // for all requests, the best first; empty if the client uses no homes
	Near  []cluster.NodeID // for the reads that go to no home
}

// A HomeChooser keeps a client's [Homes]. No outcome rests on them. It is not safe for concurrent use.
type HomeChooser struct {
	routing Routing
	rand    *rand.Rand
	lots    map[cluster.NodeID]uint64 // the lowest comes first
	homes   Homes

	unanswered       float64 // commands, on average
	inUse            bool
	polled, reviewed Time
}

// NewHomeChooser returns one whose order depends on seed.
func NewHomeChooser(routing Routing, seed uint64) *HomeChooser {
	return &HomeChooser{routing: routing, rand: rand.New(rand.NewPCG(seed, 0)), lots: map[cluster.NodeID]uint64{}}
}

// Poll follows [Monitor.Poll]. If the homes have changed, they are to be given to every [Group.SetHomes].
func (c *HomeChooser) Poll(now Time, layout Layout, links []Link, view View) (_ Homes, changed bool) {
	unanswered := 0
	for i := range links {
		unanswered += links[i].Unanswered
	}
	c.unanswered += (float64(unanswered) - c.unanswered) * min(float64(now-c.polled)/float64(loadMemory), 1)
	c.polled = now
	if now-c.reviewed < homeReview {
		return c.homes, false
	}
	c.reviewed = now
	c.inUse = c.routing == ToHomes || c.routing == ByLoad && c.crowded(now, links) && c.fillPackets(layout, len(links))
	if c.leavesHome(now, links) {
		clear(c.lots)
	}

	// A node that has lately recovered may still be catching up.
	fit := func(node cluster.NodeID) bool { return view[node].good() && view[node].rested(now) }
	var next Homes
	for i := range links {
		node := links[i].Node
		if c.inUse && fit(node) {
			next.Order = append(next.Order, node)
		}
		if fit(node) && slices.Contains(layout.Near, node) {
			next.Near = append(next.Near, node)
		}
	}
	c.sort(next)
	changed = !slices.Equal(next.Order, c.homes.Order) || !slices.Equal(next.Near, c.homes.Near)
	c.homes = next
	return next, changed
}

// crowded reports whether a node that serves this client has many others. Otherwise a home would only add a hop.
// A client that is not being served learns nothing, and keeps to its way.
func (c *HomeChooser) crowded(now Time, links []Link) bool {
	clients := -1
	for i := range links {
		if links[i].Serves(now) {
			clients = max(clients, links[i].Clients)
		}
	}
	return clients >= crowdBegins || c.inUse && (clients >= crowdEnds || clients < 0)
}

// fillPackets reports whether homes would make the client's packets at least twice as full.
func (c *HomeChooser) fillPackets(layout Layout, nodes int) bool {
	// Each node of the order takes the same share of the groups that are left. Two calls then meet at a node as often as if there were so many homes.
	homes := max(2*float64(nodes)/float64(layout.Replicas)-1, 1)
	leaders := float64(min(nodes, layout.Groups))
	least, most := flow.SharesPackets*homes, fillsPackets*leaders
	if c.inUse {
		least, most = least/2, most*2
	}
	return leaders >= 2*homes && c.unanswered >= least && c.unanswered <= most
}

func (c *HomeChooser) leavesHome(now Time, links []Link) bool {
	if !c.inUse || len(c.homes.Order) == 0 {
		return false
	}
	i := slices.IndexFunc(links, func(l Link) bool { return l.Node == c.homes.Order[0] })
	return i >= 0 && links[i].Serves(now) && time.Duration(c.rand.Int64N(int64(queueToLeave))) < links[i].Queue
}

// sort orders h's nodes by lot, those in the client's zone first. A node keeps its lot, so
// the clients of one that fails spread over all the others, and the rest stay where they are.
func (c *HomeChooser) sort(h Homes) {
	for _, node := range h.Order {
		if c.lots[node] == 0 {
			c.lots[node] = c.rand.Uint64()
		}
	}
	place := func(node cluster.NodeID) uint64 {
		if slices.Contains(h.Near, node) {
			return c.lots[node] >> 1
		}
		return c.lots[node] | 1<<63
	}
	slices.SortFunc(h.Order, func(a, b cluster.NodeID) int { return cmp.Compare(place(a), place(b)) })
}
