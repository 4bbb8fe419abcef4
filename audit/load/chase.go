package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
)

const chasers = 16

// PrepareChase connects to two nodes. The function that it returns writes to every group at the first, and reads each
// write at the second as soon as it is acknowledged, until ctx ends. A leader that does not know of its successor would miss it.
func (r *Recorder) PrepareChase(writeAt, readAt string) (chase func(context.Context), err error) {
	var counters []string
	for group := range r.record.Groups {
		counters = append(counters, r.Section(group)+"count")
	}
	var loops []func(context.Context)
	for keys := range slices.Chunk(counters, max(1, len(counters)/chasers)) {
		writer, err := r.dial(writeAt, true, longTimeout())
		if err != nil {
			return nil, err
		}
		reader, err := r.dial(readAt, true, longTimeout())
		if err != nil {
			return nil, err
		}
		loops = append(loops, func(ctx context.Context) { r.chase(ctx, writer, reader, keys) })
	}
	return func(ctx context.Context) {
		var all sync.WaitGroup
		for _, loop := range loops {
			all.Go(func() { loop(ctx) })
		}
		all.Wait()
	}, nil
}

func (r *Recorder) chase(ctx context.Context, writer, reader *conn, keys []string) {
	defer writer.Close()
	defer reader.Close()
	for ; ctx.Err() == nil; time.Sleep(time.Duration(len(keys)) * 5 * time.Millisecond) {
		var writes, reads []step
		for _, key := range keys {
			writes = append(writes, r.withID(single(key, "INCR", key)))
			reads = append(reads, step{call: read("GET", key)})
		}
		if r.send(writer, writes...) != nil || r.send(reader, reads...) != nil {
			return
		}
	}
}

// withID makes a write a REQ that waits for its verdict.
func (r *Recorder) withID(call *record.Call) step {
	call.ID, call.Form = newID(time.Now()), record.Req
	return step{call, r.track(call)}
}
