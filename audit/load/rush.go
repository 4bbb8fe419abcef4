package load

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
	"github.com/tallyhoe/verdict/client"
)

// In a rush each caller reads keys of its own as fast as it can, so a reply that reaches the wrong caller fits no state.
const (
	rushCallers = 16
	rushReads   = 256 // after each write
)

// Rush sends pipelines to a node or a proxy until ctx ends, and counts the reads that are served.
func (r *Recorder) Rush(ctx context.Context, addr string, served *atomic.Int64) {
	r.rush(rushCallers, func(section string) {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			c, err := r.dial(addr, false, 5*time.Second)
			if err != nil {
				continue
			}
			for ctx.Err() == nil && err == nil {
				if rand.N(50) == 0 { // hang up with replies on their way
					c.timeout = time.Millisecond
				}
				write, reads := r.withID(r.rushWrite(section)), rushBatch(section)
				err = c.exchange(append([]*record.Call{write.call}, reads...))
				r.finished(write)
				r.finishedReads(reads, served)
			}
			c.Close()
		}
	})
}

// RushInGo does so with one Go client. Most reads have callbacks. Of the others,
// the values are looked at only after many further reads. At times a loop polls the client.
func (r *Recorder) RushInGo(ctx context.Context, served *atomic.Int64) error {
	const timeout = 300 * time.Millisecond
	c, err := r.dialGo(ctx, client.Options{Timeout: timeout})
	if err != nil {
		return err
	}
	defer c.Close()
	var poller sync.WaitGroup
	defer poller.Wait()
	poller.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Microsecond) {
			if time.Now().UnixMilli()%700 < 350 {
				c.Poll(func() {})
			}
		}
	})
	r.rush(4*rushCallers, func(section string) {
		for ctx.Err() == nil {
			write, id, reads := r.rushWrite(section), client.NewID(), rushBatch(section)
			write.Form, write.ID, write.Timeout = record.GoWrite, id.String(), timeout
			q := r.track(write)
			goWrite(c, write, client.WithFreshID(id))
			r.finished(step{write, q})
			readAtOnce(c, reads)
			r.finishedReads(reads, served)
		}
	})
	return nil
}

// readAtOnce starts the GETs with callbacks, but waits for every 16th, and gives some of those up early.
func readAtOnce(c *client.Client, reads []*record.Call) {
	var open sync.WaitGroup
	kept := map[*record.Call]client.Item{}
	for i, call := range reads {
		call.Sent = record.Now()
		if i%16 > 0 {
			open.Add(1)
			c.StartGet([]byte(call.Key), func(items []client.Item, err error) {
				defer open.Done()
				noteRead(call, err)
				if err == nil {
					call.Result = itemText(items[0])
				}
			})
			continue
		}
		ctx, end := context.WithTimeout(context.Background(), time.Millisecond<<rand.N(12))
		item, err := c.Get(ctx, call.Key)
		end()
		noteRead(call, err)
		kept[call] = item
	}
	open.Wait()
	for call, item := range kept {
		call.Result = itemText(item)
	}
}

func (r *Recorder) rush(callers int, call func(section string)) {
	var all sync.WaitGroup
	for i := range callers {
		all.Go(func() { call(r.Section(i % r.record.Groups)) })
	}
	all.Wait()
}

func (r *Recorder) rushWrite(section string) *record.Call {
	return r.LargeWrite(section, rand.N(seatsPerTag), 1, 20+rand.N(1<<rand.N(13)))
}

func rushBatch(section string) []*record.Call {
	reads := make([]*record.Call, rushReads)
	for i := range reads {
		reads[i] = read("GET", section+strconv.Itoa(rand.N(seatsPerTag)))
	}
	return reads
}

// finishedReads records each different answer that a key got in one batch, by the last read that got it.
func (r *Recorder) finishedReads(reads []*record.Call, served *atomic.Int64) {
	different := map[[3]string]*record.Call{}
	for _, call := range reads {
		different[[3]string{call.Key, call.Status, call.Result}] = call
		if call.Status == record.Replied {
			served.Add(1)
		}
	}
	for _, call := range different {
		r.finished(step{call: call})
	}
}
