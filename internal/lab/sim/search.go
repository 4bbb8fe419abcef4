package sim

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
)

// A search is what the wire shows of one process's efforts to reach one group, in its running time.
type search struct {
	began, probed time.Duration // the first and the latest of a run of probes, with no gap of a timeout
	answered      time.Duration // when a replica last replied that it was in touch with a quorum; through a peer, only the leader counts
}

var noSearch = search{probed: world.Never, answered: world.Never}

func (p *process) noteSent(m *message.Message) {
	if _, is := m.Body.(*message.Probe); !is || m.From != p.n.id {
		return
	}
	search, now := &p.searches[m.Group], p.world.Now.Running
	if now-search.probed > timeout {
		search.began = now
	}
	search.probed = now
}

func (p *process) noteReceived(m *message.Message) {
	status, is := m.Body.(*message.Status)
	if !is || !status.Live || !status.Reply {
		return
	}
	search, now := &p.searches[m.Group], p.world.Now.Running
	leads := status.Leader == m.From && status.Term == p.n.s.groups[m.Group].term
	switch {
	case m.Via == 0:
		search.answered = now
	case leads && m.To == p.n.id:
		search.answered = max(search.answered, now-status.Stalled)
	}
}

// auditUnknown checks that the node has tried for two election timeouts, for this
// request or before it came, and that no working replica has answered in that time.
func (s *sim) auditUnknown(c *call) {
	p := c.node.process
	search, now := p.searches[c.Group], p.world.Now.Running
	tried := c.running
	if now-search.probed <= timeout {
		tried = max(tried, now-search.began)
	}
	if tried < 2*timeout {
		s.fail("cut-off-only", "%v, after trying for only %v", c, tried)
	}
	if silence := now - search.answered; silence < 2*timeout {
		s.fail("cut-off-only", "%v, only %v after a working replica answered", c, silence)
	}
}
