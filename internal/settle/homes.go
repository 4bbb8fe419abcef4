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

	// At each review, a client leaves its slowest home with the chance of that node's lag to lagToLeave. The lag is how
	// much longer its replies take than the quickest node's, whether they wait for the window, a link or a processor. A node that has been left
	// comes last in the order for up to shunFor, in whichever zone it is. So the homes of a group end up about equally quick.
	//
	// All clients see the same lag, and see it late. So few may leave at once, none while it shrinks, and each comes back at a time of its own.
	// Otherwise they would empty one node after another. See journal/517-clients-that-move-as-a-herd.md.
	lagToLeave  = 500 * time.Millisecond
	mostLeaving = 1.0 / 6
	shunFor     = 20 * time.Second
)

// A Layout is what a HomeChooser knows of the cluster.
type Layout struct {
	Groups, Replicas int              // and how many a group has
	Near             []cluster.NodeID // the nodes in the client's zone, if it has one

	// Alone is the nodes that, in most of their groups, are their zone's only voter. Each is the home of all that zone's clients.
	Alone []cluster.NodeID
}

// Homes is where a client sends new requests in place of the leaders. It is immutable, so groups can share it.
type Homes struct {
	Order []cluster.NodeID // for all requests, the best first; empty if the client uses no homes
	Near  []cluster.NodeID // for the reads that go to no home
	Turn  time.Duration    // see [flow.Turn]
}

// A HomeChooser keeps a client's [Homes]. No outcome rests on them. It is not safe for concurrent use.
type HomeChooser struct {
	routing Routing
	rand    *rand.Rand
	nodes   map[cluster.NodeID]*candidate
	homes   Homes
	caution float64 // the share of a node's clients that return to it before this one

	unanswered       float64 // commands, on average
	inUse            bool
	polled, reviewed Time
	sawCrowd         Time
}

// A candidate is what a HomeChooser knows of one node.
type candidate struct {
	lot      uint64 // the lowest comes first
	left     Time   // when the client last did so, or zero once it may return
	returns  Time   // when that is
	troubled Time   // since when it has been, or zero once the client has returned

	replyTime time.Duration // the sum of those that polls have seen since the last review
	replies   int
	heard     Time

	took     time.Duration // their average, at the last review
	improves bool          // that is less than at the one before
}

func (c *HomeChooser) candidate(node cluster.NodeID) *candidate {
	if c.nodes[node] == nil {
		c.nodes[node] = &candidate{lot: c.rand.Uint64()}
	}
	return c.nodes[node]
}

// NewHomeChooser returns one whose order depends on seed.
func NewHomeChooser(routing Routing, seed uint64) *HomeChooser {
	random := rand.New(rand.NewPCG(seed, 0))
	return &HomeChooser{routing: routing, rand: random, caution: random.Float64(), nodes: map[cluster.NodeID]*candidate{}}
}

// Poll follows [Monitor.Poll]. If the homes have changed, they are to be given to every [Group.SetHomes].
func (c *HomeChooser) Poll(now Time, layout Layout, links []Link, view View) (_ Homes, changed bool) {
	unanswered := 0
	for i := range links {
		l := &links[i]
		unanswered += l.Unanswered
		if c.inUse && l.Serves(now) {
			if n := c.candidate(l.Node); n.heard != l.Heard {
				n.heard, n.replyTime, n.replies = l.Heard, n.replyTime+l.Backlog+l.ReplyTime, n.replies+1
			}
		}
	}
	c.unanswered += (float64(unanswered) - c.unanswered) * min(float64(now-c.polled)/float64(loadMemory), 1)
	c.polled = now
	if now-c.reviewed < homeReview {
		return c.homes, false
	}
	c.reviewed = now
	c.inUse = c.routing == ToHomes || c.routing == ByLoad && c.crowded(now, links) && c.fillPackets(layout, len(links))
	c.leaveSlowest(now, links)

	var next Homes
	for i := range links {
		node := links[i].Node
		if c.inUse {
			next.Order, next.Turn = append(next.Order, node), max(next.Turn, links[i].Turn)
			c.candidate(node).noteHealth(now, view[node], c.caution)
		}
		if view[node].good() && view[node].rested(now) && slices.Contains(layout.Near, node) {
			next.Near = append(next.Near, node)
		}
	}
	c.sort(now, next.Order, layout)
	changed = !slices.Equal(next.Order, c.homes.Order) || !slices.Equal(next.Near, c.homes.Near) || next.Turn != c.homes.Turn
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
	if clients >= crowdEnds || clients < 0 {
		c.sawCrowd = now
	}
	return clients >= crowdBegins || c.inUse && now-c.sawCrowd < 3*homeReview // a new home's other clients may be yet to come
}

// fillPackets reports whether homes would make the client's packets at least twice as full.
func (c *HomeChooser) fillPackets(layout Layout, nodes int) bool {
	// Each node of the order takes the same share of the groups that are left. Two calls then meet at a node as often as if there were so many homes.
	homes := max(2*float64(nodes)/float64(layout.Replicas)-1, 1)
	leaders := float64(min(nodes, layout.Groups))
	least := flow.SharesPackets * homes
	if c.inUse { // a backlog is no reason to send more packets
		return leaders >= 2*homes && c.unanswered >= least/2
	}
	return leaders >= 2*homes && c.unanswered >= least && c.unanswered <= fillsPackets*leaders
}

// leaveSlowest may leave one node, and begins the next review's counts.
func (c *HomeChooser) leaveSlowest(now Time, links []Link) {
	const fewestReplies = 2
	var slowest *candidate
	var quickest, longest time.Duration
	for i := range links {
		n := c.nodes[links[i].Node]
		if n == nil {
			continue
		}
		if now >= n.returns {
			n.left = 0
		}
		if n.replies >= fewestReplies {
			took := n.replyTime / time.Duration(n.replies)
			n.took, n.improves = took, took < n.took
			if slowest == nil || took < quickest {
				quickest = took
			}
			if slowest == nil || took > longest {
				slowest, longest = n, took
			}
		}
		n.replyTime, n.replies = 0, 0
	}
	chance := min(float64(longest-quickest*3/2)/float64(lagToLeave), mostLeaving)
	if c.inUse && c.rand.Float64() < chance && !slowest.improves {
		slowest.left, slowest.took = now, 0
		slowest.returns = now + shunFor - time.Duration(c.rand.Int64N(int64(shunFor*3/4)))
	}
}

// noteHealth ends a node's trouble some time after it has recovered, since it may still be catching up. Its clients come back one by one,
// over as long as it was away, or readerRamp. After a mere stall they must not stay at the others, which stall too.
func (n *candidate) noteHealth(now Time, h Health, caution float64) {
	if !h.good() {
		n.troubled = cmp.Or(n.troubled, h.Recovered, now)
	} else if ramp := min(h.Recovered-n.troubled, readerRamp); float64(now-h.Recovered) >= caution*float64(ramp) {
		n.troubled = 0
	}
}

// sort orders the nodes by lot, the client's zone first. A node keeps its lot, so the clients of one that fails spread over all the
// others, and the rest stay where they are. Those that have been left come later, then those in trouble, and last those long in it.
func (c *HomeChooser) sort(now Time, order []cluster.NodeID, layout Layout) {
	leftAny := slices.ContainsFunc(order, func(node cluster.NodeID) bool { return c.nodes[node].left != 0 })
	place := func(node cluster.NodeID) uint64 {
		switch lot := c.nodes[node].lot >> 2; {
		case slices.Contains(layout.Near, node):
			return lot
		case slices.Contains(layout.Alone, node) && !leftAny: // it has twice the others' clients, but may be the one with room
			return lot | 2<<62
		default:
			return lot | 1<<62
		}
	}
	trouble := func(node cluster.NodeID) int {
		switch since := c.nodes[node].troubled; {
		case since == 0:
			return 0
		case now-since < homeReview:
			return 1
		}
		return 2
	}
	slices.SortFunc(order, func(a, b cluster.NodeID) int {
		return cmp.Or(trouble(a)-trouble(b), cmp.Compare(c.nodes[a].left, c.nodes[b].left), cmp.Compare(place(a), place(b)))
	})
}
