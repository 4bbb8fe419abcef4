package settle

import "time"

// BacklogRound returns how long the node's answers take, if requests stand in the queue or are refused. Otherwise it returns zero.
// Only a client can see a queue on the way to a node, so it tells the node this.
func (o *Outbox) BacklogRound(now Time) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.overloaded(now) || o.oldestWait(now) > o.window.timeout {
		return o.window.round()
	}
	return 0
}
