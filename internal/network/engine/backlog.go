package engine

import (
	"strconv"

	"github.com/tallyhoe/verdict/internal/settle"
)

// tellBacklog tells n how long its answers take, if calls are piling up for it. A hot group can then get a leader
// that is easier to reach. A node of an earlier release ignores it. See journal/312-a-hot-group-leaves-a-narrow-link.md.
func (n *node) tellBacklog(now settle.Time) {
	if n.open.Load() == 0 {
		return
	}
	round := n.client.outbox(n.id).BacklogRound(now)
	if round == 0 {
		return
	}
	encode := func(dst []byte) []byte {
		return appendCommand(dst, "CLIENT", "SETINFO", "BACKLOG", strconv.FormatInt(round.Milliseconds(), 10))
	}
	for i := range n.conns {
		if c := n.conns[i].Load(); c != nil && c.isOpen.Load() {
			c.send(exchange{group: n.client.groups[0], kind: ping, sent: now}, encode)
		}
	}
}
