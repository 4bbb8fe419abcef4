package engine

import (
	"strconv"

	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/settle"
)

// tellBacklog tells the node how long its answers take, if calls are piling up for it. A hot group can then get a leader
// that is easier to reach. It follows the node's answers, so a slow node gets fewer. See journal/312-a-hot-group-leaves-a-narrow-link.md.
func (c *conn) tellBacklog(now settle.Time) {
	n := c.node
	if now-c.backlogTold < flow.BacklogInterval || n.isExpress() {
		return
	}
	c.backlogTold = now
	if round := n.client.outbox(n.id).BacklogRound(now); round > 0 {
		c.send(exchange{group: n.client.groups[0], kind: demand, sent: now}, func(dst []byte) []byte {
			return appendCommand(dst, "CLIENT", "SETINFO", "BACKLOG", strconv.FormatInt(round.Milliseconds(), 10))
		})
	}
}
