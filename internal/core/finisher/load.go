package finisher

import "github.com/tallyhoe/verdict/internal/model/cluster"

// A load is the bytes of a finisher's steps that are under way. A step stays for as long as its group
// does not serve, so each group has a share, and the shares of those that are down leave room for the rest.
// See journal/460-carts-wait-by-group.md.
type load struct {
	all     int
	byGroup []int
}

const (
	maxLoad    = 16 << 20  // about 6,000 carts of three tags
	leastShare = 128 << 10 // about 150 of their steps
)

func (l *load) add(g cluster.GroupID, size int) {
	l.all += size
	l.byGroup[g] += size
}

// isFull reports whether no run may begin.
func (l *load) isFull() bool { return l.all >= maxLoad }

// isOverfull reports whether no run may go on either. Many may each have waited for one step, and now have hundreds.
func (l *load) isOverfull() bool { return l.all >= 2*maxLoad }

// hasRoom reports whether a run with a part in g may begin. A cart that has waited gets twice the share, or two busy groups could pass it to and fro.
func (l *load) hasRoom(g cluster.GroupID, from origin) bool {
	share := max(maxLoad/2/len(l.byGroup), leastShare)
	if from != fresh {
		share *= 2
	}
	return l.byGroup[g] < share
}
