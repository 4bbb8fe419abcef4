package node

import (
	"sync/atomic"
	"time"
)

// stallTimeouts is how many election timeouts a sync may take before the whole
// node is unfit to lead. A leader whose followers' disks are faster hands over sooner.
const stallTimeouts = 10

// Trouble returns why the node's disk cannot be relied on, if it cannot.
func (n *Node) Trouble() error { return n.store.Trouble(stallTimeouts * n.electionTimeout()) }

// condition tells the core, once a tick, how the node as a whole is doing.
type condition struct {
	due      time.Duration
	trouble  error
	troubled atomic.Bool // for the shards
}

func (h *condition) check(n *Node, now, tick time.Duration) {
	if now < h.due {
		return
	}
	h.due = now + tick

	trouble := n.Trouble()
	if trouble != nil && h.trouble == nil {
		n.cfg.Logger.Error("handing over all leaderships", "why", trouble)
	} else if trouble == nil && h.trouble != nil {
		n.cfg.Logger.Info("the disk has recovered")
	}
	h.trouble = trouble
	h.troubled.Store(trouble != nil)
}
