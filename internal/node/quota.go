package node

import "time"

const (
	// turnTime is how long a turn should take in an overload, with the reading and writing that
	// follow it. A write needs about six turns on its way, and a pipeline may need many such rounds.
	turnTime = 8 * time.Millisecond

	// The bounds of a quota. Below the least, a turn would do little but start rounds of Raft.
	leastQuota   = 1024
	quotaPerCore = 8192
)

// A quota is the cost of the requests that one turn takes in. It keeps turns near turnTime,
// however fast the machine is and whatever else the node has to do.
type quota struct{ size, most int }

func newQuota(cores int) quota { return quota{size: leastQuota * cores, most: quotaPerCore * cores} }

func (q *quota) isUsedUp(cost int) bool { return cost >= q.size }

// adjust notes that a turn took in the given cost, and how long it took.
func (q *quota) adjust(cost int, took time.Duration) {
	switch {
	case took > turnTime:
		q.size = max(int(int64(q.size)*int64(turnTime)/int64(took)), q.size/2, leastQuota)
	case q.isUsedUp(cost):
		q.size = min(q.size+q.size/8, q.most)
	}
}
