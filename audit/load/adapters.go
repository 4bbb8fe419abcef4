package load

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
)

const (
	callersPerLibrary = 3
	libraryInterval   = 15 * time.Millisecond
)

// refusals are the codes of errors that are not a command's own result.
var refusals = []string{"UNKNOWN", "COPYREFUSED", "NOTREADY", "COMMITTED", "EXPIRED", "IDAHEAD", "IDREUSED", "EXECABORT", "REFUSED"}

// startAdapters starts callers of each library. One of each talks to a node, and the others to a proxy, if there is one.
func (r *Recorder) startAdapters(ctx context.Context) error {
	for n, name := range []string{"go-redis", "redis-py", "ioredis"} {
		for i := range callersPerLibrary {
			servers := r.nodes()
			if i > 0 && r.record.Proxies != nil {
				servers = r.record.Proxies
			}
			t, err := startTap(servers[(n+i)%len(servers)])
			if err != nil {
				return err
			}
			l, err := r.mix.openLibrary(name, t.Addr().String())
			if err != nil {
				t.Close()
				return err
			}
			r.clients.Go(func() {
				defer t.Close()
				defer l.Close()
				r.keepCalling(ctx, name, l, t)
			})
		}
	}
	return nil
}

func (r *Recorder) keepCalling(ctx context.Context, name string, l library, t *tap) {
	var err error
	acknowledged := false
	for ; ctx.Err() == nil && err == nil; time.Sleep(rand.N(2 * libraryInterval)) {
		calls := r.libraryCalls()
		err = r.sendThrough(name, l, t, calls)
		acknowledged = acknowledged || slices.ContainsFunc(calls, func(c *record.Call) bool { return c.ID != "" && c.Status == record.Replied })
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil || !acknowledged {
		r.failures = append(r.failures, fmt.Errorf("%s has not served to the end: %v", name, err))
	}
}

// libraryCalls returns a transaction, one call, or the calls of a pipeline.
func (r *Recorder) libraryCalls() (calls []*record.Call) {
	seats, log := r.seatTag(), r.logTag()
	if rand.N(4) == 0 && !r.mix.LogsOnly {
		return []*record.Call{r.seatTransaction(seats)}
	}
	for range 1 + rand.N(2)*rand.N(longestBatch/2) {
		switch n := rand.N(5); {
		case n < 2 || r.mix.LogsOnly:
			calls = append(calls, single(log+"log", "APPEND", log+"log", r.token()))
		case n < 4:
			calls = append(calls, r.saleWrite(seats))
		default:
			calls = append(calls, seatRead(seats))
		}
	}
	return calls
}

// sendThrough makes the calls, and records what the library's caller was told. Other connections then ask for each write's position.
func (r *Recorder) sendThrough(name string, l library, t *tap, calls []*record.Call) error {
	var commands [][]string
	sent := record.Now()
	for i, c := range calls {
		c.Node, c.Library, c.Sequence, c.Sent = t.server, name, int64(i), sent
		if c.Form != record.Read {
			c.Form = record.Once
		}
		commands = append(commands, c.Commands...)
	}
	t.watch(calls)
	values, err := l.send(commands, calls[0].Multi)
	t.watch(nil)
	done := record.Now()
	for i, c := range calls {
		c.Done, c.Status = done, record.GaveUp
		if i < len(values) {
			noteValue(c, values[i])
		}
		switch {
		case c.ID != "":
			r.finished(step{c, r.track(c)})
		case c.Form == record.Read || c.Status != record.GaveUp: // a write that never passed the tap must have no effect, as if it were not made
			r.finished(step{call: c})
		}
	}
	return err
}

// noteValue records a library's value as the call's answer.
func noteValue(c *record.Call, value any) {
	failure, _ := value.(map[string]any)
	text, _ := failure[errorKey].(string)
	switch code, detail, _ := strings.Cut(text, " "); {
	case failure[lostKey] != nil:
		c.Err = fmt.Sprint(failure[lostKey])
	case code == "NOTAPPLIED":
		c.Status, c.Detail = record.NotApplied, detail
	case slices.Contains(refusals, code):
		c.Status, c.Detail, c.Result = record.Error, code, text
	default:
		c.Status, c.Result = record.Replied, replyOf(value).String()
	}
}

func replyOf(value any) reply {
	switch v := value.(type) {
	case nil:
		return reply{kind: '_'}
	case int64, json.Number:
		return reply{kind: ':', text: fmt.Sprint(v)}
	case []any:
		return reply{kind: '*', items: each(v, replyOf)}
	case map[string]any:
		return reply{kind: '-', text: fmt.Sprint(v[errorKey])}
	}
	return reply{kind: '$', text: fmt.Sprint(value)}
}
