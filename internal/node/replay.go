package node

import "sync"

// replay applies the entries that the disk held, on a thread for each shard. In
// the loop's turns that would take seconds, with peers and clients waiting.
func replay(shards []*shard) {
	var all sync.WaitGroup
	for _, s := range shards {
		all.Go(func() {
			for s.host.Flush() {
			}
		})
	}
	all.Wait()
}
