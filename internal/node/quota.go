package node

import "time"

// A quota is how many requests a turn may take.
//
// Every step of a write or a read waits for a turn on some node, and so does
// every heartbeat. A node that took all it was offered would make its turns so
// long that it answered everybody too late, and was deposed. So work that has
// begun always comes first, and new requests get what is left of a short turn.
// The others stay unread in their connections, where they cost nothing.
type quota struct {
	requests int
	longest  time.Duration // the turn that it aims for
}

const (
	leastQuota = 128
	firstQuota = 2 << 10
	mostQuota  = 32 << 10
)

func newQuota(electionTimeout time.Duration) quota {
	q := quota{requests: firstQuota}
	q.aimFor(electionTimeout)
	return q
}

// aimFor sets the length of a turn to suit the election timeout.
func (q *quota) aimFor(electionTimeout time.Duration) { q.longest = electionTimeout / 25 }

// learn takes note that so many requests kept the loop busy for so long. One long
// turn may have had another cause, so it can do no more than halve the quota.
//
// Only a quota that was used up grows, or a calm spell would prepare the node to
// swallow a surge whole. And it grows slowly, since most of what a request costs
// falls in later turns.
func (q *quota) learn(requests int, busy time.Duration) {
	fit := int(int64(requests) * int64(q.longest) / int64(max(busy, 1)))
	if busy > q.longest {
		q.requests = max(min(q.requests, fit), q.requests/2, leastQuota)
	} else if requests >= q.requests {
		q.requests = min(max(q.requests+q.requests/16, min(fit, q.requests+q.requests/4)), mostQuota)
	}
}
