package server

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/core/tally"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/server/traffic"
)

// An overview is what the status page draws.
type overview struct {
	Status
	Self    string            `json:"self"`
	At      int64             `json:"at"` // Unix milliseconds
	Refresh int64             `json:"refresh_ms"`
	Bounds  []float64         `json:"bounds_ms"` // of the latency buckets
	Vitals  map[string]vitals `json:"vitals"`    // of the nodes that answered, by name
	Top     Top               `json:"top"`
}

// vitals are one node's totals since it started.
type vitals struct {
	Started    int64  `json:"started"` // Unix milliseconds
	Committed  uint64 `json:"committed"`
	NotApplied uint64 `json:"not_applied"`
	Unknown    uint64 `json:"unknown"`
	Reads      uint64 `json:"reads"`
	Refused    uint64 `json:"refused"`
	Pending    int    `json:"pending"`
	Oldest     int64  `json:"oldest_ms"`

	WriteLatency []uint64      `json:"write_latency"`
	ReadLatency  []uint64      `json:"read_latency"`
	Events       []tally.Event `json:"events,omitempty"`
}

type vitalsReply struct {
	Report  placement.Report `json:"report"`
	Vitals  vitals           `json:"vitals"`
	Traffic *traffic.Summary `json:"traffic"`
}

func (rp *reporter) vitals(ctx context.Context, _ none) (vitalsReply, error) {
	r, err := rp.report(ctx, reportRequest{})
	sum := rp.node.Measure()
	answered := func(status outcome.Status) uint64 { return sum.Writes.Total(status) + sum.Fates.Total(status) }
	return vitalsReply{r.Report, vitals{
		Started:   rp.started.UnixMilli(),
		Committed: answered(outcome.Committed), NotApplied: answered(outcome.NotApplied), Unknown: answered(outcome.Unknown),
		Reads: sum.Reads, Refused: sum.Refused, Pending: sum.Pending, Oldest: sum.Oldest.Milliseconds(),
		WriteLatency: sum.WriteLatency.Counts[:], ReadLatency: sum.ReadLatency.Counts[:], Events: sum.Events,
	}, new(rp.traffic())}, err
}

// An overviewCache lets any number of viewers cost the cluster what one does.
type overviewCache struct {
	mu    sync.Mutex
	text  []byte
	until time.Time
}

// Overview implements [admin.Node].
func (s *server) Overview(ctx context.Context) ([]byte, error) {
	if !s.isMember() {
		return nil, s.joiner.notMember()
	}
	return s.inspector.cachedOverview(ctx)
}

func (in *inspector) cachedOverview(ctx context.Context) (_ []byte, err error) {
	c := &in.overview
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Now().After(c.until) {
		m := in.cached()
		// If this viewer left, the others would be told that every node is down.
		c.text, err = json.Marshal(in.lookAround(context.WithoutCancel(ctx), m))
		if err == nil {
			c.until = time.Now().Add(idleInterval(m))
		}
	}
	return c.text, err
}

func (in *inspector) lookAround(ctx context.Context, m *cluster.Map) overview {
	o := overview{Self: in.cfg.Name, At: time.Now().UnixMilli(), Refresh: idleInterval(m).Milliseconds(), Vitals: map[string]vitals{}}
	for i := range tally.Bounds {
		o.Bounds = append(o.Bounds, tally.Bound(i).Seconds()*1000)
	}
	replies, errs := each(m.Nodes, func(n cluster.Node) (vitalsReply, error) {
		return callNode[vitalsReply](ctx, in.calls, askTimeout, n, "vitals", nil)
	})
	found := findings{failures: map[cluster.NodeID]error{}}
	summaries := map[cluster.NodeID]*traffic.Summary{}
	for i, n := range m.Nodes {
		if r := replies[i]; errs[i] != nil {
			found.failures[n.ID] = errs[i]
		} else if r.Report.Node == n.ID {
			found.reports, o.Vitals[n.Name] = append(found.reports, r.Report), r.Vitals
			summaries[n.ID] = r.Traffic
		}
	}
	o.Status, o.Top = statusOf(m, found), topOf(m, found.view(m), summaries)
	return o
}
