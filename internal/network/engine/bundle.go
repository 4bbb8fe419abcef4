package engine

import (
	"errors"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/network/resp"
	"github.com/tallyhoe/verdict/internal/settle"
)

// While a client is polled, its GETs and MGETs of one group travel as one request, a bundle. Both ends then pay once for
// a command, a request and a reply. Each read still takes place after its call and before its callback, so it is linearizable.
// Whatever could concern only some of them, such as an error or a limit, has them sent again separately. See journal/266-bundles.md.

const (
	// A bundle is sent once it has so many keys, or its query or its likely answer so many bytes.
	bundleKeys   = 64
	bundleQuery  = 2 << 10
	bundleAnswer = 32 << 10
)

// bundles holds the reads that have yet to be sent. Its lock is never held with another.
//
// Invariant: a bundle is open only while the client is polled. So the end of the next poll sends it, or else their lapse.
type bundles struct {
	mu     sync.Mutex
	open   []*bundle // by group
	count  int
	closed bool

	valueSize atomic.Int64 // the average in the latest answer
}

// A bundle is some reads, in the order of their keys in its query.
type bundle struct {
	client  *Client
	slot    int // of the first
	query   command.Query
	members []member
	keys    int
	items   []Item
}

type member struct {
	caller Caller
	name   string // GET or MGET
	keys   int
}

var spareBundles = sync.Pool{New: func() any { return new(bundle) }}

// SubmitRead starts a GET, a GETV or an MGET of keys in slot, as [Client.Submit] does.
func SubmitRead[K string | []byte](c *Client, name string, slot int, keys []K, refuse error, caller Caller) Handle {
	return c.Submit(slot, c.Now(), refuse, func(r *Request) {
		body := resp.AppendBulk(r.Data.Body[:0], name)
		for _, key := range keys {
			body = resp.AppendBulk(body, key)
		}
		r.Kind = settle.Read
		job := &r.Data // filled in place, since a copy would wait for the stores to body
		job.Body, job.Words, job.Items, job.Caller = body, 1+len(keys), int32(len(keys)), caller
		job.Versioned, job.Whole = name == "GETV", false
	})
}

// Bundle adds a GET or an MGET of keys in slot to its group's bundle, and reports whether it could. It copies the keys.
func (c *Client) Bundle(name string, slot int, keys [][]byte, caller Caller) bool {
	if !c.polls.goOn() || len(keys) > bundleKeys || c.directory.Load().level < cluster.BundleLevel {
		return false
	}
	bs, g := &c.bundles, cluster.GroupOf(slot, len(c.groups))
	bs.mu.Lock()
	if bs.closed || !c.polls.goOn() {
		bs.mu.Unlock()
		return false
	}
	b := bs.open[g]
	if b == nil {
		b = spareBundles.Get().(*bundle)
		b.client, b.slot, b.query, b.keys = c, slot, command.NewQuery(b.query, command.Values), 0
		bs.open[g], bs.count = b, bs.count+1
	}
	for _, key := range keys {
		b.query = b.query.With(key)
	}
	b.members, b.keys = append(b.members, member{caller, name, len(keys)}), b.keys+len(keys)
	full := b.keys >= bundleKeys || len(b.query) >= bundleQuery || int64(b.keys)*bs.valueSize.Load() >= bundleAnswer
	if full {
		bs.open[g], bs.count = nil, bs.count-1
	}
	bs.mu.Unlock()
	if full {
		b.send(c.Now())
	}
	return true
}

func (bs *bundles) sendAll(now settle.Time) {
	taken := make([]*bundle, 0, 64)
	bs.mu.Lock()
	for g := 0; bs.count > 0; g++ {
		if b := bs.open[g]; b != nil {
			taken, bs.open[g], bs.count = append(taken, b), nil, bs.count-1
		}
	}
	bs.mu.Unlock()
	for _, b := range taken {
		b.send(now)
	}
}

// close follows the closing of the groups, which then finish the reads.
func (bs *bundles) close(now settle.Time) {
	bs.mu.Lock()
	bs.closed = true
	bs.mu.Unlock()
	bs.sendAll(now)
}

func (b *bundle) send(now settle.Time) {
	c := b.client
	c.Submit(b.slot, now, nil, func(r *Request) {
		var digits [8]byte
		body := append(r.Data.Body[:0], "$7\r\nENCODED\r\n$6\r\nVALUES\r\n"...)
		body = resp.AppendBulk(body, strconv.AppendInt(digits[:0], int64(len(b.members)), 10))
		r.Kind, r.Joined = settle.Read, len(b.members)-1
		job := &r.Data
		job.Body, job.Words, job.Items, job.Caller = resp.AppendBulk(body, []byte(b.query)), 4, 1, b
		job.Versioned, job.Whole = false, false
	})
}

// Finished gives each read its part of the answer.
func (b *bundle) Finished(r Report, answer []Item) {
	switch {
	case r.Status == outcome.Committed && b.decode(answer[0].Value):
		b.client.bundles.valueSize.Store(int64(len(answer[0].Value) / b.keys))
		items := b.items
		for _, m := range b.members {
			m.caller.Finished(r, items[:m.keys:m.keys])
			items = items[m.keys:]
		}
	case r.Status == outcome.Committed || r.Rejected() || errors.Is(r.Err, ErrMaxPending):
		b.sendSeparately()
	default:
		for _, m := range b.members {
			m.caller.Finished(r, nil)
		}
	}
	clear(b.members)
	clear(b.items)
	b.client, b.members, b.items = nil, b.members[:0], b.items[:0]
	if cap(b.query) <= 4*bundleQuery {
		spareBundles.Put(b)
	}
}

// decode reports whether the answer has a string, or nothing, for each key. One that was too large is empty.
func (b *bundle) decode(answer command.Items) bool {
	for it := range answer.All() {
		if it.Type != effect.String {
			return false
		} else if it.Version == 0 {
			b.items = append(b.items, Item{})
		} else {
			b.items = append(b.items, Item{Found: true, Value: it.Value})
		}
	}
	return len(b.items) == b.keys
}

func (b *bundle) sendSeparately() {
	keys := make([][]byte, 0, b.keys)
	for key := range b.query.Keys() {
		keys = append(keys, key)
	}
	for _, m := range b.members {
		SubmitRead(b.client, m.name, cluster.Slot(keys[0]), keys[:m.keys], nil, m.caller)
		keys = keys[m.keys:]
	}
}
