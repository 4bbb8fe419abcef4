package settle

import "time"

// A patience is how much longer than usual a client lets a node be quiet, because it is one of a crowd.
//
// A node takes long to come round to each of thousands. They would all ping it, call it silent, and send their requests
// again through the other nodes. So each ping that turns out needless doubles the wait, up to the client's turn, and each turn
// without one halves it. In the long run a client so pings at most once in a turn, and one that has not lately pinged is as quick as ever.
// Patience delays no failover that the nodes have noticed, since they push whom to avoid, and who leads.
type patience struct {
	length time.Duration
	since  Time
}

// left returns the present wait. turn is that of [flow.Turn].
func (p *patience) left(now Time, turn time.Duration) time.Duration {
	if turn == 0 {
		return 0
	}
	return min(p.length, turn) >> ((now - p.since) / turn)
}

// learn takes a silence that has ended by itself, after a ping.
func (p *patience) learn(now Time, quiet, turn time.Duration) {
	*p = patience{min(2*max(p.left(now, turn), quiet), turn), now}
}
