package node

import "time"

const (
	// turnTime is how long a turn should take in an overload, with the reading and writing that
	// follow it. A write needs about six turns on its way, and a pipeline may need many such rounds.
	turnTime = 3 * time.Millisecond

	// The bounds of a quota. Below the least, a turn would do little but start rounds of Raft.
	leastQuota   = 256
	quotaPerCore = 8192
)

// A quota is the cost of the requests that one turn takes in. It keeps turns near turnTime,
// however fast the machine is and whatever else the node has to do.
type quota struct{ size, most int }

func newQuota(cores int) quota {
	return quota{size: quotaPerCore * cores, most: quotaPerCore * cores}
}

// adjust notes how long a turn took. A quick one raises the quota, so that an idle node is ready
// for a burst, unless it was quick because it skipped the requests that were waiting.
func (q *quota) adjust(took time.Duration, skipped bool) {
	switch {
	case took > turnTime:
		q.size = max(int(int64(q.size)*int64(turnTime)/int64(took)), q.size/2, leastQuota)
	case !skipped:
		q.size = min(q.size+q.size/8, q.most)
	}
}
