package node

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// share is the work in one turn that is worth waking another thread for.
const share = 800 * time.Microsecond

// A crew takes the shards through a turn, on as few threads as will keep the
// turn short: at light load on the loop's alone.
type crew struct {
	jobs  []job
	hands int           // the most that can work at once
	load  time.Duration // the work in a turn, of late

	next   atomic.Int32
	summon chan struct{}
	done   sync.WaitGroup
}

type job struct {
	shard *shard
	took  time.Duration // last time
}

func newCrew(shards []*shard, hands int) *crew {
	c := &crew{hands: hands, summon: make(chan struct{}, hands)}
	for _, s := range shards {
		c.jobs = append(c.jobs, job{shard: s})
	}
	for range hands - 1 {
		go func() {
			for range c.summon {
				c.pull()
				c.done.Done()
			}
		}()
	}
	return c
}

func (c *crew) dismiss() { close(c.summon) }

// work returns when every shard has had its turn.
func (c *crew) work() {
	c.next.Store(0)
	helpers := min(int(c.load/share), c.hands-1)
	if helpers > 0 { // a hot shard must not be the last to start
		slices.SortFunc(c.jobs, func(a, b job) int { return cmp.Compare(b.took, a.took) })
	}
	c.done.Add(helpers)
	for range helpers {
		c.summon <- struct{}{}
	}
	c.pull()
	c.done.Wait()

	var total time.Duration
	for _, j := range c.jobs {
		total += j.took
	}
	c.load = (3*c.load + total) / 4
}

func (c *crew) pull() {
	for i := int(c.next.Add(1)); i <= len(c.jobs); i = int(c.next.Add(1)) {
		j := &c.jobs[i-1]
		j.took = j.shard.turn()
	}
}
