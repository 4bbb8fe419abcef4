package front

import (
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// Withdraw takes back the requests of a connection that has been given up. It begins no
// call after this, so no write takes effect in place of an earlier one that was withdrawn.
func (p *Pipeline) Withdraw() {
	if p.withdrawn {
		return
	}
	p.withdrawn, p.Broken = true, true
	p.InterruptWaiters()
	for g := range cluster.GroupID(64 * len(p.usedGroups)) {
		if p.usedGroups.has(g) {
			p.batch = append(p.batch, request.Withdrawal(g, p.ID))
		}
	}
}

// A groupSet has a bit for each group.
type groupSet []uint64

func (s *groupSet) add(g cluster.GroupID) {
	for len(*s) <= int(g/64) {
		*s = append(*s, 0)
	}
	(*s)[g/64] |= 1 << (g % 64)
}

func (s groupSet) has(g cluster.GroupID) bool { return int(g/64) < len(s) && s[g/64]&(1<<(g%64)) != 0 }
