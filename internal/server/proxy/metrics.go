package proxy

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyhoe/verdict/internal/front/relay"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/server/api"
)

// counts is what a proxy's metrics show.
type counts struct {
	relay.Counts
	groupsDown atomic.Int64
}

// metrics is a [prometheus.Collector] of a proxy's own figures.
type metrics struct {
	counts *counts
	server *api.Server
	ready  func() error
}

func (m metrics) Describe(ch chan<- *prometheus.Desc) { prometheus.DescribeByCollect(m, ch) }

func (m metrics) Collect(ch chan<- prometheus.Metric) {
	put := func(kind prometheus.ValueType, name, help string, v int64, labels prometheus.Labels) {
		ch <- prometheus.MustNewConstMetric(prometheus.NewDesc("verdict_proxy_"+name, help, nil, labels), kind, float64(v))
	}
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	for status := outcome.Committed; status < outcome.Statuses; status++ {
		if status != outcome.Open {
			put(counter, "writes_total", "Writes answered.", m.counts.Writes[status].Load(), prometheus.Labels{"outcome": status.String()})
		}
	}
	put(counter, "reads_total", "Reads answered, for each slot or group.", m.counts.Reads.Load(), nil)
	put(counter, "refused_reads_total", "Reads that no node answered.", m.counts.Refused.Load(), nil)
	put(counter, "retries_total", "Times that something was sent to the cluster again.", m.counts.Retries.Load(), nil)
	put(counter, "resendable_writes_total", "Writes without ONCE or REQ, from libraries that resend by default.", m.server.Resendable(), nil)
	put(gauge, "groups_down", "Groups whose requests are refused at once, since they have long had no leader in reach.", m.counts.groupsDown.Load(), nil)
	conns, bytes := m.server.Held()
	put(gauge, "connections", "Open connections of clients.", conns, nil)
	put(gauge, "held_bytes", "Memory that those hold in commands and replies.", bytes, nil)
	var ready int64
	if m.ready() == nil {
		ready = 1
	}
	put(gauge, "ready", "Whether /readyz passes.", ready, nil)
}
