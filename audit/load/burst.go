package load

import (
	"sync"
	"time"
)

// PrepareBurst connects to the nodes, and returns a function that shares so many
// writes among them at once, on tagged connections, and waits for the answers.
func (r *Recorder) PrepareBurst(writes int, nodes []string) (send func(), err error) {
	batches := map[*conn][]step{}
	for _, node := range nodes {
		c, err := r.dial(node, true, 10*time.Second)
		if err != nil {
			return nil, err
		}
		for range writes / len(nodes) {
			batches[c] = append(batches[c], r.attempt(r.seatWrite(r.seatTag())))
		}
	}
	return func() {
		var senders sync.WaitGroup
		for c, steps := range batches {
			senders.Go(func() {
				defer c.Close()
				r.send(c, steps...)
			})
		}
		senders.Wait()
	}, nil
}
