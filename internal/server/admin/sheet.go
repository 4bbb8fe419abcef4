package admin

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyhoe/verdict/internal/core/tally"
)

// A sheet takes the samples of one scrape. Labels alternate names and values.
type sheet chan<- prometheus.Metric

func (s sheet) gauge(name, help string, v float64, labels ...string) {
	s <- prometheus.MustNewConstMetric(series(name, help, labels), prometheus.GaugeValue, v)
}

func (s sheet) counter(name, help string, v float64, labels ...string) {
	s <- prometheus.MustNewConstMetric(series(name, help, labels), prometheus.CounterValue, v)
}

func (s sheet) histogram(name, help string, h tally.Histogram, labels ...string) {
	buckets, total := map[float64]uint64{}, uint64(0)
	for i, n := range h.Counts {
		total += n
		if i < tally.Bounds {
			buckets[float64(tally.Bound(i))/1e9] = total // Seconds would round twice
		}
	}
	s <- prometheus.MustNewConstHistogram(series(name, help, labels), total, h.Seconds, buckets)
}

func series(name, help string, labels []string) *prometheus.Desc {
	set := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		set[labels[i]] = labels[i+1]
	}
	return prometheus.NewDesc("verdict_"+name, help, nil, set)
}
