// Package logging makes a node's log: structured, and proof against floods.
package logging

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"

	"golang.org/x/time/rate"
)

// Each message may appear burst times at once, and after that once a second.
const burst = 256

// allowances multiplies both for some messages. Programs count elections by their lines, and a node may win in hundreds of groups at each fault.
var allowances = map[string]int{"elected leader": 32}

// New returns a logger that writes to w in the given format, text or json.
func New(w io.Writer, format string) (*slog.Logger, error) {
	var h slog.Handler
	switch format {
	case "text":
		h = slog.NewTextHandler(w, nil)
	case "json":
		h = slog.NewJSONHandler(w, nil)
	default:
		return nil, fmt.Errorf("%q is neither text nor json", format)
	}
	return slog.New(throttle{h, &quotas{byMessage: map[string]*quota{}}}), nil
}

// Unlimited is the context for a line that is never dropped for its rate. Only an admin may be able to cause one.
var Unlimited = context.WithValue(context.Background(), unlimitedKey{}, true)

type unlimitedKey struct{}

// A throttle drops a message that comes too often, and says how many times with
// the next that it lets through. Messages are constants, so there are few.
type throttle struct {
	slog.Handler
	*quotas
}

func (t throttle) Handle(ctx context.Context, r slog.Record) error {
	if ctx.Value(unlimitedKey{}) != nil {
		return t.Handler.Handle(ctx, r)
	}
	dropped, ok := t.admit(r)
	if !ok {
		return nil
	} else if dropped > 0 {
		r = r.Clone()
		r.Add("dropped", dropped)
	}
	return t.Handler.Handle(ctx, r)
}

func (t throttle) WithAttrs(attrs []slog.Attr) slog.Handler {
	return throttle{t.Handler.WithAttrs(attrs), t.quotas}
}

func (t throttle) WithGroup(name string) slog.Handler {
	return throttle{t.Handler.WithGroup(name), t.quotas}
}

type quotas struct {
	mu        sync.Mutex
	byMessage map[string]*quota
}

type quota struct {
	*rate.Limiter
	dropped int
}

func (qs *quotas) admit(r slog.Record) (dropped int, ok bool) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := qs.byMessage[r.Message]
	if q == nil {
		times := max(1, allowances[r.Message])
		q = &quota{Limiter: rate.NewLimiter(rate.Limit(times), times*burst)}
		qs.byMessage[r.Message] = q
	}
	if !q.AllowN(r.Time, 1) {
		q.dropped++
		return 0, false
	}
	dropped, q.dropped = q.dropped, 0
	return dropped, true
}
