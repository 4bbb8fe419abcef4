package health

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Unanswered returns for how long this node has asked a majority of the voters for an echo in vain, less
// their distance. A leader learns from that of a cut, whatever the timeouts are after which it would step down.
func (m *Monitor) Unanswered(members cluster.Members) time.Duration {
	waits := make([]time.Duration, 0, 8)
	for _, member := range members.List {
		p := m.peer(member.Node)
		switch {
		case member.Learner:
		case p == nil:
			waits = append(waits, 0)
		default:
			waits = append(waits, max(p.waited(m.now)-2*p.least.value(), 0))
		}
	}
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[len(waits)/2]
}
