package sim

import (
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// checkReadIndex is called when something of group g leaves a turn. A real node answers checks during turns,
// where a simulated one does so only between them. So this asks the table what it would say at this very moment.
func (p *process) checkReadIndex(g cluster.GroupID) {
	if !p.world.ReadsDirectly() {
		return
	}
	reply, _ := p.responders.Answer(&message.Message{Body: &message.NodeCheck{WantsRows: true}})
	for _, row := range reply.Body.(*message.NodeCheckResp).Rows {
		index := row.Lead.Commit.Index
		if row.Group != g || index == 0 {
			continue
		}
		if commit := p.host.Replica(g).Commit; index < commit {
			p.n.s.fail("read-index", "%v offers reads of group %d the index %d, and knows %d to be committed", p.n, g, index, commit)
		}
	}
}
