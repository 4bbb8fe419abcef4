package readindex

import (
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/quota"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// NodeChecks confirms the rounds of all the groups that a node leads, and the direct reads of all its replicas, with one message to each other node.
//
// When a voter's [Responder] says yes to a check, it names the edition of its node's [Responders]. Any change to
// those makes a new edition. So if that node later names the same edition, the voter would then have said yes again.
// A round counts that only from a node check that was sent after the round began. No clock is involved. See journal 272.
type NodeChecks struct {
	mu    quota.Lock
	nonce uint64 // names this start, since the numbers begin again
	sent  uint64 // the number of the latest
	heard uint64 // answers so far

	peers  map[uint64]*peer // by node
	wanted []cluster.NodeID
	votes  []uint64 // only saves allocations
}

type peer struct {
	wanted, wantsRows bool
	number, edition   uint64 // in its answer to the latest check
	table             tableCopy
}

// NewNodeChecks returns those of a start that nonce names.
func NewNodeChecks(mu quota.Lock, nonce uint64) *NodeChecks {
	return &NodeChecks{mu: mu, nonce: nonce, peers: map[uint64]*peer{}}
}

func (c *NodeChecks) peer(node cluster.NodeID) *peer {
	p := c.peers[uint64(node)]
	if p == nil {
		p = new(peer)
		c.peers[uint64(node)] = p
	}
	return p
}

// Ask has the next check go to these nodes too, and returns its number.
func (c *NodeChecks) Ask(nodes []cluster.NodeID) (number uint64) { return c.ask(nodes, false) }

// AskForRows is Ask for direct reads.
func (c *NodeChecks) AskForRows(nodes []cluster.NodeID) (number uint64) { return c.ask(nodes, true) }

func (c *NodeChecks) ask(nodes []cluster.NodeID, rows bool) (number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, node := range nodes {
		p := c.peer(node)
		if !p.wanted {
			p.wanted, c.wanted = true, append(c.wanted, node)
		}
		p.wantsRows = p.wantsRows || rows
	}
	return c.sent + 1
}

// Send makes the next check, if one has been asked for. The caller of a host must call it after each Flush.
func (c *NodeChecks) Send(send func(to cluster.NodeID, body message.Body)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.wanted) == 0 {
		return
	}
	c.sent++
	for _, node := range c.wanted {
		p := c.peer(node)
		check := &message.NodeCheck{Nonce: c.nonce, Number: c.sent, WantsRows: p.wantsRows}
		if p.wantsRows {
			check.Have = p.table.version
		}
		p.wanted, p.wantsRows = false, false
		send(node, check)
	}
	c.wanted = c.wanted[:0]
}

// Receive takes an answer. The hosts whose reads wait for one must then be flushed.
func (c *NodeChecks) Receive(from cluster.NodeID, answer *message.NodeCheckResp) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if answer.Nonce != c.nonce {
		return
	}
	p := c.peer(from)
	if answer.Number > p.number {
		p.number, p.edition = answer.Number, answer.Edition
		c.heard++
	}
	if p.table.take(answer) {
		c.heard++
	}
}

// Heard returns a count that rises with each answer.
func (c *NodeChecks) Heard() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.heard
}
