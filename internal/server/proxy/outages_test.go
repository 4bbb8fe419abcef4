package proxy

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// The node leads, and answers each read long after its probe has given up.
func TestASlowGroupIsNotDown(t *testing.T) {
	t.Parallel()
	var probes atomic.Int32
	b := startBackend(t, &moodyNode{takes: func(r *request.Request) bool {
		if r.Kind == request.Read {
			probes.Add(1)
			time.AfterFunc(time.Second, func() { r.Owner.Finished(r) })
		}
		return r.Kind == request.Read
	}})
	unserved := func(cluster.GroupID) time.Duration { return time.Hour }
	o := watchOutages(t.Context(), b.upstream.Client, time.Second, unserved, new(counts), slog.New(slog.DiscardHandler))
	for enough := 2 * int32(o.pace().Patience()/o.pace().Wait()); probes.Load() < enough; time.Sleep(time.Millisecond) {
		if o.down(0) {
			t.Fatalf("it is down after %d probes", probes.Load())
		}
	}
}
