// Package proxy serves stock Redis clients beside their gateway, and sees their writes through failovers.
//
//	client ─▶ api.Server ─▶ backend ─▶ line ─▶ engine.Client ─ ENCODED ─▶ a node's api.Server
//
// Package api parses, keeps limits and words the replies, as at a node. Package engine routes and retries, as for
// the Go client. This package adds what neither has: IDs for plain writes, and an order that outlasts retries.
package proxy

import (
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/engine"
)

// A backend is an [api.Backend] that passes requests on to the nodes. All that it
// holds belongs to requests that are unfinished, so the Server's limits bound its memory.
type backend struct {
	upstream upstream
	tables   [64]lineTable // by source
}

// An upstream is the way to the cluster.
type upstream struct {
	engine  *engine.Client
	timeout time.Duration
	leases  *leases
	dates   *dates
	outages *outages
	counts  *counts
	rounds  rounds
}

// deadline returns when a batch must end, if it begins now and its first command came at that time.
//
// A command has one timeout, whatever it waits for in its line. What begins at all gets a grace, lest a healthy group's write end as
// unknown. That may end a little late, so that a command is served behind one that has timed out.
func (up *upstream) deadline(came, now time.Duration) time.Duration {
	due, grace := came+up.timeout, up.grace(now)
	if now+grace >= came+up.longest() {
		return now
	}
	return max(due, now+grace)
}

// longest is the most that a command takes, with its grace.
func (up *upstream) longest() time.Duration { return up.timeout + up.timeout/8 }

// grace is time for a round and its cancellation, and as much again.
func (up *upstream) grace(now time.Duration) time.Duration {
	return min(max(4*up.rounds.longest(now), up.timeout/16), up.timeout/2)
}

// Map has no news to give, since a proxy has no tagged connections.
func (b *backend) Map() (*cluster.Map, <-chan struct{}) { return b.upstream.engine.Map(), nil }

// Unserved implements [front.Relay].
func (b *backend) Unserved(g cluster.GroupID) time.Duration { return b.upstream.leases.unserved(g) }

// Elected implements [front.Relay].
func (b *backend) Elected(g cluster.GroupID) time.Duration {
	return b.upstream.engine.Now() - b.upstream.engine.Elected(g)
}

// ElectionTimeout implements [front.Relay].
func (b *backend) ElectionTimeout() time.Duration { return b.upstream.engine.ElectionTimeout() }

// Submit takes requests of one source. All are in their lines before any is sent, so that they can travel together.
func (b *backend) Submit(reqs []*request.Request) {
	up, table := &b.upstream, &b.tables[uint64(reqs[0].Source)%uint64(len(b.tables))]
	now, begun := up.engine.Now(), make([]*line, 0, 64)
	var splits []*request.Request
	table.mu.Lock()
	for i, whole := range reqs {
		parts := whole.Parts
		if parts == nil {
			parts = reqs[i : i+1]
		}
		for _, r := range parts {
			r.Came = now - r.Waited
			switch {
			case r.Kind == request.Withdraw: // leases end a lost client's plain writes, and the timeout all else
				r.Owner.Finished(r)
			case r.Kind == request.Read && r.Slot == request.NoSlot && r.Query.HasKeys():
				splits = append(splits, r)
			default:
				begun = table.enter(r, up, begun)
			}
		}
	}
	table.mu.Unlock()
	for _, l := range begun {
		l.begin(now)
	}
	for _, r := range splits {
		b.Submit(split(r, up.engine.Groups()))
	}
}

// A lineTable holds the lines of some sources. Its mutex also guards their queues.
type lineTable struct {
	mu    sync.Mutex
	lines map[lineKey]*line
	spare []*line // at most keptLines
}

const keptLines = 1024

// A lineKey is a source and a slot in one word, which a map finds faster than two.
type lineKey int64

func keyOf(source int64, slot int) lineKey { return lineKey(source<<16 | int64(uint16(slot))) }

// enter puts r last in its line. If that is new, it is appended to begun, and the caller must start it.
// A request that has no order to keep gets a line to itself, which is not in the table.
func (t *lineTable) enter(r *request.Request, up *upstream, begun []*line) []*line {
	slot := int(r.Slot)
	if r.Kind == request.Fate {
		slot = request.NoSlot
	}
	key := keyOf(r.Source, slot)
	l := t.lines[key]
	if l == nil {
		l = t.newLine(up, key, r.Group)
		begun = append(begun, l)
		if t.lines == nil {
			t.lines = map[lineKey]*line{}
		}
		if slot != request.NoSlot {
			t.lines[key] = l
		}
	}
	l.queue = append(l.queue, r)
	return begun
}
