package accept

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/impact"
	hostnames "github.com/tallyhoe/verdict/internal/network/names"
)

// A step is one kind of thing that a burst's client did or heard. Times count from when the holds were started.
type step struct {
	What  string        `json:"what"`
	Count int           `json:"count"`
	First impact.Millis `json:"first_ms"`
	Last  impact.Millis `json:"last_ms"`
}

// A stepLog sums up a client's events, to show where a late hold spent its time.
type stepLog struct {
	mu    sync.Mutex
	began time.Time
	steps []step
}

// watch returns o with the hooks that feed l.
func (l *stepLog) watch(o client.Options) client.Options {
	o.Observe = func(e client.Event) {
		switch e.Kind {
		case client.Attempted:
			l.add("sent to " + e.Node)
		case client.Asked:
			l.add("asked " + e.Node)
		default:
			l.add(fmt.Sprint(e.Node, " said ", e.Answer.Status, " ", e.Answer.Reason))
		}
	}
	o.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		l.add("began to dial " + addr)
		defer l.add("dialled " + addr)
		return hostnames.TCP(ctx, addr)
	}
	return o
}

func (l *stepLog) add(what string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := impact.MillisOf(time.Since(l.began).Truncate(time.Millisecond))
	i := slices.IndexFunc(l.steps, func(s step) bool { return s.What == what })
	if i < 0 {
		i, l.steps = len(l.steps), append(l.steps, step{What: what, First: now})
	}
	l.steps[i].Count++
	l.steps[i].Last = now
}

// during returns the steps that were taken while do ran, in the order in which they began.
func (l *stepLog) during(do func()) []step {
	l.mu.Lock()
	l.began, l.steps = time.Now(), nil
	l.mu.Unlock()
	do()
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.steps)
}
