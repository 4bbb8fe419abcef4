package accept

import (
	"context"
	"slices"
	"sync"
	"time"
)

// pageTimeout bounds one try to get a page from a server that may be dead.
const pageTimeout = 5 * time.Second

// awaitServers returns those of servers that give the page at path, in order. Once
// most of them have, the rest get a fifth of the run's setup, so that a dead machine does not use it up.
func awaitServers(ctx context.Context, p *part, servers []int, path string) (answered []int) {
	ctx, cancel := context.WithDeadline(ctx, p.run.warms())
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, server := range servers {
		all.Go(func() {
			err := retry(ctx, p.run.warms(), func() error {
				try, stop := context.WithTimeout(ctx, pageTimeout)
				defer stop()
				_, err := p.page(try, server, path)
				return err
			})
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			answered = append(answered, server)
			if len(answered) == len(servers)/2+1 {
				time.AfterFunc(max(p.run.Setup/5, pageTimeout), cancel)
			}
		})
	}
	all.Wait()
	slices.Sort(answered)
	return answered
}
