package sim

import "github.com/tallyhoe/verdict/internal/core/message"

// noteReceived notes when a replica last replied that it was in touch with a quorum.
// Through a peer, only the leader counts.
func (p *process) noteReceived(m *message.Message) {
	status, is := m.Body.(*message.Status)
	if !is || !status.Live || !status.Reply {
		return
	}
	leads := status.Leader == m.From && status.Term == p.n.s.groups[m.Group].term
	if m.Via == 0 || leads && m.To == p.n.id {
		p.answered[m.Group] = p.world.Now.Running
	}
}

// auditUnknown checks that the node has tried for two election timeouts since the
// request came, and that no working replica has answered in that time.
func (s *sim) auditUnknown(c *call) {
	p := c.node.process
	if c.Queued+c.running < 2*timeout {
		s.fail("cut-off-only", "%v, after trying for only %v", c, c.running)
	}
	if silence := p.world.Now.Running - p.answered[c.Group]; silence < 2*timeout {
		s.fail("cut-off-only", "%v, only %v after a working replica answered", c, silence)
	}
}
