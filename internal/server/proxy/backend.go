// Package proxy serves stock Redis clients beside their gateway, and sees their writes through failovers.
//
//	client ─▶ api.Server ─▶ relay.Relay ─▶ engine.Client ─ ENCODED ─▶ a node's api.Server
//
// Package api parses, keeps limits and words the replies, as at a node. Package relay keeps the order, and package
// engine routes and retries, as for the Go client. This package joins them, and has their clocks and probes.
package proxy

import (
	"strconv"
	"time"

	"github.com/tallyhoe/verdict/internal/front/relay"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/value"
	"github.com/tallyhoe/verdict/internal/network/engine"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// A backend is an [api.Backend] that passes requests on to the nodes.
type backend struct {
	relay    relay.Relay
	upstream upstream
}

func newBackend(up upstream, timeout time.Duration, c *counts) *backend {
	b := &backend{upstream: up}
	b.relay = relay.Relay{Upstream: &b.upstream, Dates: readDates(up.Client, timeout), Timeout: timeout, Counts: &c.Counts}
	return b
}

// Submit implements [api.Backend].
func (b *backend) Submit(reqs []*request.Request) { b.relay.Submit(reqs) }

// Map has no news to give, since a proxy has no tagged connections.
func (b *backend) Map() (*cluster.Map, <-chan struct{}) { return b.upstream.Map(), nil }

// Unserved implements [front.Relay].
func (b *backend) Unserved(g cluster.GroupID) time.Duration { return b.upstream.Unserved(g) }

// Elected implements [front.Relay].
func (b *backend) Elected(g cluster.GroupID) time.Duration {
	return b.upstream.Now() - b.upstream.Elected(g)
}

// Down implements [front.Relay].
func (b *backend) Down(g cluster.GroupID) bool { return b.upstream.Down(g) }

// ElectionTimeout implements [front.Relay].
func (b *backend) ElectionTimeout() time.Duration { return b.upstream.ElectionTimeout() }

// An upstream is a [relay.Upstream] of real nodes.
type upstream struct {
	*engine.Client
	leases  *leases
	outages *outages
}

func (up *upstream) Unserved(g cluster.GroupID) time.Duration { return up.leases.unserved(g) }

func (up *upstream) Down(g cluster.GroupID) bool { return up.outages.down(g) }

func (up *upstream) CutOff(g cluster.GroupID) bool { return up.outages.cutOff(g) }

func (up *upstream) LeaseLeft(l lease.Lease, g cluster.GroupID) time.Duration {
	return up.leases.left(l, g)
}

func (up *upstream) Send(now time.Duration, b *relay.Batch, overdue bool) {
	var refuse error
	if overdue {
		refuse = engine.ErrTimeout
	}
	r, g := b.Request()
	slot, _ := cluster.SlotRange(g, up.Groups())
	up.Submit(slot, now, refuse, func(out *engine.Request) {
		relay.Fill(out, b)
		out.Data = engine.Job{Body: out.Data.Body[:0], Caller: (*caller)(b)}
		switch job := &out.Data; r.Kind {
		case request.Read:
			job.Words, job.Items = 4, 1
			job.Body = appendNumber(append(job.Body, "$7\r\nENCODED\r\n$4\r\nREAD\r\n"...), int64(g))
			job.Body = resp.AppendBulk(job.Body, []byte(r.Query))
		case request.Write:
			job.Words, job.Write = 5, r.Write
			job.Body = appendNumber(append(job.Body, "$7\r\nENCODED\r\n$5\r\nWRITE\r\n"...), int64(g))
			job.Body = resp.AppendBulk(appendNumber(job.Body, int64(r.ResponseRoom)), []byte(r.Write))
		}
	})
}

func appendNumber(dst []byte, n int64) []byte {
	var digits [20]byte
	return resp.AppendBulk(dst, strconv.AppendInt(digits[:0], n, 10))
}

// A caller is a batch that waits for the engine.
type caller relay.Batch

// Finished implements [engine.Caller].
func (c *caller) Finished(e engine.Report, items []engine.Item) {
	report := relay.Report{Outcome: e.Outcome, ID: e.ID, Attempts: e.Attempts, Unapplied: e.Unapplied, Cancelled: e.Cancelled, Unexecuted: e.Unexecuted, Trouble: e.Trouble}
	if e.Rejected() {
		report.Rejected = e.Err
	}
	var body []byte
	if len(items) > 0 {
		body = items[0].Value
	}
	if report.Status == outcome.Committed && !report.ID.IsZero() {
		report.Result, body = value.CutHead(body)
	}
	(*relay.Batch)(c).Finished(report, body)
}
